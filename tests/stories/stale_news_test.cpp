// Relays that pass a match on, and go by what is no longer so.
#include "control/results/homes.h"
#include "tests/base/known_bug.h"
#include "tests/stories/stage.h"

namespace tw::sim {
namespace {

TEST(StaleNews, ASpectatorIsNotToldOfALossThatWasTakenBack) {
  constexpr Node kSeats = 3;
  constexpr Node kRelays = 9;
  Layout layout = prop_region({.tick_rate = 20}, kSeats);
  layout.sites.resize(kRelays, {{20, 20}});
  Stage stage(layout);
  const Homes homes(*stage.mesh);
  const auto is_home = [&](const MatchId& match, Node relay) {
    return homes.includes(slot_of(match), stage.machines[relay]->relay().id);
  };
  // No seat is a home, so that all the homes can presume a loss.
  const request::Create lobby = stage.lobby(1);
  MatchId match = stage.create(lobby).match;
  while (is_home(match, 0) || is_home(match, 1) || is_home(match, 2)) {
    stage.ask(0, request::End{match});
    match = stage.create(lobby).match;
  }
  Node way_in = kSeats;
  while (is_home(match, way_in)) ++way_in;
  const Viewer viewer(stage, match, {}, 10);
  for (Node other = 0; other < kRelays; ++other) {
    if (other != way_in) fault::cut(stage, viewer.node(), other, kForGood);
  }
  ASSERT_TRUE(stage.run_until([&] { return viewer.states > 0; }, 15s));

  // A loss needs the word of two seats, so the standbys only lose each other.
  // The stream goes on before the homes hear from the match again.
  fault::cut(stage, stage.seat(match, 1), stage.seat(match, 2), 22s);
  fault::pause(stage, stage.seat(match, 0), 20s);
  for (Node seat = 0; seat < kSeats; ++seat) {
    for (Node other = kSeats; other < kRelays; ++other) {
      if (other != way_in) fault::cut(stage, seat, other, 22s);
    }
  }
  stage.run_for(19s);
  ASSERT_TRUE(std::holds_alternative<reply::PresumedLost>(stage.ask(way_in, request::LookUp{match})));
  stage.run_for(20s);
  ASSERT_EQ(viewer.closed, std::nullopt);
  fault::isolate(stage, way_in, 2500ms, fault::From::kRelays);
  stage.run_for(5s);
  ASSERT_TRUE(std::holds_alternative<reply::Live>(stage.ask(0, request::LookUp{match})));
  EXPECT_EQ(viewer.closed, std::nullopt);
}

TEST(StaleNews, AStandbyPassesItsPlayerOnPastADeadTrunk) {
  Stage stage(prop_region({}, 3));
  const MatchId match = stage.open(stage.lobby(2));
  const Node authority = stage.seat(match, 0);
  const Node way_in = stage.seat(match, 2);
  for (const Node other : {authority, stage.seat(match, 1)})
    fault::cut(stage, stage.guests[0].node(), other, kForGood);
  stage.run_for(3s);
  ASSERT_LT(stage.longest_wait_ms(1s), 200);
  ASSERT_EQ(stage.seat(match, 0), authority);
  fault::cut(stage, way_in, authority, kForGood);
  const std::int64_t wait_ms = stage.longest_wait_ms(12s);
  KNOWN_BUG("F81") EXPECT_LT(wait_ms, 1000);
}

}  // namespace
}  // namespace tw::sim
