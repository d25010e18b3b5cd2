// What a client has been given by the time that it closes as saved. Concluding a story checks that it has had
// every verdict, and every event or a gap, and that each verdict and the outcome are true.
#include <fmt/format.h>

#include "lab/sim/onlooker.h"
#include "tests/stories/story.h"

namespace tw::sim {
namespace {

constexpr Quirks kTalkative{.events_per_tick = 1};

bool await_close(Story& story, const Player& player, Duration limit) {
  return story.run_until([&] { return player.experience().closed.has_value(); }, limit);
}

TEST(Closing, APlayerWhoseLineIsDarkAcrossTheEndStillGetsAllOfIt) {
  const QuirkyGame game(kTalkative);
  for (const fault::Way way : {fault::Way::kBoth, fault::Way::kInOnly}) {
    for (const Duration dark : {1000ms, 2000ms, 4000ms}) {
      SCOPED_TRACE(to_ms(dark));
      Story story;
      Fixture& match = story.play(wired(2));
      const Player& player = *match.players[1];
      fault::isolate(story, player.node(), dark, fault::From::kAll, way);
      story.run_for(300ms);
      match.end();
      EXPECT_TRUE(await_close(story, player, dark + 2s));
      story.conclude();
      EXPECT_TRUE(player.experience().saw_final);
      EXPECT_EQ(player.experience().gaps, 0U);
      EXPECT_EQ(player.experience().game_events, match.result().value().final_tick.value);
    }
  }
}

TEST(Closing, TheResultGivesTheLastVerdictsAndAGapOnceTheSeatsHaveGone) {
  const QuirkyGame game(kTalkative);
  Story story;
  MatchPlan plan = wired(2);
  plan.entrants[1].habits = {.late_by = 40ms, .move_share = 0.5, .stray_share = 0.3};
  Fixture& match = story.play(plan);
  Player& player = *match.players[1];
  fault::isolate(story, player.node(), 40s, fault::From::kAll, fault::Way::kInOnly);
  story.run_for(50ms);
  player.command(bytes_of("applied"));
  player.command(bytes_of("never sent"));
  story.run_for(400ms);
  match.end();
  const std::uint32_t on_tick = player.experience().on_tick;
  EXPECT_TRUE(await_close(story, player, 45s));
  EXPECT_EQ(player.experience().closed, TW_CLOSE_SAVED);
  EXPECT_FALSE(player.experience().saw_final);
  EXPECT_EQ(player.experience().gaps, 1U);
  EXPECT_GT(player.experience().on_tick, on_tick);
  story.conclude();
}

/// A client sends its Inputs only to a relay that has given it a Route.
TEST(Closing, ComesByAWayBackIfNoSeatIsEverHeardAgain) {
  const QuirkyGame game(kTalkative);
  Story story;
  Fixture& match = story.play(wired(2));
  const Player& player = *match.players[1];
  for (const RelayId seat : match.roll().newest().seats)
    fault::cut(story, player.node(), node_of(seat), kForGood);
  fault::isolate(story, player.node(), 40s);
  story.run_for(300ms);
  match.end();
  EXPECT_TRUE(await_close(story, player, 45s));
  EXPECT_EQ(player.experience().closed, TW_CLOSE_SAVED);
  EXPECT_EQ(player.experience().gaps, 1U);
  story.conclude();
}

void lose_the_authority_once_saved(std::uint64_t seed) {
  SCOPED_TRACE(seed);
  const QuirkyGame game(kTalkative);
  Story story(region(), seed);
  Fixture& match = story.play(wired(2));
  const Player& player = *match.players[1];
  fault::isolate(story, player.node(), 1500ms, fault::From::kAll, fault::Way::kInOnly);
  story.run_for(300ms);
  match.end();
  ASSERT_TRUE(await_close(story, *match.players[0], 1s));
  fault::crash(story, match.authority(), kForGood);
  EXPECT_TRUE(await_close(story, player, 6s));
  EXPECT_EQ(player.experience().closed, TW_CLOSE_SAVED);
  story.conclude();
}

TEST(Closing, HidesNothingWhenTheAuthorityDiesOnceTheMatchIsSaved) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) lose_the_authority_once_saved(seed);
}

