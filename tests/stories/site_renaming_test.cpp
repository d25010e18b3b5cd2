// A match that is limited to sites, one of which is renamed a relay at a time.
#include "control/joining/messages.h"
#include "tests/base/known_bug.h"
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

TEST(ARemovedSite, F856IsNotTakenForOneThatWasSplitFromItEarlier) {
  Stage stage(with_two_relays_at_c());
  Mesh file = *stage.mesh;
  file.sites.push_back({"z"});
  file.relays[kFirst].site = 3;
  restart_with(stage, kFirst, file);
  const MatchId match = open_limited(stage);
  fault::drain(stage, kSecond, kForGood);
  stage.run_for(5s);
  file.relays.pop_back();
  file.sites.erase(file.sites.begin() + 2);
  file.relays[kFirst].site = 2;
  for (Node relay = 0; relay < kSecond; ++relay)
    stage.machines[relay]->reload(std::make_shared<const Mesh>(file));
  stage.run_for(5s);
  EXPECT_THAT(stage.roll(match).newest().seats, testing::Not(testing::Contains(file.relays[kFirst].id)));
}

TEST(ARenamedSite, F858IsFollowedBySeatsThatHadReloadedBeforeTheyWereSeated) {
  Stage stage(prop_region({}, 3));
  Mesh file = *stage.mesh;
  file.sites[0].name = "z";
  for (const int relay : {1, 2}) stage.machines[relay]->reload(std::make_shared<const Mesh>(file));
  stage.run_for(1s);
  const MatchId match = open_limited(stage);
  Machine& renamed = *stage.machines[0];
  renamed.drain();
  ASSERT_TRUE(stage.run_until([&] { return !renamed.is_running(); }, 70s));
  renamed.reload(std::make_shared<const Mesh>(file));
  renamed.start();
  stage.run_for(5s);
  EXPECT_TRUE(stage.roll(match).newest().whole);
}

TEST(ARenamedSite, F859SeatsUnlimitedMatchesOfRelaysThatHaveYetToReload) {
  Stage stage(prop_region({}, 3));
  const MatchId match = stage.open(stage.lobby(1));
  Mesh file = *stage.mesh;
  for (Site& site : file.sites) site.name += "2";
  fault::crash(stage, 2, 1s);
  stage.machines[2]->reload(std::make_shared<const Mesh>(file));
  stage.run_for(6s);
  EXPECT_TRUE(stage.roll(match).newest().whole);
}

TEST(ARenamedSite, F920SeatsTheirLimitedMatchesToo) {
  Stage stage(prop_region({}, 3));
  const MatchId match = open_limited(stage);
  Mesh file = *stage.mesh;
  for (Site& site : file.sites) site.name += "2";
  fault::crash(stage, 2, 1s);
  stage.machines[2]->reload(std::make_shared<const Mesh>(file));
  stage.run_for(6s);
  EXPECT_TRUE(stage.roll(match).newest().whole);
}

TEST(ARenamedSite, F920KeepsItsSeatInALimitedMatchThatARestartedRelayLeads) {
  Stage stage(prop_region({}, 3));
  const MatchId match = open_limited(stage);
  Mesh file = *stage.mesh;
  for (Site& site : file.sites) site.name += "2";
  for (const int relay : {2, 1, 0}) {
    Machine& machine = *stage.machines[relay];
    machine.drain();
    ASSERT_TRUE(stage.run_until([&] { return !machine.is_running(); }, 70s));
    machine.reload(std::make_shared<const Mesh>(file));
    machine.start();
    stage.run_for(5s);
  }
  ASSERT_LT(stage.longest_wait_ms(20s), 1000);
  const std::size_t seats = stage.roll(match).newest().seats.size();
  const bool whole = stage.roll(match).newest().whole;
  EXPECT_TRUE(whole && seats == 3) << seats;
}

