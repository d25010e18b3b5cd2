// What a relay that knows no former mesh file, or only some, makes of a match's sites.
#include "mesh/renaming.h"

#include <gmock/gmock.h>

#include "tests/base/known_bug.h"

namespace tw {
namespace {

using testing::ElementsAre;

/// Site "a" has the first two relays. The match is limited to "a" and "b".
class RenamingByPrints : public testing::Test {
 protected:
  RenamingByPrints() {
    mesh.sites = {{"a"}, {"b"}, {"c"}};
    for (const int site : {0, 0, 1, 2}) {
      const auto number = static_cast<std::uint8_t>(mesh.relays.size() + 1);
      mesh.relays.push_back({.id = RelayId{number},
                             .site = static_cast<SiteIndex>(site),
                             .address = Address::from_v4({192, 0, 2, number}, 7000)});
    }
    follow();
  }

  const std::vector<std::string>& follow() {
    follow_prints(spec, prints, {}, mesh);
    return spec.allowed_sites;
  }

  Mesh mesh;
  MatchSpec spec{.sites = {{"a"}}, .pinned_site = "a", .allowed_sites = {"a", "b"}};
  std::vector<SitePrints> prints;
};

TEST_F(RenamingByPrints, FollowsEverySiteAtOnceWithThePinAndTheLags) {
  for (Site& site : mesh.sites) site.name += "2";
  EXPECT_THAT(follow(), ElementsAre("a2", "b2"));
  EXPECT_EQ(spec.pinned_site, "a2");
  EXPECT_EQ(spec.sites[0].site, "a2");
}

TEST_F(RenamingByPrints, FollowsASiteThatIsRenamedARelayAtATime) {
  mesh.sites.push_back({"z"});
  mesh.relays[0].site = 3;
  EXPECT_THAT(follow(), ElementsAre("a", "b"));
  mesh.relays[1].site = 3;
  mesh.sites[0].in_file = false;
  EXPECT_THAT(follow(), ElementsAre("z", "b"));
}

TEST_F(RenamingByPrints, F1081TakesNoOtherSiteForTheOneWhoseRelaysItNowHas) {
  mesh.relays.pop_back();
  mesh.sites = {{"a"}, {"c"}};
  EXPECT_THAT(follow(), ElementsAre("a", "b"));
}

TEST_F(RenamingByPrints, F1081KeepsTheVerdictOfASeatThatKnewTheFormerMesh) {
  mesh.sites[2].name = "d";
  const std::array former{std::make_shared<const Mesh>(mesh)};
  mesh.relays.pop_back();
  mesh.sites = {{"a"}, {"d"}};
  follow_prints(spec, prints, former, mesh);
  EXPECT_THAT(follow(), ElementsAre("a", "b"));
}

TEST_F(RenamingByPrints, F1081KnowsASiteThatWasAddedAfterTheAllowedOneHadChanged) {
  mesh.relays.erase(mesh.relays.begin());
  follow();
  mesh.sites.push_back({"d"});
  mesh.relays.push_back({.id = RelayId{9}, .site = 3});
  follow();
  mesh.relays.pop_back();
  mesh.sites[0].in_file = false;
  mesh.relays[0].site = 3;
  EXPECT_THAT(follow(), ElementsAre("a", "b"));
}

TEST_F(RenamingByPrints, F1121FollowsASiteToTheNameThatAnExcludedOneHasGivenUp) {
  mesh.sites[2].name = "d";
  follow();
  mesh.sites[1].name = "c";
  EXPECT_THAT(follow(), ElementsAre("a", "c"));
}

TEST_F(RenamingByPrints, F1121LikewiseIfThatOneHadReplacedItsRelay) {
  mesh.relays.back().id = RelayId{9};
  follow();
  mesh.sites[2].name = "d";
  follow();
  mesh.sites[1].name = "c";
  EXPECT_THAT(follow(), ElementsAre("a", "c"));
}

TEST_F(RenamingByPrints, F1121LikewiseToANameThatAnAllowedSiteHadInPassing) {
  mesh.sites.push_back({"z"});
  mesh.relays[0].site = 3;
  follow();
  mesh.relays[1].site = 3;
  mesh.sites[0].in_file = false;
  follow();
  mesh.sites[3].name = "y";
  follow();
  mesh.sites[1].name = "z";
  EXPECT_THAT(follow(), ElementsAre("y", "z"));
}

// The seat is told the new name by one that has reloaded before it.
TEST_F(RenamingByPrints, F1121LikewiseIfItsFileWasOneEditBehindTheMatch) {
  mesh.sites.push_back({"z"});
  mesh.relays[0].site = 3;
  spec.allowed_sites[0] = "z";
  follow();
  mesh.relays[1].site = 3;
  mesh.sites[0] = {"unused", false, false};
  follow();
  mesh.sites[1].name = "a";
  EXPECT_THAT(follow(), ElementsAre("z", "a"));
}

TEST_F(RenamingByPrints, F1121LikewiseInTheEditInWhichThatOneGivesItUp) {
  mesh.sites = {{"a"}, {"c"}, {"g"}};
  EXPECT_THAT(follow(), ElementsAre("a", "c"));
}

TEST_F(RenamingByPrints, StaysAwayFromASiteThatTookAnAllowedOneInAndThenLostItsOwnRelay) {
  mesh.relays[2].site = 2;
  mesh.sites[1].in_file = false;
  follow();
  mesh.sites.push_back({"g"});
  mesh.relays[3].site = 3;
  EXPECT_THAT(follow(), ElementsAre("a", "b"));
}

TEST_F(RenamingByPrints, F1240StaysAwayFromAnExcludedSiteThatIsLeftWithJustTheFirstRelays) {
  mesh.relays.push_back({.id = RelayId{9}, .site = 1});
  follow();
  mesh.relays[2].site = 2;
  follow();
  mesh.relays.erase(mesh.relays.begin() + 3);
  follow();
  mesh.sites[2].name = "g";
  ASSERT_THAT(follow(), ElementsAre("a", "b"));
  mesh.relays.pop_back();
  mesh.sites[1].in_file = false;
  KNOWN_BUG("F1240") EXPECT_THAT(follow(), ElementsAre("a", "b"));
}

TEST_F(RenamingByPrints, F1122FollowsASiteWhoseNameAnExcludedOneTakesAtOnce) {
  mesh.sites[1].name = "g";
  mesh.sites[2].name = "b";
  EXPECT_THAT(follow(), ElementsAre("a", "g"));
}

TEST_F(RenamingByPrints, F1123FollowsASiteThatExchangesNamesWithAnExcludedOneAndBack) {
  std::swap(mesh.sites[0].name, mesh.sites[2].name);
  EXPECT_THAT(follow(), ElementsAre("c", "b"));
  EXPECT_THAT(follow(), ElementsAre("c", "b"));
  EXPECT_EQ(spec.pinned_site, "c");
  std::swap(mesh.sites[0].name, mesh.sites[2].name);
  EXPECT_THAT(follow(), ElementsAre("a", "b"));
}

TEST_F(RenamingByPrints, F1123FollowsASiteWhoseNameANewOneTakesAtOnce) {
  mesh.sites[1].name = "g";
  mesh.sites.push_back({"b"});
  mesh.relays.push_back({.id = RelayId{9}, .site = 3});
  EXPECT_THAT(follow(), ElementsAre("a", "g"));
}

TEST_F(RenamingByPrints, F1123FollowsAChainOfNamesWithThePinAndTheLags) {
  spec.sites.push_back({"b"});
  mesh.sites = {{"b"}, {"g"}, {"a"}};
  EXPECT_THAT(follow(), ElementsAre("b", "g"));
  EXPECT_EQ(spec.pinned_site, "b");
  EXPECT_EQ(spec.sites[0].site, "b");
  EXPECT_EQ(spec.sites[1].site, "g");
}

TEST_F(RenamingByPrints, F1123FollowsASiteWhoseNameIsTakenAsItsLastRelayIsRenamed) {
  mesh.sites.push_back({"z"});
  mesh.relays[0].site = 3;
  follow();
  mesh.relays[1].site = 3;
  mesh.relays[3].site = 0;
  mesh.sites[2].in_file = false;
  EXPECT_THAT(follow(), ElementsAre("z", "b"));
}

TEST_F(RenamingByPrints, F1123LikewiseAsItsLastTwoAre) {
  mesh.relays.push_back({.id = RelayId{9}, .site = 0});
  prints.clear();
  follow();
  mesh.sites.push_back({"z"});
  mesh.relays[0].site = 3;
  follow();
  mesh.relays[1].site = mesh.relays[4].site = 3;
  mesh.relays[3].site = 0;
  mesh.sites[2].in_file = false;
  KNOWN_BUG("F1123") EXPECT_THAT(follow(), ElementsAre("z", "b"));
}

TEST_F(RenamingByPrints, StaysWithASiteWhoseRelayReplacesThatOfAnExcludedOne) {
  mesh.relays[2].site = 2;
  mesh.relays[3] = {.id = RelayId{9}, .site = 1};
  EXPECT_THAT(follow(), ElementsAre("a", "b"));
}

TEST_F(RenamingByPrints, StaysWithASiteInAFileFromBeforeItGainedAnExcludedRelay) {
  const Mesh old = mesh;
  mesh.relays[3].site = 1;
  follow();
  mesh.relays.erase(mesh.relays.begin() + 2);
  follow();
  mesh = old;
  EXPECT_THAT(follow(), ElementsAre("a", "b"));
}

TEST_F(RenamingByPrints, NeverGivesTwoAllowedSitesOneName) {
  mesh.relays.erase(mesh.relays.begin() + 2);
  mesh.sites = {{"b"}, {"unused", false, false}, {"c"}};
  EXPECT_THAT(follow(), ElementsAre("a", "b"));
}

TEST_F(RenamingByPrints, StaysWithASiteThatGainsAnExcludedRelayAndThenLosesItsOwn) {
  mesh.relays[3].site = 1;
  follow();
  mesh.sites[2].name = "g";
  mesh.relays[2].site = 2;
  EXPECT_THAT(follow(), ElementsAre("a", "b"));
}

TEST_F(RenamingByPrints, ForgetsNoExcludedSiteForAFileThatMayBeFromBeforeIt) {
  mesh.relays.pop_back();
  mesh.sites.pop_back();
  follow();
  mesh.sites[1].name = "c";
  EXPECT_THAT(follow(), ElementsAre("a", "b"));
}

class RenamingByReload : public RenamingByPrints {
 protected:
  const std::vector<std::string>& reload(const auto& edit) {
    former.push_back(std::make_shared<const Mesh>(mesh));
    edit();
    return follow_with_former();
  }