/// Returns as the authority hands the result over to be saved.
void play_to_the_end(Story& story, Fixture& match) {
  bool finished = false;
  story.on_report = [&](Node /*relay*/, const Report& report) {
    finished = finished || std::holds_alternative<report::Finished>(report);
  };
  match.end();
  EXPECT_TRUE(story.run_until([&] { return finished; }, 1s));
  story.on_report = nullptr;
}

/// A far player's last inputs come after the save, when no successor will be elected to commit them.
TEST(Closing, NoVerdictWaitsForAnAuthorityThatIsLostAsTheResultIsSaved) {
  for (const bool dies : {false, true}) {
    for (Duration after = 0ms; after <= 100ms; after += 10ms) {
      SCOPED_TRACE(fmt::format("{} after {} ms", dies ? "dies" : "cut off", to_ms(after)));
      Story story;
      MatchPlan plan = wired(2);
      plan.entrants[1] = {{-2, -2}, {.delay = 40ms}};
      Fixture& match = story.play(plan);
      const Node authority = match.authority();
      play_to_the_end(story, match);
      story.run_for(after);
      if (dies) {
        fault::crash(story, authority, kForGood);
      } else {
        fault::isolate(story, authority, 2s, fault::From::kRelays);
      }
      match.players[1]->command(bytes_of("too late"));
      // A dead authority's standbys take a second to give it up and ask the homes.
      story.run_for(dies ? 1500ms : 700ms);
      for (const auto& player : match.players) {
        EXPECT_EQ(player->experience().closed, TW_CLOSE_SAVED);
        EXPECT_TRUE(player->experience().saw_final);
      }
      story.conclude();
    }
  }
}

/// A successor whose state is wrong does not know the events, and nor does a standby that has only the
/// result.
TEST(Closing, NoRelayCallsEventsGoneThatADeadAuthoritysLastFramesStillBring) {
  const QuirkyGame game(kTalkative);
  for (const auto& [has_successor, delay] : {std::pair{true, 500ms}, {true, 1500ms}, {false, 1900ms}}) {
    SCOPED_TRACE(to_ms(delay));
    Story story;
    Fixture& match = story.play(wired(2));
    const Player& player = *match.players[1];
    const Node authority = match.authority();
    if (has_successor) fault::diverge(story);
    story.run_for(1500ms);
    story.network.degrade(authority, player.node(), {.delay = delay}, true);
    for (const RelayId seat : match.roll().newest().seats) {
      if (node_of(seat) != authority) fault::cut(story, player.node(), node_of(seat), 170ms);
    }
    // The result has left by the first of these, and the log is closed by the second.
    const Duration lives = has_successor ? 5ms : 40ms;
    story.on_report = [&](Node relay, const Report& report) {
      if (relay == authority && std::holds_alternative<report::Finished>(report))
        story.timeline.after(lives, [&] { fault::crash(story, authority, kForGood); });
    };
    match.end();
    EXPECT_TRUE(await_close(story, player, 6s));
    story.on_report = nullptr;
    EXPECT_EQ(match.authority() != authority, has_successor);
    story.conclude();
    EXPECT_EQ(player.experience().gaps, 0U);
    EXPECT_EQ(player.experience().game_events, match.result().value().final_tick.value);
  }
}

/// It has no lease for frames, and never hears the player's last inputs.
TEST(Closing, AnAuthorityThatIsCutOffAfterTheSaveStillGivesTheFinalStateAndEveryEvent) {
  const QuirkyGame game(kTalkative);
  Story story;
  Fixture& match = story.play(wired(2));
  const Player& player = *match.players[1];
  const Node authority = match.authority();
  fault::isolate(story, player.node(), 1500ms, fault::From::kAll);
  story.run_for(300ms);
  match.end();
  ASSERT_TRUE(await_close(story, *match.players[0], 1s));
  fault::isolate(story, authority, 10s, fault::From::kRelays);
  EXPECT_TRUE(await_close(story, player, 2s));
  story.conclude();
  EXPECT_TRUE(player.experience().saw_final);
  EXPECT_EQ(player.experience().gaps, 0U);
}

