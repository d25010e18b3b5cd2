// While a match can reach too few sites, a second relay of one of them holds a seat.
#include <set>

#include "tests/base/known_bug.h"
#include "tests/stories/lost_match.h"

namespace tw::sim {
namespace {

/// Three sites, of which one has two relays. Matches are led from site "a", and site "c" has only one relay.
struct FourRelays : Stage {
  static constexpr Node kLone = 3;

  explicit FourRelays(std::size_t doubled_site) : Stage(layout_with(doubled_site)) { run_for(2s); }

  static Layout layout_with(std::size_t doubled_site) {
    Layout four = region();
    four.sites.resize(3);
    four.sites[doubled_site].relays = 2;
    return four;
  }
  static MatchPlan plan() {
    MatchPlan pinned = wired(2);
    pinned.pin = "a";
    return pinned;
  }

  void expect_to_outlive(Fixture& match, Node victim) {
    fault::crash(*this, victim, kForGood);
    run_for(1s);
    EXPECT_GT(during(1s, *match.players[0]).on_tick, 50U);
  }
};

constexpr NodeSet kAllButTheLone = 0b0111;

/// The doubled site, and the relay that dies.
class ASiteMate : public testing::TestWithParam<std::tuple<std::size_t, Node>> {
 protected:
  FourRelays story_{std::get<0>(GetParam())};
  Node victim_ = std::get<1>(GetParam());
};
INSTANTIATE_TEST_SUITE_P(, ASiteMate,
                         testing::Combine(testing::Range<std::size_t>(0, 2), testing::Range<Node>(0, 3)));

TEST_P(ASiteMate, TakesADrainingSeatSoThatTheMatchOutlivesAnyDeath) {
  Fixture& match = story_.play(FourRelays::plan());
  fault::drain(story_, FourRelays::kLone, kForGood);
  ASSERT_TRUE(story_.run_until([&] { return !story_.machines[FourRelays::kLone]->is_running(); }, 5s));
  story_.expect_to_outlive(match, victim_);
  story_.conclude();
}

TEST_P(ASiteMate, IsSeatedBeforeTicketsAreGivenOut) {
  fault::crash(story_, FourRelays::kLone, kForGood);
  story_.run_for(3s);
  Fixture& match = story_.host(FourRelays::plan());
  for (int step = 0; step < 10000 && !match.is_created(); ++step) story_.run_for(1ms);
  ASSERT_TRUE(match.is_created());
  EXPECT_EQ(match.roll().newest().seats.size(), 3);
  story_.expect_to_outlive(match, victim_);
  story_.conclude();
}

TEST(SiteMates, RelieveADrainingSeatOfAMatchThatIsLimitedToOneOrTwoSites) {
  for (const auto& [sites, rank] : {std::pair{1, 0}, {2, 0}, {2, 1}}) {
    SCOPED_TRACE(testing::Message() << sites << " sites, seat " << rank);
    Layout layout = region();
    layout.sites[0].relays = layout.sites[1].relays = 2;
    Story story(layout);
    auto plan = FourRelays::plan();
    plan.sites = {"a", "b"};
    plan.sites.resize(sites);
    const Fixture& match = story.play(plan);
    const Node leaver = node_of(match.roll().newest().seats.at(rank));
    fault::drain(story, leaver, kForGood);
    EXPECT_TRUE(story.run_until([&] { return !story.machines[leaver]->is_running(); }, 5s));
    EXPECT_FALSE(match.roll().newest().ending);
    EXPECT_EQ(match.roll().newest().seats.size(), sites);
    story.conclude();
  }
}

/// A match of one seat. Its relay drains, and has just proposed the heir, which is 20 ms away.
struct MovingSeat : Story {
  MovingSeat()
      : Story({.sites = {{{0, 0}, 2}, {{8, 0}}}, .backbone = {.delay = 10ms}, .rules = {.tick_rate = 20}}) {
    MatchPlan plan = wired(1);
    plan.sites = {"a"};
    match = &play(plan);
    leaver = match->authority();
    heir = 1 - leaver;
    machines[leaver]->drain();
    for (int step = 0; step < 2000 && match->roll().nodes() != 0b11; ++step) run_for(1ms);
    EXPECT_EQ(match->roll().nodes(), 0b11);
  }

  /// The last whole millisecond at which the heir has yet to serve.
  Duration time_to_move() {
    Duration time{};
    for (run_for(1ms); match->authority() != heir && time < 2s; run_for(1ms)) time += 1ms;
    return time;
  }

  void expect_play_and_a_result() {
    run_for(4s);
    EXPECT_GT(during(1s, *match->players[0]).verdicts, 0);
    conclude();
    EXPECT_TRUE(match->result());
  }

