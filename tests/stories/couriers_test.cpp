// Seats whose trunk is dead, while other relays reach them both.
#include "tests/stories/stage.h"

namespace tw::sim {
namespace {

MatchId open_on_three_sites(Stage& stage) {
  request::Create lobby = stage.lobby(1);
  lobby.sites = {"a", "b", "c"};
  return stage.open(lobby);
}

TEST(Couriers, CarryAnElectionThatOnlyOneRelayCan) {
  for (const fault::Way way : {fault::Way::kBoth, fault::Way::kOutOnly, fault::Way::kInOnly}) {
    Stage stage;
    const MatchId match = open_on_three_sites(stage);
    const Node heir = stage.seat(match, 1);
    fault::cut(stage, heir, stage.seat(match, 2), kForGood, way);
    fault::cut(stage, heir, 3, kForGood, way);
    fault::crash(stage, stage.seat(match, 0), kForGood);
    EXPECT_LT(stage.longest_wait_ms(5s), 1000);
    EXPECT_TRUE(stage.saves(4, match));
  }
}

TEST(Couriers, F768AreFoundAtOnceAtTheThirdSite) {
  for (const Node site : {Node{0}, Node{1}, Node{2}}) {
    Layout layout = prop_region({}, 3);
    for (Layout::Site& each : layout.sites) each.relays = 2;
    Stage stage(layout);
    request::Create lobby = stage.lobby(1);
    lobby.pin = stage.mesh->sites[site].name;
    const MatchId match = stage.open(lobby);
    for (Node one = 0; one < 6; ++one) {
      for (Node other = 0; other < one; ++other) {
        if (one / 2 != site && other / 2 != site && one / 2 != other / 2)
          fault::cut(stage, one, other, kForGood);
      }
    }
    fault::crash(stage, stage.seat(match, 0), kForGood);
    EXPECT_LT(stage.longest_wait_ms(5s), 1500) << +site;
  }
}

TEST(Couriers, F768AreFoundAtAnyRelayOfALargerMesh) {
  Layout layout = prop_region({.tick_rate = 20});
  for (double y = 0; layout.sites.size() < 12; y += 4) layout.sites.push_back({{40, y}});
  for (Node courier = 3; courier < 12; courier += 4) {
    Stage stage(layout);
    const MatchId match = open_on_three_sites(stage);
    const Node heir = stage.seat(match, 1);
    for (Node other = 0; other < 12; ++other) {
      if (other != heir && other != courier) fault::cut(stage, heir, other, kForGood);
    }
    fault::crash(stage, stage.seat(match, 0), kForGood);
    EXPECT_LT(stage.longest_wait_ms(11s), 10000) << +courier;
  }
}

TEST(Couriers, AreReplacedWhenTheyDie) {
  Stage stage;
  const MatchId match = open_on_three_sites(stage);
  fault::cut(stage, 1, 2, kForGood);
  fault::crash(stage, 0, kForGood);
  EXPECT_LT(stage.longest_wait_ms(3s), 1000);
  for (const Node courier : {Node{3}, Node{4}}) {
    fault::crash(stage, courier, 2s);
    EXPECT_LT(stage.longest_wait_ms(5s), 1500);
  }
  EXPECT_FALSE(stage.roll(match).newest().whole);
}

TEST(Couriers, DoNotMakeAGroupWholeAndGoWhenTheTrunkIsBack) {
  Stage stage(prop_region({}, 3));
  const MatchId match = stage.open(stage.lobby(1));
  fault::cut(stage, stage.seat(match, 0), stage.seat(match, 2), 4s);
  EXPECT_LT(stage.longest_wait_ms(3s), 200);
  EXPECT_FALSE(stage.roll(match).newest().whole);
  EXPECT_LT(stage.longest_wait_ms(2s), 200);
  EXPECT_TRUE(stage.roll(match).newest().whole);
}

TEST(Couriers, KeepTheirSeatsInADrainUntilTheTrunkIsBack) {
  for (const std::size_t courier : {0, 1}) {
    Stage stage(prop_region({}, 3));
    const MatchId match = stage.open(stage.lobby(1));
    const Node draining = stage.seat(match, courier);
    fault::cut(stage, stage.seat(match, 1 - courier), stage.seat(match, 2), 12s);
    stage.run_for(2s);
    stage.machines[draining]->drain();
    EXPECT_LT(stage.longest_wait_ms(8s), 1000) << courier;
    EXPECT_TRUE(stage.run_until([&] { return !stage.machines[draining]->is_running(); }, 10s)) << courier;
  }
}

}  // namespace
}  // namespace tw::sim
