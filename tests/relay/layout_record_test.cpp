#include "relay/layout_record.h"

#include <gmock/gmock.h>

#include <fstream>

#include "control/custody/custody.h"
#include "relay/site_ids.h"
#include "tests/base/known_bug.h"
#include "tests/base/scratch.h"

namespace tw {
namespace {

constexpr RelayId kSelf{8};

/// Sites `first` to 8, with a relay each.
Mesh sites_from(int first) {
  Mesh mesh;
  for (int number = first; number <= 8; ++number) {
    const std::string name = "site-" + std::to_string(number);
    mesh.relays.push_back({.id = static_cast<RelayId>(number),
                           .name = name,
                           .site = static_cast<SiteIndex>(mesh.sites.size())});
    mesh.sites.push_back({name});
  }
  return mesh;
}

class LayoutFile : public testing::Test {
 protected:
  void holds(std::string_view text) const { std::ofstream(scratch_.path / "layout") << text; }

  /// A run in which no other relay answers.
  [[nodiscard]] std::optional<std::string> start_with(const Mesh& mesh) const {
    const Lineage lineage = record_.read(mesh);
    std::optional<std::string> objection = objection_to(mesh, lineage, kSelf);
    if (!objection) {
      EXPECT_TRUE(record_.write(control::Custody(kSelf, lineage, mesh, 1).review().value()));
    }
    return objection;
  }

