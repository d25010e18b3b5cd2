// `tidewater give-up`.
#include "store/sqlite_store.h"
#include "tests/cli/program.h"

namespace tw::cli {
namespace {

class GiveUp : public Program {
 protected:
  static constexpr const char* kRelays = "1 paris-1 paris\n2 london-1 london\n3 frankfurt-1 frankfurt\n";

  [[nodiscard]] fs::path layout() const { return file_.relays.front().data / "layout"; }

  void leave_layout(const std::string& text) {
    ASSERT_EQ(open_sqlite_store(layout().parent_path()).index(), 0U);
    std::ofstream(layout()) << text;
  }

  void keep_only_paris() {
    file_.relays.resize(1);
    file_.sites = {"paris"};
    write_mesh_file(file_, path_, IfExists::kReplace);
  }

  /// It must change nothing.
  std::string refusal(const std::string& flag = "") {
    std::vector<std::string> words{"give-up", "--relay", file_.relays.front().name};
    if (!flag.empty()) words.push_back(flag);
    const bool existed = fs::exists(layout());
    const Outcome outcome = run(words);
    EXPECT_EQ(outcome.ending, kFailure);
    EXPECT_EQ(fs::exists(layout()), existed);
    return outcome.output;
  }

  std::string consent() {
    const Outcome outcome = run({"give-up", "--relay", file_.relays.front().name, "--yes"});
    EXPECT_EQ(outcome.ending, kSuccess) << outcome.output;
    return outcome.output;
  }
};

TEST_F(GiveUp, OverrulesOnlyAReloadThatWasRefusedForResults) {
  start_relays();
  ASSERT_TRUE(eventually([&] { return contents(layout()).starts_with("layout 2 known whole"); }));
  EXPECT_THAT(refusal("--yes"), HasSubstr("has refused no reload"));
  ++file_.relays.front().threads;
  keep_only_paris();
  ASSERT_THAT(reload("paris-1"), HasSubstr("needs a restart"));
  EXPECT_THAT(refusal("--yes"), HasSubstr("has refused no reload"));

  --file_.relays.front().threads;
  keep_only_paris();
  ASSERT_THAT(reload("paris-1"), HasSubstr("run `tidewater give-up --relay paris-1`"));
  EXPECT_THAT(refusal(), ContainsRegex("london-1.*Add --yes"));
  EXPECT_THAT(consent(), ContainsRegex("london-1.*Now reload paris-1"));
  EXPECT_EQ(reload("paris-1"), "");
}

TEST_F(GiveUp, OverrulesARefusedStartAndNamesAllThatGoes) {
  leave_layout(
      fmt::format("layout 2 known whole\nexpired 1790000005\nretention 86400\nroster 2\n{}end\n", kRelays));
  keep_only_paris();
  EXPECT_THAT(run({"relay", "--name", "paris-1"}).output,
              HasSubstr("run `tidewater give-up --relay paris-1`"));
  const auto names_both = testing::AllOf(HasSubstr("london-1"), HasSubstr("the retention is longer"));
  EXPECT_THAT(refusal(), names_both);
  EXPECT_THAT(consent(), testing::AllOf(names_both, HasSubstr("Now start paris-1")));
  start_relays();
}

TEST_F(GiveUp, F1965ConsentsToNoOtherFileThanTheOneThatItRead) {
  leave_layout(
      fmt::format("layout 2 known whole\nexpired 1790000005\nretention 86400\nroster 2\n{}end\n", kRelays));
  EXPECT_THAT(consent(), testing::Not(HasSubstr("london-1")));
  keep_only_paris();
  ASSERT_THAT(refusal(), HasSubstr("london-1"));
  EXPECT_THAT(run({"relay", "--name", "paris-1"}).output, HasSubstr("leaves out every relay"));
}

TEST_F(GiveUp, ByRootLeavesARecordThatTheRelayCanRead) {
  constexpr uid_t kNobody = 65534;
  leave_layout("rot");
  if (::chown(layout().parent_path().c_str(), kNobody, kNobody) != 0) GTEST_SKIP() << "it needs root";
  consent();
  struct stat status {};
  ASSERT_EQ(::stat(layout().c_str(), &status), 0);
  EXPECT_EQ(status.st_uid, kNobody);
}

TEST_F(GiveUp, DeletesNoLayoutThatObjectsToNothing) {
  EXPECT_THAT(refusal("--yes"), HasSubstr("nothing to give up"));
  EXPECT_FALSE(fs::exists(layout().parent_path()));
  leave_layout(fmt::format("layout 2 known whole\nroster 2\n{}end\n", kRelays));
  EXPECT_THAT(refusal("--yes"), HasSubstr("nothing to give up"));
  EXPECT_EQ(run({"give-up", "--yes"}).ending, "exited with status 2");
  EXPECT_EQ(run({"give-up", "--relay", "nobody", "--yes"}).ending, kFailure);
}

TEST_F(GiveUp, EndsTheWaitForRemovedRelaysOrForADamagedRecord) {
  leave_layout(
      fmt::format("layout 2 known stranded\nroster 2\n{0}roster 2\n{0}4 milan-1 milan\nend\n", kRelays));
  EXPECT_THAT(consent(), HasSubstr("have been removed (milan-1)"));
  leave_layout("rot");
  EXPECT_THAT(consent(), HasSubstr("is damaged"));
  start_relays();
  EXPECT_TRUE(eventually([&] { return client("paris-1").status().body["results"]["caught_up"] == true; }));
}

TEST_F(GiveUp, LetsARenamedRelayStartWithoutItsOldFolder) {
  leave_layout(fmt::format("layout 2 known whole\nroster 2\n{}end\n", kRelays));
  const fs::path old_folder = layout().parent_path();
  file_.relays.front().name = "renamed";
  file_.relays.front().data.replace_filename("renamed");
  write_mesh_file(file_, path_, IfExists::kReplace);
  EXPECT_THAT(run({"relay", "--name", "renamed"}).output,
              HasSubstr("run `tidewater give-up --relay renamed`"));
  EXPECT_THAT(consent(), HasSubstr("still in " + old_folder.string()));
  EXPECT_TRUE(fs::exists(results_in(old_folder)));
  start_relays();
}

}  // namespace
}  // namespace tw::cli
