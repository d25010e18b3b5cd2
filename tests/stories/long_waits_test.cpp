// What kept players waiting in the few seeds of a million that failed.
#include "lab/sim/lines.h"
#include "tests/base/known_bug.h"
#include "tests/stories/stage.h"

namespace tw::sim {
namespace {

/// Its line loses a run of frames, however far apart they come.
class Unlucky : public Guest {
 public:
  using Guest::Guest;

  void arrive(Datagram datagram) override {
    constexpr std::size_t kWholeViewBytesMin = 100;
    if (to_lose == 0 || datagram.bytes.size() < kWholeViewBytesMin) return Guest::arrive(std::move(datagram));
    --to_lose;
  }

  unsigned to_lose = 0;
};

// At the tick rate these frames take 700 ms, which leaves no time to back off.
TEST(LongWait, WhenASuccessorsFirstFramesAreLost) {
  Layout layout = region();
  layout.rules.tick_rate = 20;
  Stage stage(layout);
  const reply::Created created = stage.create(stage.lobby(1));
  Unlucky player(stage, created.tickets[0]);
  stage.run_for(2s);
  player.forget_waits();
  fault::crash(stage, stage.seat(created.match, 0), kForGood);
  stage.run_for(20ms);
  player.to_lose = 14;
  stage.run_for(5s);
  ASSERT_EQ(player.to_lose, 0);
  EXPECT_LE(to_ms(player.longest_wait()), 1000);
}

TEST(LongWait, WhenASuccessorsFirstLargeFramesAreLost) {
  Stage stage(prop_region({.tick_rate = 20, .view_bytes = 4000}));
  const reply::Created created = stage.create(stage.lobby(1));
  Unlucky player(stage, created.tickets[0]);
  stage.run_for(2s);
  player.forget_waits();
  fault::crash(stage, stage.seat(created.match, 0), kForGood);
  stage.run_for(20ms);
  player.to_lose = 20;
  stage.run_for(5s);
  ASSERT_EQ(player.to_lose, 0);
  EXPECT_LE(to_ms(player.longest_wait()), 1000);
}

// Frames that confirm a tick are the larger, and go to all at once. The buffer drops the last players', who
// get the frames between, and so do not seem to be in want.
TEST(LongWait, WhenTheRelaysBufferIsTooShallowForTheFramesThatConfirm) {
  Layout layout = region();
  layout.sites.resize(3);
  layout.rules = {.tick_rate = 50, .ballast_bytes = 2500};
  Stage stage(layout);
  for (Node relay = 0; relay < 3; ++relay) stage.network.set_line(relay, {11e6, 15ms});
  const reply::Created created = stage.create(stage.lobby(6));
  for (const Ticket& ticket : created.tickets)
    stage.guests.emplace_back(stage, ticket, Visitor::Line{{-20, -20}},
                              stage.guests.size() < 2 ? 135ms : 0ms);
  stage.run_for(2s);
  const Epoch before = stage.roll(created.match).newest().epoch;
  fault::crash(stage, stage.seat(created.match, 0), kForGood);
  EXPECT_LE(stage.longest_wait_ms(6s), 1000);
  // Before the crash and after it, the match may try another relay once.
  for (const Guest& guest : stage.guests) {
    EXPECT_THAT(guest.epoch - before.value, testing::AnyOf(1U, 2U));
    EXPECT_EQ(guest.epoch, stage.guests[0].epoch);
  }
  EXPECT_LE(before.value, 2U);
  KNOWN_BUG("K23") EXPECT_EQ(stage.guests[0].epoch, 2U);
}

// A standby keeps its word, so support that covered a long queue would outlast it.
TEST(LongWait, WhenTheAuthorityFailsJustAfterLongQueuesHaveDrained) {
  Stage stage(prop_region({}, 3));
  const MatchId match = stage.open(stage.lobby(1));
  for (Node relay = 0; relay < 3; ++relay) fault::degrade(stage, relay, {.delay = 500ms}, 10s);
  stage.run_for(10500ms);
  const std::uint32_t frames = stage.guests[0].frames;
  ASSERT_TRUE(stage.run_until([&] { return stage.guests[0].frames > frames + 10; }, 3s));
  fault::crash(stage, stage.seat(match, 0), kForGood);
  const std::int64_t wait_ms = stage.longest_wait_ms(4s);
  EXPECT_LE(wait_ms, 1000);
}

/// Starved relays promise each other long support, which only a live authority can give back.
std::int64_t wait_ms_after_starvation(Duration after, std::uint64_t seed = 1) {
  Stage stage(prop_region({}, 3), seed);
  const MatchId match = stage.open(stage.lobby(4));
  for (Node relay = 0; relay < 3; ++relay) fault::starve(stage, relay, {500us, 200ms}, 2100ms);
  stage.run_for(2100ms + after);
  fault::crash(stage, stage.seat(match, 0), kForGood);
  return stage.longest_wait_ms(3s);
}

TEST(LongWait, WhenTheAuthorityFailsOnceEveryStarvedRelayHasRunSmoothlyAgain) {
  int late = 0;
  for (std::uint64_t seed = 1; seed <= 20; ++seed) late += wait_ms_after_starvation(1s, seed) > 1000 ? 1 : 0;
  EXPECT_LE(late, 5) << "Only a few threads' last waits for a core outlast the fault by so much";
}

TEST_OVER_SEEDS(LongWait, WhenTheAuthorityFailsSoonAfterEveryRelayWasStarved) {
  EXPECT_LE(wait_ms_after_starvation(1500ms), 1000);
  const std::int64_t at_once_ms = wait_ms_after_starvation(300ms);
  EXPECT_LT(at_once_ms, 2000);
  KNOWN_BUG_ON_SOME_SEED("K21") EXPECT_LE(at_once_ms, 1000);
}

/// A match of five seats, of which the first few heirs have a narrow line from now on.
class NarrowHeirs : public Stage {
 public:
  NarrowHeirs(const Prop::Shape& shape, std::size_t heirs, const lab::Bottleneck& line)
      : Stage(with_five_seats(prop_region(shape))), authority(narrow(heirs, line)) {}