TEST_OVER_SEEDS(Closing, TheLastEventEndsTheWaitThoughNoFrameFollowsIt) {
  const QuirkyGame game({.events_per_tick = 8});
  Story story;
  Fixture& match = story.play(wired(3));
  const Player& player = *match.players[0];
  fault::isolate(story, player.node(), 100ms, fault::From::kAll, fault::Way::kInOnly);
  story.run_for(100ms);
  fault::degrade(story, player.node(), {.mtu = 500}, 600ms);
  const Node authority = match.authority();
  match.end();
  ASSERT_TRUE(await_close(story, *match.players[1], 1s));
  ASSERT_TRUE(player.experience().saw_final);
  fault::isolate(story, authority, 10s, fault::From::kRelays);
  fault::isolate(story, player.node(), 400ms, fault::From::kAll, fault::Way::kInOnly);
  story.run_for(400ms);
  const std::uint32_t events = 8 * match.result().value().final_tick.value;
  MISSES_AT_MOST(2) ASSERT_LT(player.experience().game_events, events) << "The case was not set up";
  ASSERT_TRUE(story.run_until([&] { return player.experience().game_events == events; }, 9s));
  EXPECT_TRUE(await_close(story, player, 200ms));
  story.conclude();
}

TEST(Closing, TheAuthorityDoesNotStayForAPlayerWhoseLastInputsNeverCame) {
  Story story;
  Fixture& match = story.play(wired(1));
  Player& player = *match.players[0];
  // It sleeps until the end has come, and so closes without repeating them.
  fault::isolate(story, player.node(), 100ms, fault::From::kAll, fault::Way::kOutOnly);
  story.run_for(80ms);
  fault::freeze(story, player, 500ms);
  match.end();
  bool has_gone = false;
  story.on_report = [&](Node /*relay*/, const Report& report) {
    has_gone = has_gone || std::holds_alternative<report::NotLeading>(report);
  };
  EXPECT_TRUE(story.run_until([&] { return has_gone; }, 1500ms));
  story.on_report = nullptr;
  EXPECT_EQ(player.experience().closed, TW_CLOSE_SAVED);
  story.conclude();
}

TEST(Closing, APlayerWhoAskedForFewFramesHearsOfTheResultAtOnce) {
  for (const std::uint32_t frames_per_s : {30, 15, 10}) {
    for (Duration after = 0ms; after < 100ms; after += 17ms) {
      Story story;
      Fixture& match = story.play(wired(1));
      story.run_for(after);
      match.players[0]->set_frame_rate(frames_per_s);
      story.run_for(500ms - after);
      match.end();
      EXPECT_TRUE(await_close(story, *match.players[0], 800ms)) << frames_per_s << " " << to_ms(after);
    }
  }
}

TEST(Closing, ASpectatorWhoseShowWasLostWithItsKeepersIsToldOfTheGap) {
  const QuirkyGame game(kTalkative);
  Layout layout = region();
  layout.sites.push_back({{90, 0}});
  Story story(layout);
  Fixture& match = story.play(wired(1));
  Onlookers crowd(story, match, {88, 0});
  const Onlookers::One& one = crowd.add(crowd.ticket(10));
  story.run_for(6s);
  const std::vector<RelayId> seats = match.roll().newest().seats;
  match.end();
  ASSERT_TRUE(story.run_until([&] { return one.states > 10; }, 10s));
  for (const RelayId seat : seats) {
    fault::crash(story, node_of(seat), 100ms);
    story.run_for(700ms);
  }
  const std::uint32_t gaps = one.gaps;
  EXPECT_TRUE(story.run_until([&] { return one.closed.has_value(); }, 20s));
  EXPECT_FALSE(one.saw_final);
  EXPECT_EQ(one.gaps, gaps + 1);
  story.conclude();
}

}  // namespace
}  // namespace tw::sim
