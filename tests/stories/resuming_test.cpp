// How soon a player is served again once its frames or inputs have gone missing.
#include "tests/base/known_bug.h"
#include "tests/stories/stage.h"

namespace tw::sim {
namespace {

/// The longest wait of a player on that line, in a game that changes so much of its view on every tick.
std::int64_t wait_ms(const lab::Link& line, std::uint32_t churn_bytes, std::uint64_t seed) {
  Stage stage(prop_region({.tick_rate = 20, .view_bytes = TW_VIEW_BYTES_MAX}, 3), seed);
  const reply::Created created = stage.create(stage.lobby(2, {.churn_bytes = churn_bytes}));
  stage.guests.emplace_back(stage, created.tickets[0], Visitor::Line{});
  stage.guests.emplace_back(stage, created.tickets[1], Visitor::Line{.access = line});
  stage.run_for(5s);
  return stage.longest_wait_ms(15s);
}

TEST(Resuming, K28AThinLineIsSentOnlyThePiecesThatItLacks) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed)
    EXPECT_LT(wait_ms({.delay = 2ms, .down_kbit_s = 128, .buffer_kb = 1.6}, 4000, seed), 1500) << seed;
}

TEST(Resuming, K28FramesOfManyPiecesComeOverALineThatIsThinDeepAndLossy) {
  const std::int64_t waited_ms =
      wait_ms({.delay = 20ms, .loss_pct = 10, .down_kbit_s = 400, .buffer_kb = 256}, 16'000, 2);
  KNOWN_BUG("K28") EXPECT_LT(waited_ms, 1600) << "The line carries a frame in half that";
}

/// A match of one player, whose every frame takes four datagrams. Its line loses those that `loses` picks.
class LossyGame : public Stage {
 public:
  LossyGame(Duration delay, std::uint64_t seed)
      : Stage(prop_region({.tick_rate = 20, .view_bytes = 4000}, 3), seed),
        match(open(lobby(1, {.churn_bytes = 3600}), {.access = {.delay = delay}})) {
    guests[0].filter = [this](ByteView datagram) { return datagram.size() < 600 || !loses || !loses(); };
  }

  const MatchId match;
  std::function<bool()> loses;
};

TEST(Resuming, K21ASuccessorsFramesComeThoughEveryBurstLosesAPiece) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    LossyGame game(seed * 10ms, seed);
    Instant last_lost = kLongAgo;
    game.loses = [&] {
      const bool begins_a_burst = game.timeline.now() - last_lost > 40ms;
      if (begins_a_burst) last_lost = game.timeline.now();
      return begins_a_burst;
    };
    fault::crash(game, game.seat(game.match, 0), kForGood);
    EXPECT_TRUE(game.run_until([&] { return game.guests[0].epoch > 1; }, 400ms)) << seed;
  }
}

/// The longest that any player goes without a confirmed tick or an applied input, from now on.
std::int64_t longest_pause_ms(Story& story, const Fixture& match) {
  const Instant start = story.timeline.now();
  Duration longest{};
  while (story.timeline.now() < start + 1500ms) {
    story.run_for(10ms);
    for (const auto& player : match.players) {
      const Player::Experience& seen = player->experience();
      const Instant played = std::max(start, std::min(seen.last_confirmation, seen.last_acceptance));
      longest = std::max(longest, story.timeline.now() - played);
    }
  }
  return to_ms(longest);
}

TEST(Resuming, K21AnEarlierAlarmDoesNotKeepAClientFromTheStandbys) {
  for (const Duration dark : {600ms, 900ms}) {
    for (const Duration calm : {240ms, 440ms}) {
      Story story(far_flung());
      MatchPlan plan = wired(2);
      plan.pin = "a";
      const Fixture& match = story.play(plan);
      for (const auto& player : match.players) fault::isolate(story, player->node(), dark);
      story.run_for(dark + calm);
      fault::isolate(story, match.authority(), kForGood, fault::From::kPlayers);
      EXPECT_LT(longest_pause_ms(story, match), 450) << to_ms(dark) << " " << to_ms(calm);
    }
  }
}

/// The players are beside one entry relay, and `other_ms` from the other.
class TwoEntries : public Story {
 public:
  TwoEntries(double authority_ms, double other_ms, std::uint32_t tick_rate, std::uint64_t seed)
      : Story(lay_out(authority_ms, other_ms, tick_rate), seed), match(play(by_entries())) {}

  static constexpr Node kNearEntry = 1;
  const Fixture& match;

 private:
  static Layout lay_out(double authority_ms, double other_ms, std::uint32_t tick_rate) {
    Layout mesh{.sites = {{{0, 0}},
                          {{0, other_ms}},
                          {{authority_ms, 0}},
                          {{authority_ms + 5, 0}},
                          {{authority_ms, 5}}},
                .rules = {.tick_rate = tick_rate, .ballast_bytes = 2500}};
    for (Layout::Site& site : std::span(mesh.sites).first(2)) site.relays += site.entries = 1;
    return mesh;
  }
  static MatchPlan by_entries() {
    MatchPlan plan = wired(2);
    plan.entries = {"a"};
    plan.pin = "c";
    return plan;
  }
};

/// A line that was slow a moment ago has made the clients patient with a silent path.
TEST_OVER_SEEDS(Resuming, K21FramesGoByTheOtherEntryBeforeTheClientTurnsToIt) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    TwoEntries story(160, 25, 60, seed);
    for (const auto& player : story.match.players)
      fault::degrade(story, player->node(), {.delay = 150ms}, 400ms);
    story.run_for(700ms + seed * 137ms);
    fault::cut(story, TwoEntries::kNearEntry, story.match.authority(), kForGood, fault::Way::kInOnly);
    const auto pause_ms = longest_pause_ms(story, story.match);
    EXPECT_LT(pause_ms, 1000) << seed;
    MISSES_AT_MOST(14) EXPECT_LT(pause_ms, 450) << seed;
  }
}

TEST(Resuming, K21ALongerWayIsNotTakenForAFullLine) {
  for (unsigned seed = 1; seed <= 3; ++seed) {
    TwoEntries story(2, 80.0 + 10 * seed, 60, seed);
    fault::isolate(story, TwoEntries::kNearEntry, kForGood, fault::From::kPlayers);
    story.run_for(1s);
    EXPECT_GT(story.during(2s, *story.match.players[0]).frames, 100U) << seed;
  }
}

TEST(Resuming, F891APlayerWhoWentUnheardSoonSendsOneDatagramATickAgain) {
  for (const Duration outage : {1800ms, 2400ms, 3000ms}) {
    Stage stage(prop_region({}, 3));
    stage.open(stage.lobby(2), {.access = {.delay = 80ms}});
    Guest& guest = stage.guests[0];
    guest.input_bytes = TW_INPUT_BYTES_MAX;
    fault::isolate(stage, guest.node(), outage, fault::From::kAll, fault::Way::kOutOnly);
    stage.run_for(outage + 4s);
    int sent = 0;
    guest.filter = [&](ByteView datagram) {
      sent += UpHeader::peek(datagram) ? 1 : 0;
      return true;
    };
    stage.run_for(1s);
    EXPECT_THAT(sent, testing::AllOf(testing::Ge(55), testing::Le(70))) << to_ms(outage);
  }
}

}  // namespace
}  // namespace tw::sim