  const ScratchFolder scratch_;
  const LayoutRecord record_{scratch_.path};
};

TEST_F(LayoutFile, KeepsTheVersionThatTheRelayHasWritten) {
  const Mesh mesh = sites_from(6);
  EXPECT_EQ(record_.read(mesh).format, kOurFormats.oldest);
  ASSERT_TRUE(record_.write({.current = Roster::of(mesh), .format = 2}));
  EXPECT_EQ(record_.read(mesh).format, 2);
}

TEST_F(LayoutFile, IsFoundInTheOldFolderOfARelayThatWasRenamedWithItsSite) {
  Mesh mesh = sites_from(6);
  const std::filesystem::path old_folder = scratch_.path / "site-8";
  std::filesystem::create_directory(old_folder);
  ASSERT_TRUE(LayoutRecord(old_folder).write({Roster::of(mesh)}));
  mesh.relays.back().name = mesh.sites.back().name = "renamed";
  EXPECT_EQ(LayoutRecord(scratch_.path / "renamed").folder_before_renaming(mesh, kSelf), old_folder);
}

TEST_F(LayoutFile, IsFoundInTheOldFolderThoughAnotherRelayHasTakenItsName) {
  const std::filesystem::path old_folder = scratch_.path / "site-8";
  std::filesystem::create_directory(old_folder);
  ASSERT_TRUE(LayoutRecord(old_folder).write({Roster::of(sites_from(6))}));
  const auto found_with = [&](const Mesh& mesh) {
    return LayoutRecord(scratch_.path / mesh.find(kSelf)->name).folder_before_renaming(mesh, kSelf);
  };
  Mesh swapped = sites_from(6);
  std::swap(swapped.relays.front().name, swapped.relays.back().name);
  EXPECT_EQ(found_with(swapped), old_folder);
  Mesh grown = sites_from(5);
  grown.relays.front().name = std::exchange(grown.relays.back().name, "renamed");
  EXPECT_EQ(found_with(grown), old_folder);

  // Once the folder is that relay's, it is no concern of ours.
  ASSERT_TRUE(LayoutRecord(old_folder).write({Roster::of(grown)}));
  EXPECT_EQ(found_with(grown), std::nullopt);
}

TEST_F(LayoutFile, ThatWasDeletedIsNotWrittenAgainForTheExpiryAlone) {
  const std::filesystem::path file = scratch_.path / "layout";
  Lineage lineage{Roster::of(sites_from(6))};
  LayoutWriter writer(record_);
  writer.submit(lineage);
  ASSERT_TRUE(eventually([&] { return std::filesystem::exists(scratch_.path / "layout-written"); }));
  std::filesystem::remove(file);
  lineage.expiry = {1'790'000'000, 86'400};
  writer.submit(lineage);
  std::this_thread::sleep_for(300ms);
  EXPECT_TRUE(record_.is_deleted());
  lineage.current = Roster::of(sites_from(8));
  writer.submit(lineage);
  EXPECT_TRUE(eventually([&] { return record_.read(sites_from(8)) == lineage; }));
}

TEST_F(LayoutFile, F705ThatWasDeletedIsWrittenAgainAfterAnyReload) {
  Lineage lineage{Roster::of(sites_from(6))};
  lineage.expiry = {1'790'000'000, 86'400};
  LayoutWriter writer(record_);
  writer.submit(lineage);
  ASSERT_TRUE(eventually([&] { return std::filesystem::exists(scratch_.path / "layout-written"); }));
  std::filesystem::remove(scratch_.path / "layout");
  lineage.expiry = {};
  ++lineage.reloads;
  writer.submit(lineage);
  EXPECT_TRUE(eventually([&] { return !record_.is_deleted(); }));
}

TEST_F(LayoutFile, F1224IsWrittenAgainAndAgainThoughNoFileCanBeMade) {
  ASSERT_TRUE(record_.write({Roster::of(sites_from(6))}));
  std::filesystem::create_directory(scratch_.path / "layout.new");
  for (const int first : {2, 7, 8, 4}) {
    const Lineage lineage{Roster::of(sites_from(first))};
    EXPECT_TRUE(record_.write(lineage));
    EXPECT_EQ(record_.read(sites_from(first)), lineage);
  }
  std::filesystem::remove(scratch_.path / "layout");
  EXPECT_TRUE(record_.write({Roster::of(sites_from(5))}));
  EXPECT_FALSE(record_.is_deleted());
}

TEST_F(LayoutFile, F1224ThatWasWrittenAheadStaysUntilTheReloadIsRefused) {
  Lineage before{Roster::of(sites_from(6))};
  const Lineage after = record_for(sites_from(7), before, kSelf, 0).value();
  const auto recorded = [&] { return record_.read(sites_from(6)); };
  for (const bool taken : {false, true}) {
    {
      LayoutWriter writer(record_);
      writer.submit(before);
      ASSERT_TRUE(writer.write_ahead(after).get());
      EXPECT_EQ(recorded(), after);
      before.joined = !before.joined;
      writer.submit(before);
      writer.resume(taken);
    }
    EXPECT_TRUE(eventually([&] { return recorded() == (taken ? after : before); }));
  }
}

TEST_F(LayoutFile, F762RemembersWhomItDroppedAndWhatItIsGoingBackFrom) {
  ASSERT_TRUE(record_.write({Roster::of(sites_from(5)), {}, Lineage::Past::kKnown, false}));
  for (const int first : {6, 5, 5}) ASSERT_EQ(start_with(sites_from(first)), std::nullopt);
  EXPECT_EQ(record_.read(sites_from(5)).departures, (Departures{{RelayId{5}}, Roster::of(sites_from(6))}));
  ASSERT_EQ(start_with(sites_from(6)), std::nullopt);
  EXPECT_EQ(record_.read(sites_from(6)).departures, (Departures{{RelayId{5}}, std::nullopt}));
}

TEST_F(LayoutFile, RemembersWhichRelaysAreAway) {
  Lineage lineage{Roster::of(sites_from(6))};
  lineage.absences.counts = {{RelayId{2}, 4}, {RelayId{3}, 2}};
  ASSERT_TRUE(record_.write(lineage));
  EXPECT_EQ(record_.read(sites_from(6)), lineage);
}

/// As 0.5.0 wrote it.
TEST_F(LayoutFile, WithNoRetentionAsksForTheLineOnlyIfThatWasLengthened) {
  std::ofstream(scratch_.path / "layout")
      << "layout 2 known whole\nexpired 1790000000\nroster 1\n1 a-1 a\nend\n";
  Mesh mesh = sites_from(6);
  const Expiry expiry = record_.read(mesh).expiry;
  const std::int64_t now_s = 1'790'000'000 + 86'400 - 5;
  mesh.retention_s = 86'400;
  EXPECT_EQ(expiry.objection_to(mesh, now_s), std::nullopt);
  for (const std::uint32_t longer_s : {0, 2 * 86'400}) {
    mesh.retention_s = longer_s;
    EXPECT_THAT(expiry.objection_to(mesh, now_s).value_or(""),
                testing::ContainsRegex("expired_through = 1790000000_[0-9]{6}$"));
  }
  mesh.expired_through_s = 1'790'000'000;
  EXPECT_EQ(expiry.objection_to(mesh, now_s), std::nullopt);
}

TEST_F(LayoutFile, CallsNoDiskWholeWhoseResultsWereCutToNothingOrWiped) {
  const Mesh mesh = sites_from(6);
  const auto is_refilling_with = [&](const std::string& results) {
    EXPECT_TRUE(record_.write({Roster::of(mesh), {}, Lineage::Past::kKnown, false}));
    std::ofstream(scratch_.path / "results.db") << results;
    EXPECT_TRUE(record_.note_lost_results(mesh));
    return record_.read(mesh).refilling;
  };
  EXPECT_TRUE(is_refilling_with(""));
  EXPECT_TRUE(is_refilling_with(std::string(4096, '\0')));
  EXPECT_FALSE(is_refilling_with("SQLite format 3"));
}

TEST_F(LayoutFile, RemembersThatTheRelayIsStrandedUntilItIsDeleted) {
  const Mesh mesh = sites_from(7);
  const Lineage lineage{.current = Roster::of(mesh), .former = {Roster::of(sites_from(6))}, .stranded = true};
  ASSERT_TRUE(record_.write(lineage));
  EXPECT_THAT(control::Custody(kSelf, record_.read(mesh), mesh, 1).stranded_without(),
              testing::ElementsAre("site-6"));
  std::filesystem::remove(scratch_.path / "layout");
  control::Custody custody(kSelf, record_.read(mesh), mesh, 1);
  custody.inherit({.former = lineage.former.front(), .known = true}, mesh);
  EXPECT_THAT(custody.stranded_without(), testing::IsEmpty());
}

TEST_F(LayoutFile, OfRelease040LetsItsEntryRelaysGoAtTheUpgrade) {
  // The first two were entry relays.
  holds("5 site-5 site-5\n6 site-6 site-6\n7 site-7 site-7\n8 site-8 site-8\n");
  EXPECT_THAT(record_.doubt_about_entries(), testing::HasSubstr("entry relays"));
  const std::optional<std::string> objection = start_with(sites_from(7));
  KNOWN_BUG("F140") EXPECT_EQ(objection, std::nullopt);

  // The refusal changes nothing, and the way out that it names works.
  Mesh with_entries = sites_from(5);
  with_entries.relays[0].entry = with_entries.relays[1].entry = true;
  EXPECT_EQ(start_with(with_entries), std::nullopt);
  EXPECT_EQ(start_with(sites_from(7)), std::nullopt);
}

TEST_F(LayoutFile, LetsAnEntryRelayStartThatMissedTwoRemovals) {
  const auto with_an_entry = [](Mesh mesh) {
    mesh.relays.back().entry = true;
    return mesh;
  };
  ASSERT_EQ(start_with(with_an_entry(sites_from(1))), std::nullopt);
  EXPECT_EQ(start_with(with_an_entry(sites_from(3))), std::nullopt);
}

TEST_F(LayoutFile, GivesBackWhatWasWritten) {
  const Lineage lineage{Roster::of(sites_from(5)),
                        {Roster::of(sites_from(1)), Roster::of(sites_from(8))},
                        Lineage::Past::kKnown,
                        false,
                        {{RelayId{5}, ~std::uint64_t{0}}, {RelayId{6}, 1}},
                        {1'790'000'005}};
  EXPECT_EQ(record_.read(sites_from(5)), Lineage{});
  ASSERT_TRUE(record_.write(lineage));
  EXPECT_EQ(record_.read(sites_from(5)), lineage);
}

/// With every kind of line that it wrote. Never change the text.
TEST_F(LayoutFile, OfRelease060IsReadWhole) {
  holds(
      "layout 2 known whole\nexpired 1799441199\nretention 31\njoined\nmet 7 1234\nabsence 7 1\n"
      "roster 2\n7 site-7 site-7\n8 site-8 site-8\nroster 1\n8 site-8 site-8\nend\n");
  Lineage lineage{Roster::of(sites_from(7)), {Roster::of(sites_from(8))}, Lineage::Past::kKnown, false};
  lineage.first_runs[RelayId{7}] = 1234;
  lineage.expiry = {1'799'441'199, 31};
  lineage.joined = true;
  lineage.absences.counts[RelayId{7}] = 1;
  EXPECT_EQ(record_.read(sites_from(7)), lineage);
}

TEST_F(LayoutFile, KeepsARosterWhoseRemovedRelayIsKnownOnlyByItsId) {
  Lineage lineage{Roster::of(sites_from(7)), {Roster::of(sites_from(7))}, Lineage::Past::kKnown, false};
  lineage.former.front().add("site-6", {RelayId{6}, "#6"});
  ASSERT_TRUE(record_.write(lineage));
  EXPECT_EQ(record_.read(sites_from(7)).former, lineage.former);
}

TEST_F(LayoutFile, TwoHomesCannotLeaveAtOnceNorInTwoRestartsBeforeRepairIsDone) {
  ASSERT_TRUE(record_.write({Roster::of(sites_from(1)), {}, Lineage::Past::kKnown, false}));
  EXPECT_THAT(start_with(sites_from(3)).value(), testing::HasSubstr("(site-1, site-2)"));
  EXPECT_EQ(start_with(sites_from(2)), std::nullopt);
  EXPECT_EQ(start_with(sites_from(2)), std::nullopt);
  EXPECT_THAT(start_with(sites_from(3)).value(), testing::HasSubstr("(site-1, site-2)"));
}

TEST_F(LayoutFile, OfRelease040GuardsItsHomesAndNotItsEntryRelays) {
  holds("5 site-5 site-5\n6 site-6 site-6\n7 site-7 site-7\n8 site-8 site-8\n");
  EXPECT_NE(start_with(sites_from(7)), std::nullopt);
  Mesh mesh = sites_from(5);
  mesh.relays[0].entry = mesh.relays[1].entry = true;
  EXPECT_EQ(start_with(mesh), std::nullopt);
  EXPECT_EQ(start_with(sites_from(7)), std::nullopt);
}

TEST_F(LayoutFile, OfRelease040OnOneSiteMeansOneCopyOfEachResult) {
  holds("7 site-7 home\n8 site-8 home\n");
  Mesh mesh = sites_from(7);
  mesh.sites = {{"home"}};
  mesh.relays[1].site = 0;
  EXPECT_EQ(start_with(mesh), std::nullopt);
  mesh.relays.erase(mesh.relays.begin());
  EXPECT_THAT(start_with(mesh).value(), testing::HasSubstr("(site-7)"));
}

TEST_F(LayoutFile, F1872WhoseSiteRotsToAnotherNameDoesNotPassForARenaming) {
  const Mesh mesh = sites_from(5);
  ASSERT_EQ(start_with(mesh), std::nullopt);
  ASSERT_EQ(objection_to_site_ids(mesh, record_.read(mesh).current), std::nullopt);
  std::string text;
  std::getline(std::ifstream(scratch_.path / "layout"), text, '\0');
  text.at(text.find("site-6\n")) ^= 1;
  holds(text);
  const std::optional<std::string> objection = objection_to_site_ids(mesh, record_.read(mesh).current);
  KNOWN_BUG("F1872") EXPECT_EQ(objection, std::nullopt);
}

TEST_F(LayoutFile, ThatIsEmptyRottenOrCutShortProvesNothingAndGivesNothingUp) {
  for (const char* text : {"", "7 site-7", "layout 2 known whole\nroster 2\n8 site-8 site-8\n",
                           "layout 2 known whole\nroster 2\n8 site-8 site\xa3\nend\n"}) {
    holds(text);
    const Mesh alone = sites_from(8);
    control::Custody custody(kSelf, record_.read(alone), alone, 1);
    custody.review();
    EXPECT_FALSE(custody.accounts_for_the_past());
    EXPECT_EQ(start_with(sites_from(5)), std::nullopt);
    EXPECT_NE(start_with(sites_from(6)), std::nullopt);
  }
}

}  // namespace
}  // namespace tw
