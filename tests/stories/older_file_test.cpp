// A relay with an older mesh file has other homes for the matches that it leads, and does not hear newer
// relays.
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

TEST(ARelayWithAnOlderFile, F1063FoundsNoMatchThatANewerRelayCannotLookUp) {
  Stage stage(prop_region({.tick_rate = 20}));
  stage.run_for(2s);
  give_an_older_file(stage);
  stage.run_for(2s);
  const MatchId match = std::get<reply::Created>(stage.ask(1, stage.lobby(1))).match;
  const Reply reply = stage.ask(4, request::LookUp{match});
  EXPECT_TRUE(std::holds_alternative<reply::Live>(reply));
}

/// Three sites that began with one relay each, and now have three.
struct GrownMesh : Stage {
  GrownMesh() : Stage(grown_layout()) {
    run_for(2s);
    std::erase_if(first_file->relays, [](const Relay& relay) { return node_of(relay.id) % 3 != 0; });
  }

  static Layout grown_layout() {
    Layout grown = prop_region({.tick_rate = 20}, 3);
    for (Layout::Site& site : grown.sites) site.relays = 3;
    return grown;
  }

  std::shared_ptr<Mesh> first_file = std::make_shared<Mesh>(*mesh);
};

constexpr Node kNewer = 8;

TEST(ARelayWithAnOlderFile, F1063LeadsMatchesWhoseHomesAreAllNewToIt) {
  GrownMesh stage;
  stage.machines[0]->reload(stage.first_file);
  stage.run_for(2s);
  request::Create lobby = stage.lobby(1);
  lobby.pin = "a";
  std::vector<MatchId> matches(8);
  for (MatchId& match : matches) match = stage.create(lobby).match;

  stage.run_for(25s);
  EXPECT_THAT(stage.endings(kNewer), testing::IsEmpty());
  for (const MatchId& match : matches) {
    EXPECT_EQ(stage.seat(match, 0), 0);
    EXPECT_TRUE(std::holds_alternative<reply::Live>(stage.ask(kNewer, request::LookUp{match})));
    EXPECT_TRUE(
        std::holds_alternative<reply::Applied>(stage.ask(kNewer, request::Order{match, {.key = {1}}})));
    EXPECT_TRUE(std::holds_alternative<reply::Ending>(stage.ask(kNewer, request::End{match})));
  }
  stage.run_for(25s);
  for (const MatchId& match : matches)
    EXPECT_TRUE(std::holds_alternative<reply::Saved>(stage.ask(kNewer, request::ReadResult{match})));
  const std::vector<MatchEnding> endings = stage.endings(kNewer);
  EXPECT_GE(endings.size(), matches.size());
  EXPECT_TRUE(std::ranges::none_of(endings, &MatchEnding::presumed_lost));
}

TEST(RelaysWithAnOlderFile, F1063HideTheirMatchesIfTheyListNoRelayThatHasTheNewer) {
  GrownMesh stage;
  for (const int relay : {0, 3, 6}) stage.machines[relay]->reload(stage.first_file);
  stage.run_for(10s);
  const Reply reply = stage.ask(kNewer, request::LookUp{stage.create(stage.lobby(1)).match});
  EXPECT_FALSE(std::holds_alternative<reply::NoSuchMatch>(reply));
  KNOWN_BUG("F1063") EXPECT_TRUE(std::holds_alternative<reply::Live>(reply));
}

}  // namespace
}  // namespace tw::sim