  const Node authority;

 private:
  static Layout with_five_seats(Layout three) {
    three.seats = 5;
    return three;
  }

  Node narrow(std::size_t heirs, const lab::Bottleneck& line) {
    const MatchId match = open(lobby(6, {.churn_bytes = 100}));
    for (std::size_t rank = 1; rank <= heirs; ++rank)
      fault::throttle(*this, seat(match, rank), line, kForGood);
    return seat(match, 0);
  }
};

TEST(LongWait, WhenTheFirstHeirIsBehindALongQueue) {
  NarrowHeirs stage({.tick_rate = 30, .view_bytes = 1000}, 1, {150e3, 900ms});
  stage.run_for(2s);
  fault::crash(stage, stage.authority, kForGood);
  EXPECT_LE(stage.longest_wait_ms(10s), 1000);
}

TEST(LongWait, WhenADrainWouldLeaveTheMajorityBehindLongQueues) {
  NarrowHeirs stage({.view_bytes = 1000}, 2, {100e3, 900ms});
  stage.run_for(700ms);
  fault::drain(stage, stage.authority, kForGood);
  EXPECT_LE(stage.longest_wait_ms(10s), 1000);
  stage.heal();
  EXPECT_TRUE(stage.run_until([&] { return !stage.machines[stage.authority]->is_draining(); }, 10s));
}

// Such lines carry a standby's traffic, and show nothing until their relays lead.
TEST(LongWait, WhenTwoHeirsLinesAreTooNarrowForLargeFirstViews) {
  NarrowHeirs stage({.tick_rate = 128, .view_bytes = 4000}, 2, {500e3, 100ms});
  fault::drain(stage, stage.authority, kForGood);
  EXPECT_LT(stage.longest_wait_ms(10s), 5000);
}

TEST(LongWait, WhenTwoHeirsQueuesGrowOnlyOnceTheyLead) {
  for (Duration after = 0ms; after <= 600ms; after += 100ms) {
    NarrowHeirs stage({.tick_rate = 30, .view_bytes = 300}, 2, {150e3, 900ms});
    stage.run_for(after);
    fault::drain(stage, stage.authority, kForGood);
    EXPECT_LT(stage.longest_wait_ms(8s), 5000) << to_ms(after);
  }
}

// With a late player in the match, a frame costs two views. This line's buffer has room for one, so
// the verdicts must come with the frames that hold only one.
TEST(LongWait, ForVerdictsWhenALineHasRoomForOneViewAndNotTwo) {
  Layout layout = region();
  layout.sites.resize(3);
  layout.rules = {.tick_rate = 128, .ballast_bytes = 5000};
  Stage stage(layout);
  const reply::Created created = stage.create(stage.lobby(2));
  const Guest late(stage, created.tickets[0], {}, 135ms);
  const Guest guest(stage, created.tickets[1],
                    {.access = {.delay = 2ms, .down_kbit_s = 20'000, .buffer_kb = 10}});
  stage.run_for(3s);
  const std::uint32_t applied = guest.applied;
  stage.run_for(5s);
  ASSERT_GT(guest.frames, 0U);
  EXPECT_GT(guest.applied, applied);
}

}  // namespace
}  // namespace tw::sim
