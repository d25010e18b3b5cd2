// A relay with an older mesh file tells the wrong homes of the matches that it leads.
#include "tests/base/known_bug.h"
#include "tests/stories/stage.h"

namespace tw::sim {
namespace {

/// Relay 0, which is nearest to the players, loses the last relay from its file.
void give_an_older_file(Stage& stage) {
  const auto older = std::make_shared<Mesh>(*stage.mesh);
  older->relays.pop_back();
  older->sites.pop_back();
  stage.machines[0]->reload(older);
}

TEST(ARelayWithAnOlderFile, F1063IsHandedNoMatchUntilItHasReloaded) {
  Stage stage(prop_region({.tick_rate = 20}));
  stage.run_for(2s);
  fault::crash(stage, 0, kForGood);
  stage.run_for(1s);
  const MatchId match = std::get<reply::Created>(stage.ask(1, stage.lobby(1))).match;
  stage.machines[0]->start();
  give_an_older_file(stage);
  const auto has_moved = [&] { return stage.seat(match, 0) == 0; };
  EXPECT_FALSE(stage.run_until(has_moved, 25s));
  stage.machines[0]->reload(stage.mesh);
  EXPECT_TRUE(stage.run_until(has_moved, 25s));
}

TEST(ARelayWithAnOlderFile, FoundsNoMatchThatANewerRelayCannotLookUp) {
  Stage stage(prop_region({.tick_rate = 20}));
  stage.run_for(2s);
  give_an_older_file(stage);
  stage.run_for(2s);
  const MatchId match = std::get<reply::Created>(stage.ask(1, stage.lobby(1))).match;
  const Reply reply = stage.ask(4, request::LookUp{match});
  KNOWN_BUG("F1063") EXPECT_TRUE(std::holds_alternative<reply::Live>(reply));
}

}  // namespace
}  // namespace tw::sim