TEST(ARenamedSite, F920HoldsUpNoDrainThoughItsOldNameIsAnothersNow) {
  Stage stage(prop_region({}, 3));
  const MatchId match = stage.open(stage.lobby(1));
  ASSERT_EQ(stage.seat(match, 0), 0);
  Mesh file = *stage.mesh;
  file.sites[0].name = std::exchange(file.sites[2].name, "z");
  fault::drain(stage, 2, 6s);
  stage.run_for(5s);
  ASSERT_FALSE(stage.machines[2]->is_running());
  for (const int relay : {1, 2}) stage.machines[relay]->reload(std::make_shared<const Mesh>(file));
  stage.run_for(5s);
  stage.machines[0]->drain();
  stage.run_for(8s);
  EXPECT_THAT(stage.roll(match).newest().seats, testing::Not(testing::Contains(file.relays[0].id)));
}

TEST(ARenamedSite, F1121KeepsItsSeatUnderANameThatAnExcludedOneGivesUp) {
  Stage stage(prop_region({}, 4));
  const MatchId match = open_limited(stage);
  Mesh file = *stage.mesh;
  file.sites[2].name = std::exchange(file.sites[3].name, "g");
  for (const Node relay : {kFirst, kSecond}) restart_with(stage, relay, file);
  EXPECT_THAT(stage.roll(match).newest().seats,
              testing::UnorderedElementsAre(file.relays[0].id, file.relays[1].id, file.relays[2].id));
}

/// Site "c" takes the name of "d", which gets the parameter.
class ANameThatChangesHands : public testing::TestWithParam<const char*> {
 protected:
  static Mesh edit(Mesh file) {
    file.sites[2].name = std::exchange(file.sites[3].name, GetParam());
    return file;
  }

  static void expect_seats_at_the_first_three(Stage& stage, const MatchId& match) {
    const std::vector<Relay>& relays = stage.mesh->relays;
    EXPECT_THAT(stage.roll(match).newest().seats,
                testing::UnorderedElementsAre(relays[0].id, relays[1].id, relays[2].id));
  }
};

TEST_P(ANameThatChangesHands, F1244DoesNotTakeItsJoinedRelaysAlong) {
  Layout layout = prop_region({}, 4);
  layout.sites[3].joined = 1;
  Stage stage(layout);
  Machine& joined = *stage.machines[4];
  joined.start();
  stage.run_for(1s);
  const MatchId match = open_limited(stage);
  const auto file = std::make_shared<const Mesh>(edit(joining::listed_part_of(*stage.mesh)));
  for (const Node relay : {kSecond, kFirst}) {
    Machine& machine = *stage.machines[relay];
    machine.drain();
    ASSERT_TRUE(stage.run_until([&] { return !machine.is_running(); }, 30s));
    machine.reload(file);
  }
  stage.machines[kSecond]->start();
  for (const int relay : {0, 1}) stage.machines[relay]->reload(file);
  const auto is_seated = [&] { return std::ranges::any_of(stage.roll(match).newest().seats, is_joined); };
  EXPECT_FALSE(stage.run_until(is_seated, 5s));
  stage.machines[kFirst]->start();
  stage.run_for(5s);
  expect_seats_at_the_first_three(stage, match);
  EXPECT_FALSE(joined.is_running());
}

TEST_P(ANameThatChangesHands, F1245MeansWhatItDidToTheRelayThatWasAsked) {
  Stage stage(prop_region({}, 4));
  const auto file = std::make_shared<const Mesh>(edit(*stage.mesh));
  for (const Node relay : {kFirst, kSecond}) {
    fault::crash(stage, relay, 1s);
    stage.machines[relay]->reload(file);
    stage.run_for(3s);
  }
  request::Create lobby = stage.lobby(1);
  lobby.sites = {"a", "b", "d"};
  lobby.pin = "a";
  const MatchId match = std::get<reply::Created>(stage.ask(kFirst, lobby)).match;
  for (const int relay : {0, 1}) stage.machines[relay]->reload(file);
  stage.run_for(5s);
  expect_seats_at_the_first_three(stage, match);
}

INSTANTIATE_TEST_SUITE_P(InAChainOrAnExchange, ANameThatChangesHands, testing::Values("g", "c"),
                         [](const auto& each) { return std::string(each.param); });