  const std::vector<std::string>& follow_with_former() {
    follow_renaming(spec, former, mesh, prints);
    follow_prints(spec, prints, former, mesh);
    return spec.allowed_sites;
  }

  std::vector<std::shared_ptr<const Mesh>> former;
};

TEST_F(RenamingByReload, F1121FollowsASiteToANameThatIsGivenUpInTheSameEdit) {
  EXPECT_THAT(reload([&] { mesh.sites = {{"a"}, {"c"}, {"g"}}; }), ElementsAre("a", "c"));
  EXPECT_THAT(reload([&] { mesh.sites = {{"c"}, {"h"}, {"g"}}; }), ElementsAre("c", "h"));
  EXPECT_EQ(spec.pinned_site, "c");
}

TEST_F(RenamingByReload, F1121FollowsARenamingInPartsAtARelayThatStartedAfterTheFirst) {
  mesh.sites.push_back({"z"});
  mesh.relays[0].site = 3;
  follow();
  const auto rename_the_rest = [&] {
    mesh.relays[1].site = 3;
    mesh.sites[0].in_file = false;
  };
  EXPECT_THAT(reload(rename_the_rest), ElementsAre("z", "b"));
}

TEST_F(RenamingByReload, F1241TakesNoNewSiteOfANewerFileForOneThatHadItsName) {
  reload([&] { mesh.sites[2].name = "g"; });
  Mesh newer = mesh;
  newer.sites.push_back({"c"});
  newer.relays.push_back({.id = RelayId{9}, .site = 3});
  spec.allowed_sites = {"a", "c"};
  prints.clear();
  follow_prints(spec, prints, {}, newer);
  EXPECT_THAT(follow_with_former(), ElementsAre("a", "c"));
  EXPECT_THAT(follow_with_former(), ElementsAre("a", "c"));
}

/// Site "d" was added after a mesh that is still remembered. Then the relay of "b" took the place of its own.
class AnAddedSite : public RenamingByPrints {
 protected:
  AnAddedSite() {
    remember();
    mesh.sites.push_back({"d"});
    mesh.relays.push_back({.id = RelayId{9}, .site = 3});
  }