  Fixture* match = nullptr;
  Node leaver = 0;
  Node heir = 0;
};

/// The start of the move, and every 10 ms from before the handoff until the heir serves.
std::vector<Duration> moments_of_a_move() {
  const Duration end = MovingSeat().time_to_move();
  std::vector<Duration> moments{0ms, 20ms};
  for (Duration before = 70ms; before >= 0ms; before -= 10ms) moments.push_back(end - before);
  return moments;
}

// The heir takes office a round trip before it serves. From then on its silent death is an authority's.
TEST(AMatchOfOneSeat, F1061OutlivesTheRelayThatItIsMovingTo) {
  const std::vector<Duration> moments = moments_of_a_move();
  for (const auto crash : {fault::crash, fault::crash_aloud}) {
    for (const Duration after : moments) {
      if (crash == fault::crash && after >= moments.back() - 20ms) break;
      for (const Duration away : {Duration{300ms}, kForGood}) {
        SCOPED_TRACE(to_ms(after));
        MovingSeat story;
        story.run_for(after);
        crash(story, story.heir, away, fault::Disk::kKept);
        story.expect_play_and_a_result();
      }
    }
  }
}

TEST(AMatchOfOneSeat, F1061OutlivesTheCrashOfTheRelayThatItIsLeaving) {
  for (const Duration after : moments_of_a_move()) {
    SCOPED_TRACE(to_ms(after));
    MovingSeat story;
    story.run_for(after);
    fault::crash_aloud(story, story.leaver, 1s);
    story.expect_play_and_a_result();
  }
}

TEST(AMatchOfOneSeat, HasOneHistoryIfItsMoveIsCutInTwo) {
  for (const Duration after : moments_of_a_move()) {
    SCOPED_TRACE(to_ms(after));
    MovingSeat story;
    story.run_for(after);
    fault::isolate(story, story.heir, 3s, fault::From::kRelays);
    story.expect_play_and_a_result();
  }
}

TEST(SiteMates, AreNotCalledWholeAndPartWhenAThirdSiteReturns) {
  for (const std::size_t doubled : {0U, 1U}) {
    FourRelays story(doubled);
    Fixture& match = story.play(FourRelays::plan());
    fault::crash(story, FourRelays::kLone, 3s);
    story.run_for(2900ms);
    EXPECT_EQ(match.roll().nodes(), kAllButTheLone);
    EXPECT_FALSE(match.roll().newest().whole);
    ASSERT_TRUE(story.run_until([&] { return match.roll().newest().whole; }, 2s));
    fault::crash(story, static_cast<Node>(doubled), kForGood);
    story.expect_to_outlive(match, static_cast<Node>(doubled + 1));
    story.conclude();
  }
}

TEST(SiteMates, PartForAThirdSiteThoughTheGroupCannotHaveItsFive) {
  Layout layout = region();
  layout.seats = 5;
  layout.sites[1].relays = 2;
  Story story(layout);
  story.run_for(2s);
  fault::crash(story, 3, 7s);
  for (const Node relay : {Node{4}, Node{5}}) fault::crash(story, relay, kForGood);
  story.run_for(3s);
  const Fixture& match = story.play(via_first_relay(FourRelays::plan()));
  EXPECT_EQ(match.roll().nodes(), kAllButTheLone);
  story.run_for(4s);
  EXPECT_THAT(match.roll().nodes(), testing::AnyOf(0b1011, 0b1101));
  story.conclude();
}

// A result is saved on two sites. Every match must keep the same relay, or none could leave.
TEST(SiteMates, LetOnlyTheFirstOfTwoSitesDrain) {
  FourRelays story(0);
  for (int match = 0; match < 4; ++match) story.play(FourRelays::plan());
  for (const Node relay : {Node{3}, Node{2}}) {
    story.machines[relay]->drain();
    story.run_for(100ms);
  }
  story.run_for(5s);
  EXPECT_FALSE(story.machines[3]->is_running());
  EXPECT_TRUE(story.machines[2]->is_running());
  story.machines[3]->start();
  EXPECT_TRUE(story.run_until([&] { return !story.machines[2]->is_running(); }, 5s));
}

// No seating survives both this and ASiteMate's deaths: see journal/F710.
TEST(SiteMates, F710DoNotLoseAMatchWithTheirSiteWhileTheThirdIsOnlyCutOff) {
  FourRelays story(1);
  const Fixture& match = story.play(FourRelays::plan());
  fault::isolate(story, FourRelays::kLone, 4s);
  story.run_for(3s);
  for (const Node relay : {Node{1}, Node{2}}) fault::crash(story, relay, 1s);
  story.run_for(5s);
  story.conclude();
  KNOWN_BUG("F710") EXPECT_TRUE(match.result());
  expect_only_true_answers_of_lost(story, match.id());
  for (const auto& player : match.players) {
    EXPECT_FALSE(player->experience().saw_final);
    EXPECT_NE(player->experience().closed, TW_CLOSE_SAVED);
  }
}

TEST(SiteMates, DoNotReplaceASeatThatACourierReaches) {
  FourRelays story(1);
  const Fixture& match = story.play(FourRelays::plan());
  const NodeSet seated = match.roll().nodes();
  fault::cut(story, 0, FourRelays::kLone, kForGood);
  story.run_for(5s);
  EXPECT_EQ(match.roll().nodes(), seated);
  story.conclude();
}

}  // namespace
}  // namespace tw::sim
