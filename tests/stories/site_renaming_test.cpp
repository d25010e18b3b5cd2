// A match that is limited to sites, one of which is renamed a relay at a time.
#include "tests/stories/stage.h"

namespace tw::sim {
namespace {

constexpr Node kFirst = 2;
constexpr Node kSecond = 3;

Layout with_two_relays_at_c() {
  Layout layout = prop_region({}, 3);
  layout.sites[2].relays = 2;
  return layout;
}

MatchId open_limited(Stage& stage) {
  request::Create lobby = stage.lobby(1);
  lobby.sites = {"a", "b", "c"};
  return stage.open(lobby);
}

void restart_with(Stage& stage, Node relay, const Mesh& file) {
  Machine& machine = *stage.machines[relay];
  machine.drain();
  EXPECT_TRUE(stage.run_until([&] { return !machine.is_running(); }, 30s));
  for (const auto& each : stage.machines) each->reload(std::make_shared<const Mesh>(file));
  machine.start();
  stage.run_for(5s);
}

TEST(ASiteRenamedInTwoEdits, KeepsItsSeatsInMatchesFromBeforeAndBetweenThem) {
  Stage stage(with_two_relays_at_c());
  const MatchId before = open_limited(stage);
  Mesh file = *stage.mesh;
  file.sites.push_back({"z"});
  file.relays[kFirst].site = 3;
  restart_with(stage, kFirst, file);
  const MatchId between = open_limited(stage);
  file.sites.erase(file.sites.begin() + 2);
  file.relays[kFirst].site = 2;
  restart_with(stage, kSecond, file);

  for (const MatchId& match : {before, between}) EXPECT_TRUE(stage.roll(match).newest().whole);
  fault::crash(stage, 0, kForGood);
  EXPECT_LT(stage.longest_wait_ms(3s), 1000);
}

}  // namespace
}  // namespace tw::sim
