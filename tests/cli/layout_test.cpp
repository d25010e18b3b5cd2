// The file `layout` speaks for the operator and for the results beside it only when it can.
#include "store/sqlite_store.h"
#include "tests/cli/program.h"

namespace tw::cli {
namespace {

TEST_F(Program, ALayoutThatCouldNotBeWrittenGivesNoResultUp) {
  fs::create_directories(file_.find("paris-1")->data / "layout.new");
  start_relays();
  MeshFile smaller = file_;
  smaller.relays = {*file_.find("paris-1")};
  smaller.sites = {"paris"};
  write_mesh_file(smaller, path_, IfExists::kReplace);
  EXPECT_THAT(reload("paris-1"), HasSubstr("every relay that holds some results"));
}

TEST_F(Program, F1224AReloadThatCannotBeRecordedIsRefused) {
  start_relays();
  const fs::path data = file_.find("paris-1")->data;
  ASSERT_TRUE(eventually([&] { return contents(data / "layout").starts_with("layout 2 known whole"); }));
  for (const char* const draft : {"layout.new", "layout.spare"}) {
    ASSERT_TRUE(eventually([&] {
      std::error_code error;
      fs::remove(data / draft, error);
      return fs::create_directory(data / draft, error);
    }));
  }
  const RelayEntry last = file_.relays.back();
  file_.relays.pop_back();
  file_.sites.pop_back();
  write_mesh_file(file_, path_, IfExists::kReplace);
  EXPECT_THAT(reload("paris-1"), HasSubstr("cannot be written"));
  EXPECT_EQ(client("paris-1").status().body["peers"].size(), 3);

  file_.relays.push_back(last);
  file_.sites.push_back(last.site);
  file_.retention_days = 30;
  write_mesh_file(file_, path_, IfExists::kReplace);
  EXPECT_THAT(reload("paris-1"), HasSubstr("cannot be written"));

  // Other changes need no disk.
  file_.retention_days.reset();
  file_.origins = {"https://example.com"};
  write_mesh_file(file_, path_, IfExists::kReplace);
  EXPECT_EQ(reload("paris-1"), "");

  fs::remove(data / "layout.new");
  file_.relays.pop_back();
  file_.sites.pop_back();
  write_mesh_file(file_, path_, IfExists::kReplace);
  EXPECT_EQ(reload("paris-1"), "");
  EXPECT_THAT(contents(data / "layout"), HasSubstr("dropped 3"));
}

TEST_F(Program, F1224AStartWithOtherHomesThatCannotBeRecordedIsRefused) {
  start_relays();
  const fs::path data = file_.find("paris-1")->data;
  ASSERT_TRUE(eventually([&] { return contents(data / "layout").starts_with("layout 2 known whole"); }));
  relays_.clear();
  for (const char* const draft : {"layout.new", "layout.spare"}) {
    fs::remove(data / draft);
    fs::create_directory(data / draft);
  }
  MeshFile smaller = file_;
  smaller.relays.pop_back();
  smaller.sites.pop_back();
  write_mesh_file(smaller, path_, IfExists::kReplace);
  const Outcome outcome = run({"relay", "--name", "paris-1"});
  EXPECT_EQ(outcome.ending, kFailure);
  EXPECT_THAT(outcome.output, HasSubstr("cannot be written"));
  write_mesh_file(file_, path_, IfExists::kReplace);
  start_relays();
}

TEST_F(Program, ARelayWhoseResultsWereDeletedKeepsThoseThatItIsToBeRefilledFrom) {
  start_relays();
  const fs::path data = file_.find("paris-1")->data;
  ASSERT_TRUE(eventually([&] { return contents(data / "layout").starts_with("layout 2 known whole"); }));
  relays_.clear();
  fs::remove(data / "results.db");
  file_.relays.pop_back();
  file_.sites = {"paris", "london"};
  write_mesh_file(file_, path_, IfExists::kReplace);
  // The first start makes an empty file.
  for (int start = 0; start < 2; ++start) {
    const Outcome outcome = run({"relay", "--name", "paris-1"});
    ASSERT_EQ(outcome.ending, kFailure);
    EXPECT_THAT(outcome.output, HasSubstr("may still be only on relays that the mesh file leaves out"));
  }
}

TEST_F(Program, ARemovedRelayThatMissedLaterEditsAsksForANewIdAndReturnsWithIt) {
  start_relays();
  const auto catches_up = [&](const std::string& name) {
    return eventually([&] { return client(name).status().body["results"]["caught_up"] == true; });
  };
  ASSERT_TRUE(std::ranges::all_of(file_.relays, catches_up, &RelayEntry::name));
  RelayEntry spare = *file_.find("paris-1");
  spare.id = RelayId{4};
  spare.name = "paris-2";
  spare.data += "-2";
  spare.address.port = ports_.udp(spare.threads + 1);
  spare.bind = spare.trunk_address = spare.address;
  spare.api.port = ports_.tcp();
  file_.relays.push_back(spare);
  write_mesh_file(file_, path_, IfExists::kReplace);
  fs::create_directories(spare.data);
  std::ofstream(spare.data / "layout") << "layout 2 known whole\nroster 2\n1 paris-1 paris\n4 paris-2 paris\n"
                                          "2 london-1 london\n5 london-2 london\n"
                                          "3 frankfurt-1 frankfurt\n6 frankfurt-2 frankfurt\nend\n";
  const Outcome refused = run({"relay", "--name", spare.name});
  EXPECT_EQ(refused.ending, kFailure);
  EXPECT_THAT(refused.output, HasSubstr("add it with a new `id`"));

  file_.relays.back().id = RelayId{7};
  write_mesh_file(file_, path_, IfExists::kReplace);
  for (const auto& [name, relay] : relays_) ASSERT_EQ(reload(name), "");
  const std::vector<std::string> words{TIDEWATER_PROGRAM, "relay", "--mesh", path_, "--name", spare.name};
  relays_.try_emplace(spare.name, words, folder_ / spare.name);
  EXPECT_TRUE(catches_up(spare.name));
}

TEST_F(Program, F103OldResultsBesideANewerLayoutAreNoCopy) {
  const fs::path data = file_.find("paris-1")->data;
  start_relays();
  ASSERT_TRUE(eventually([&] { return contents(data / "layout").starts_with("layout 2 known whole"); }));
  sqlite::Database(data / "results.db", SQLITE_OPEN_READONLY)
      .run_script("VACUUM INTO '" + (folder_ / "backup").string() + "'");
  finish(create());
  ASSERT_TRUE(eventually([&] { return client("paris-1").status().body["results"]["stored"] == 1; }));
  relays_.clear();
  fs::remove(data / "results.db-wal");
  fs::rename(folder_ / "backup", data / "results.db");
  file_.relays.pop_back();
  file_.sites = {"paris", "london"};
  write_mesh_file(file_, path_, IfExists::kReplace);
  const Outcome outcome = run({"relay", "--name", "paris-1"});
  ASSERT_EQ(outcome.ending, kFailure);
  EXPECT_THAT(outcome.output, HasSubstr("may still be only on relays that the mesh file leaves out"));
}

TEST_F(Program, F611ARelayWithOldMarksDoesNotStartWithoutADeadOneUntilThatIsGivenUp) {
  const fs::path data = file_.find("paris-1")->data;
  fs::create_directories(data);
  std::ofstream(data / "layout") << "layout 2 known whole\nroster 2\n1 paris-1 paris\n2 london-1 london\n"
                                    "3 frankfurt-1 frankfurt\n4 milan-1 milan\nend\n";
  std::get<std::unique_ptr<Store>>(open_sqlite_store(data))->execute({{0, store::Put{{.settled = true}}}});
  const Outcome outcome = run({"relay", "--name", "paris-1"});
  ASSERT_EQ(outcome.ending, kFailure);
  EXPECT_THAT(outcome.output, testing::ContainsRegex("wrongly emptied.*milan-1.*delete"));
  fs::remove(data / "layout");
  start_relays();
}

TEST_F(Program, F705ADeletedLayoutOverrulesOnlyTheRefusalThatCameBefore) {
  start_relays();
  const fs::path layout = file_.find("paris-1")->data / "layout";
  ASSERT_TRUE(eventually([&] { return contents(layout).starts_with("layout 2 known whole"); }));
  fs::remove(layout);
  MeshFile smaller = file_;
  smaller.relays = {*file_.find("paris-1")};
  smaller.sites = {"paris"};
  write_mesh_file(smaller, path_, IfExists::kReplace);
  for (int reloads = 0; reloads < 2; ++reloads) {
    ASSERT_THAT(reload("paris-1"), HasSubstr("every relay that holds some results"));
    ASSERT_TRUE(eventually([&] { return fs::exists(layout); }));
  }
  fs::remove(layout);
  EXPECT_EQ(reload("paris-1"), "");
}

}  // namespace
}  // namespace tw::cli
