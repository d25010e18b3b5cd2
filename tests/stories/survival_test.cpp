// A match outlives whatever leaves a majority of its seats alive.
#include "control/admission/entries.h"
#include "tests/stories/stage.h"

namespace tw::sim {
namespace {

TEST(Survival, SeatsThatWereApartForSixMinutesGoOn) {
  Stage stage(prop_region({.tick_rate = 20}, 3));
  const MatchId match = stage.open(stage.lobby(1));
  stage.guests[0].runs = false;
  for (const std::size_t rank : {1, 2}) fault::isolate(stage, stage.seat(match, rank), 6min);
  stage.run_for(6min + 5s);
  const bool saved = stage.saves(0, match);
  EXPECT_TRUE(saved);
}

TEST(Survival, OneHalfOfFourSitesPlaysOnThoughFiveSeatsWereAskedFor) {
  Layout layout = prop_region({}, 4);
  layout.seats = 5;
  Stage stage(layout);
  stage.open(stage.lobby(1));
  fault::partition(stage, 0b0011, kForGood);
  const std::int64_t wait_ms = stage.longest_wait_ms(8s);
  EXPECT_LT(wait_ms, 5000);
}

/// Drains the relay of site "c" from a match that is limited to three sites, and brings it back on a new one.
MatchId with_a_site_renamed(Stage& stage, bool readdressed) {
  request::Create lobby = stage.lobby(1);
  lobby.sites = {"a", "b", "c"};
  const MatchId match = stage.open(lobby);
  Machine& renamed = *stage.machines[2];
  renamed.drain();
  EXPECT_TRUE(stage.run_until([&] { return !renamed.is_running(); }, 30s));
  Mesh file = *stage.mesh;
  file.sites[2] = {.name = readdressed ? "z" : "c", .own_label = "z"};
  if (readdressed) file.relays[2].address = file.relays[2].address.plus_ports(100);
  for (const auto& machine : stage.machines) machine->reload(std::make_shared<const Mesh>(file));
  if (!readdressed) renamed.start();
  stage.run_for(10s);
  return match;
}

TEST(Survival, AMatchThatIsLimitedToSitesFollowsOneThatWasRenamed) {
  Stage stage(prop_region({}, 3));
  const MatchId match = with_a_site_renamed(stage, false);
  EXPECT_TRUE(stage.roll(match).newest().whole);
  fault::crash(stage, stage.seat(match, 0), kForGood);
  EXPECT_LT(stage.longest_wait_ms(3s), 1000);
}

TEST(Survival, AMatchThatIsLimitedToSitesIsNotWholeWithoutOneThatHasGone) {
  Stage stage(prop_region({}, 3));
  const MatchId match = with_a_site_renamed(stage, true);
  EXPECT_FALSE(stage.roll(match).newest().whole);
}

TEST(Survival, TheAuthorityDiesWhileItsStandbysCannotReachEachOther) {
  Stage stage;
  const MatchId match = stage.open(stage.lobby(1));
  fault::cut(stage, stage.seat(match, 1), stage.seat(match, 2), kForGood);
  ASSERT_LT(stage.longest_wait_ms(5s), 1000);
  fault::crash(stage, stage.seat(match, 0), kForGood);
  const std::int64_t wait_ms = stage.longest_wait_ms(8s);
  EXPECT_LT(wait_ms, 1000);
}

TEST(Survival, ADivergingGameGetsAResultThoughTwoSeatsDieTwoSecondsApart) {
  Stage stage(region());
  const MatchId match = stage.open(stage.lobby(1));
  fault::diverge(stage);
  stage.run_for(2s);
  const Node survivor = stage.seat(match, 1);
  for (const Node victim : {stage.seat(match, 0), stage.seat(match, 2)}) {
    stage.machines[victim]->crash_aloud(1ms);
    stage.run_for(2s);
  }
  const bool saved = stage.saves(survivor, match, 30s);
  stage.heal();
  EXPECT_TRUE(saved);
}

TEST(Survival, ADivergingGamePlaysOnWhileItsAuthorityDrains) {
  Stage stage(region());
  const MatchId match = stage.open(stage.lobby(1));
  fault::diverge(stage);
  ASSERT_LT(stage.longest_wait_ms(2s), 1000);
  stage.machines[stage.seat(match, 0)]->drain();
  stage.run_for(20s);
  const std::optional<tw_close_cause> closed = stage.guests[0].closed;
  stage.heal();
  EXPECT_EQ(closed, std::nullopt);
}

TEST(Survival, AMatchWithSlowStepsDoesNotStopItsNeighbour) {
  Stage stage(prop_region({}, 3));
  for (const auto& machine : stage.machines) machine->step_cost = 10us;
  stage.open(stage.lobby(1));
  const reply::Created slow =
      stage.create(stage.lobby(1, {.slow_from = 120, .slow_until = 240, .slowness = 25ms / 10us}));
  const Guest its_player(stage, slow.tickets[0]);
  ASSERT_LT(stage.longest_wait_ms(1s), 200);
  ASSERT_GT(its_player.applied, 0U);
  const std::int64_t wait_ms = stage.longest_wait_ms(15s);
  EXPECT_LT(wait_ms, 1000);
}

/// The first guest can hear only a deposed authority, and the second has just heard its successor.
std::uint32_t stale_frames_in(Stage& stage, Duration span) {
  EXPECT_EQ(stage.guests[0].epoch, 1U);
  EXPECT_GT(stage.guests[1].epoch, 1U);
  const std::uint32_t before = stage.guests[0].frames;
  stage.run_for(span);
  return stage.guests[0].frames - before;
}

TEST(Deposed, AnAuthorityWhoseClockStoodStillSendsNoMoreFrames) {
  Stage stage;
  const MatchId match = stage.open(stage.lobby(2));
  const Node authority = stage.seat(match, 0);
  for (const auto& machine : stage.machines) {
    if (machine->node() != authority) fault::cut(stage, stage.guests[0].node(), machine->node(), kForGood);
  }
  fault::isolate(stage, authority, kForGood, fault::From::kRelays);
  fault::suspend(stage, authority, 2s);
  stage.run_for(1500ms);
  const std::uint32_t stale = stale_frames_in(stage, 2s);
  EXPECT_EQ(stale, 0U);
}

TEST(Deposed, AnEntryRelayDropsFramesThatOutlivedTheirLeaseOnATrunk) {
  constexpr Node kEntry = 5;
  Layout layout = prop_region();
  layout.sites.push_back({.place = {-2, 0}, .entries = 1});
  Stage stage(layout);
  reply::Created created = stage.create(stage.lobby(2));
  control::lead_through_entries(created.tickets[0], {.named = {"f"}}, MeshView(stage.mesh, {}));
  for (const Ticket& ticket : created.tickets) stage.guests.emplace_back(stage, ticket);
  stage.run_for(2s);
  const Node authority = stage.seat(created.match, 0);
  for (Node relay = 0; relay < kEntry; ++relay) {
    if (relay != authority) fault::cut(stage, kEntry, relay, kForGood);
  }
  stage.network.degrade(authority, kEntry, {.delay = 2s}, true);
  stage.run_for(150ms);
  fault::crash(stage, authority, kForGood);
  stage.run_for(1500ms);
  const std::uint32_t stale = stale_frames_in(stage, 2s);
  EXPECT_EQ(stale, 0U);
}

}  // namespace
}  // namespace tw::sim