  void remember() { former.push_back(std::make_shared<const Mesh>(mesh)); }
  void expect_no_renaming() {
    mesh.relays.pop_back();
    mesh.sites[1].in_file = false;
    mesh.relays[2].site = 3;
    spec.pinned_site = "b";
    follow_renaming(spec, former, mesh, prints);
    EXPECT_THAT(spec.allowed_sites, ElementsAre("a", "b"));
    EXPECT_EQ(spec.pinned_site, "b");
  }

  std::vector<std::shared_ptr<const Mesh>> former;
};

TEST_F(AnAddedSite, F1120IsKnownByALaterFormerMesh) {
  remember();
  expect_no_renaming();
}

TEST_F(AnAddedSite, F1120IsKnownByThePrintsOfASeatThatSawIt) {
  follow();
  expect_no_renaming();
}

TEST_F(RenamingByPrints, FollowsNothingThatMayBeAMove) {
  mesh.sites[0].name = "z";
  const Mesh renamed = mesh;
  mesh.relays[0].address = Address::from_v4({192, 0, 2, 99}, 7000);
  EXPECT_THAT(follow(), ElementsAre("a", "b"));
  mesh = renamed;
  mesh.relays[0].by_name = true;
  EXPECT_THAT(follow(), ElementsAre("a", "b"));
  mesh = renamed;
  mesh.relays[3].site = 0;
  EXPECT_THAT(follow(), ElementsAre("a", "b"));
}

}  // namespace
}  // namespace tw