TEST(ARenamedSite, F1245IsFollowedByAFounderThatNeverKnewItsOldName) {
  Stage stage(prop_region({}, 3));
  const auto file = std::make_shared<Mesh>(*stage.mesh);
  file->sites[2].name = "z";
  for (const Node relay : {kFirst, Node{0}}) {
    fault::crash(stage, relay, 1s);
    stage.machines[relay]->reload(file);
    stage.run_for(3s);
  }
  request::Create lobby = stage.lobby(1);
  lobby.sites = {"a", "b", "c"};
  lobby.pin = "a";
  const MatchId match = std::get<reply::Created>(stage.ask(1, lobby)).match;
  stage.machines[1]->reload(file);
  stage.run_for(5s);
  EXPECT_EQ(stage.roll(match).newest().seats.size(), 3);
}

TEST(ARenamedSite, F1247KeepsTheNameOfARemovedSiteAtAFounderWithTheOldFile) {
  Stage stage(prop_region({}, 4));
  const auto file = std::make_shared<Mesh>(*stage.mesh);
  file->relays[kSecond].site = 2;
  file->relays.erase(file->relays.begin() + kFirst);
  file->sites.pop_back();
  fault::crash(stage, kFirst, 60s);
  fault::crash(stage, kSecond, 1s);
  stage.machines[kSecond]->reload(file);
  stage.run_for(3s);
  request::Create lobby = stage.lobby(1);
  lobby.sites = {"a", "b", "c"};
  lobby.pin = "a";
  const MatchId match = std::get<reply::Created>(stage.ask(kSecond, lobby)).match;
  for (const int relay : {0, 1}) stage.machines[relay]->reload(file);
  stage.run_for(10s);
  const std::size_t seats = stage.roll(match).newest().seats.size();
  KNOWN_BUG("F1247") EXPECT_EQ(seats, 3);
}

TEST(ARenamedSite, F1242ThatTookANameInUseHoldsUpNoDrainUntilTheOthersReload) {
  Stage stage(prop_region({}, 3));
  const MatchId match = open_limited(stage);
  Mesh file = *stage.mesh;
  std::swap(file.sites[1].name, file.sites[2].name);
  const auto drain = [&](Machine& machine) {
    machine.drain();
    return stage.run_until([&] { return !machine.is_running(); }, 15s);
  };
  ASSERT_TRUE(drain(*stage.machines[2]));
  stage.machines[2]->reload(std::make_shared<const Mesh>(file));
  stage.machines[2]->start();
  stage.run_for(2s);
  const bool has_drained = drain(*stage.machines[1]);
  KNOWN_BUG("F1242") EXPECT_TRUE(has_drained);
  stage.machines[0]->reload(std::make_shared<const Mesh>(file));
  EXPECT_TRUE(stage.run_until([&] { return !stage.machines[1]->is_running(); }, 15s));
  EXPECT_THAT(stage.roll(match).newest().seats, testing::Contains(file.relays[2].id));
}

TEST(ASiteLeftWithAnEntryRelay, F851DoesNotShrinkAMatchThatIsLimitedToIt) {
  Layout layout = with_two_relays_at_c();
  layout.sites[1].relays = 2;
  layout.sites[1].entries = 1;
  layout.sites.push_back({{14, 8}});
  Stage stage(layout);
  const MatchId match = open_limited(stage);
  fault::drain(stage, 1, kForGood);
  stage.run_for(3s);
  const auto file = std::make_shared<Mesh>(*stage.mesh);
  file->relays.erase(file->relays.begin() + 1);
  file->sites[1].holds_seats = false;
  for (const auto& machine : stage.machines) {
    if (machine->node() != 1) machine->reload(file);
  }
  stage.run_for(3s);
  EXPECT_EQ(stage.roll(match).newest().seats.size(), 3);
  EXPECT_FALSE(stage.roll(match).newest().whole);
  fault::crash(stage, stage.seat(match, 1), kForGood);
  EXPECT_LT(stage.longest_wait_ms(3s), 1000);
}

}  // namespace
}  // namespace tw::sim
