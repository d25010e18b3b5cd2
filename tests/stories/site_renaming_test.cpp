// Matches that are limited to sites, while those are renamed and their relays move.
#include "control/joining/messages.h"
#include "tests/stories/stage.h"

namespace tw::sim {
namespace {

using testing::Contains;
using testing::Not;
using testing::UnorderedElementsAre;

constexpr Node kFirst = 2;
constexpr Node kSecond = 3;

Layout with_two_relays_at_c() {
  Layout layout = prop_region({}, 3);
  layout.sites[2].relays = 2;
  return layout;
}

/// The API has turned the names into ids by now.
request::Create limited(Stage& stage) {
  request::Create lobby = stage.lobby(1);
  lobby.sites = {"a", "b", "c"};
  return lobby;
}

MatchId open_limited(Stage& stage) {
  return stage.open(limited(stage));
}

/// The stage's file, with a letter for each site's name.
std::shared_ptr<Mesh> named(const Stage& stage, std::string_view letters) {
  auto file = std::make_shared<Mesh>(joining::listed_part_of(*stage.mesh));
  for (std::size_t site = 0; site < letters.size(); ++site)
    file->sites[site].own_label = letters.substr(site, 1);
  return file;
}

bool drains(Stage& stage, Node relay) {
  Machine& machine = *stage.machines[relay];
  machine.drain();
  return stage.run_until([&] { return !machine.is_running(); }, 15s);
}

void restart_with(Stage& stage, Node relay, const Mesh& file) {
  EXPECT_TRUE(drains(stage, relay));
  for (const auto& each : stage.machines) each->reload(std::make_shared<const Mesh>(file));
  stage.machines[relay]->start();
  stage.run_for(5s);
}

void expect_seats_at_the_first_three(Stage& stage, const MatchId& match) {
  const std::vector<Relay>& relays = stage.mesh->relays;
  EXPECT_THAT(stage.roll(match).newest().seats,
              UnorderedElementsAre(relays[0].id, relays[1].id, relays[2].id));
  EXPECT_TRUE(stage.roll(match).newest().whole);
}

TEST(ARenamedSite, NeedsNoRestartAndKeepsItsSeatsAndItsJoinedRelays) {
  Layout layout = prop_region({}, 4);
  layout.sites[3].joined = 1;
  Stage stage(layout);
  Machine& joined = *stage.machines[4];
  joined.start();
  stage.run_for(1s);
  const MatchId match = open_limited(stage);
  for (const char* const letters : {"abdg", "abdc", "wxyz", "dcba"}) {
    for (const int relay : {3, 0, 2, 1}) {
      stage.machines[relay]->reload(named(stage, letters));
      EXPECT_LT(stage.longest_wait_ms(1s), 200);
      expect_seats_at_the_first_three(stage, match);
    }
  }
  stage.run_for(5s);
  ASSERT_TRUE(joined.is_running());
  EXPECT_EQ(std::get<reply::Status>(stage.ask(joined.node(), request::Status{})).self.site, "a");
}

TEST(ARenamedSite, F1247KeepsItsSeatUnderTheNameOfARemovedOneThoughTheFounderHasTheOldFile) {
  Stage stage(prop_region({}, 4));
  const auto file = named(stage, "abdc");
  file->relays.erase(file->relays.begin() + kFirst);
  file->sites.erase(file->sites.begin() + 2);
  file->relays.back().site = 2;
  fault::crash(stage, kFirst, 60s);
  fault::crash(stage, kSecond, 1s);
  stage.machines[kSecond]->reload(file);
  stage.run_for(3s);
  request::Create lobby = stage.lobby(1);
  lobby.sites = {"a", "b", file->site_labelled("c")->name};
  lobby.pin = "a";
  const MatchId match = std::get<reply::Created>(stage.ask(kSecond, lobby)).match;
  for (const int relay : {0, 1}) stage.machines[relay]->reload(file);
  stage.run_for(10s);
  EXPECT_EQ(stage.roll(match).newest().seats.size(), 3);
}

TEST(ARenamedSite, F1242ThatTookANameInUseHoldsUpNoDrain) {
  Stage stage(prop_region({}, 3));
  const MatchId match = open_limited(stage);
  for (const Node relay : {kFirst, Node{1}, Node{0}}) {
    ASSERT_TRUE(drains(stage, relay));
    stage.machines[relay]->reload(named(stage, "bca"));
    stage.machines[relay]->start();
    stage.run_for(2s);
  }
  stage.run_for(3s);
  expect_seats_at_the_first_three(stage, match);
}

/// Each relay gets a file of its own, so that they hardly ever agree on a name.
TEST(RandomRenamings, F1121F1123CostAMatchNoSiteAndGainItNone) {
  for (std::uint64_t seed = 0; seed < 4; ++seed) {
    SCOPED_TRACE(seed);
    lab::Dice dice(seed);
    Stage stage(prop_region({}, 5));
    const MatchId match = open_limited(stage);
    const auto is_trespassing = [&] {
      return std::ranges::max(stage.roll(match).newest().seats) > stage.mesh->relays[2].id;
    };
    std::string letters = "abcdefg";
    for (int edit = 0; edit < 8; ++edit) {
      for (char& letter : letters) std::swap(letter, letters[dice.below(letters.size())]);
      const auto relay = static_cast<Node>(dice.below(5));
      if (dice.chance(0.5)) fault::crash(stage, relay, 1s);
      stage.machines[relay]->reload(named(stage, letters.substr(0, 5)));
      ASSERT_FALSE(stage.run_until(is_trespassing, 6s));
      expect_seats_at_the_first_three(stage, match);
    }
  }
}

TEST(ARemovedSite, F856F1240IsNotTakenForOneThatHasItsFirstRelay) {
  Stage stage(with_two_relays_at_c());
  const MatchId match = open_limited(stage);
  Mesh file = *stage.mesh;
  file.sites.push_back({"z"});
  file.relays[kFirst].site = 3;
  restart_with(stage, kFirst, file);
  fault::drain(stage, kSecond, kForGood);
  stage.run_for(5s);
  file.relays.pop_back();
  file.sites.erase(file.sites.begin() + 2);
  file.relays[kFirst].site = 2;
  for (Node relay = 0; relay < kSecond; ++relay)
    stage.machines[relay]->reload(std::make_shared<const Mesh>(file));
  stage.run_for(5s);
  EXPECT_THAT(stage.roll(match).newest().seats, Not(Contains(file.relays[kFirst].id)));
}

TEST(AMovedRelay, TakesNoSeatFromAnAuthorityThatHasItAtItsOldSite) {
  Stage stage(prop_region({}, 3));
  const MatchId match = open_limited(stage);
  const auto file = std::make_shared<Mesh>(*stage.mesh);
  file->sites[2] = {.name = "z", .own_label = "c"};
  const RelayId moved = file->relays[2].id;
  ASSERT_TRUE(drains(stage, 2));
  stage.machines[2]->reload(file);
  stage.machines[2]->start();
  EXPECT_FALSE(
      stage.run_until([&] { return std::ranges::count(stage.roll(match).newest().seats, moved) != 0; }, 10s));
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
