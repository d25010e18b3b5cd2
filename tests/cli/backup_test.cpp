// `tidewater backup` and `restore`.
#include "store/backup.h"
#include "store/sqlite_store.h"
#include "store/wrecks.h"
#include "tests/cli/program.h"

namespace tw::cli {
namespace {

class Backup : public Program {
 protected:
  [[nodiscard]] fs::path data(const std::string& relay = "paris-1") const { return file_.find(relay)->data; }
  /// Its name must stay text.
  [[nodiscard]] fs::path backup_of(const std::string& relay) const { return folder_ / ("it's ?" + relay); }

  void expect_success(const std::string& command, const std::string& relay, const std::string& flag = "") {
    std::vector<std::string> words{command, backup_of(relay), "--relay", relay};
    if (!flag.empty()) words.push_back(flag);
    const Outcome outcome = run(words);
    EXPECT_EQ(outcome.ending, kSuccess) << outcome.output;
  }

  std::string refusal(const std::string& command, const fs::path& backup,
                      const std::string& relay = "paris-1") {
    const Outcome outcome = run({command, backup, "--relay", relay});
    EXPECT_EQ(outcome.ending, kFailure) << outcome.output;
    return outcome.output;
  }

  bool all_store(int results) {
    return eventually([&] {
      return std::ranges::all_of(file_.relays, [&](const RelayEntry& relay) {
        Json status = client(relay.name).status().body;
        return status["results"]["stored"] == results && status["results"]["caught_up"] == true;
      });
    });
  }

  std::string recording_of(const std::string& match) {
    std::string bytes;
    EXPECT_TRUE(eventually([&] {
      std::ostringstream out;
      const bool whole = client("paris-1").download("/v1/matches/" + match + "/recording", out).ok();
      bytes = out.str();
      return whole;
    }));
    return bytes;
  }
};

TEST_F(Backup, OfRunningRelaysBringsResultsAndRecordingsBackWhenEveryDiskIsLost) {
  start_relays();
  Json lobby = lobby_near("paris");
  lobby["record"] = true;
  std::ofstream(folder_ / "recorded.json") << lobby;
  const std::string match = run_for_json({"match", "create", folder_ / "recorded.json"})["match"];
  const Json result = finish(match);
  const std::string recording = recording_of(match);
  ASSERT_TRUE(all_store(1));
  for (const RelayEntry& relay : file_.relays) expect_success("backup", relay.name);
  EXPECT_EQ(fs::status(backup_of("paris-1")).permissions(), fs::perms::owner_all);

  relays_.clear();
  fs::remove_all(folder_ / "data");
  for (const RelayEntry& relay : file_.relays) expect_success("restore", relay.name);
  start_relays();
  EXPECT_EQ(run_for_json({"match", "result", match, "--wait"}), result);
  EXPECT_EQ(recording_of(match), recording);
}

TEST_F(Backup, AnOldOneIsNoCopyUntilItIsRefilledAndWhatItReplacedIsKept) {
  start_relays();
  ASSERT_TRUE(all_store(0));
  expect_success("backup", "paris-1", "--without-recordings");
  finish(create());
  ASSERT_TRUE(all_store(1));
  EXPECT_THAT(refusal("restore", backup_of("paris-1")), HasSubstr("Stop paris-1 first"));
  relays_.clear();
  expect_success("restore", "paris-1");
  EXPECT_EQ(sqlite::Database(results_in(data() / "before-restore-1"), SQLITE_OPEN_READONLY)
                .integer("SELECT count(*) FROM results"),
            1);

  MeshFile smaller = file_;
  smaller.relays.pop_back();
  smaller.sites.pop_back();
  write_mesh_file(smaller, path_, IfExists::kReplace);
  EXPECT_THAT(run({"relay", "--name", "paris-1"}).output, HasSubstr("may still be only on relays"));
  write_mesh_file(file_, path_, IfExists::kReplace);
  start_relays();
  EXPECT_TRUE(all_store(1));
}

TEST_F(Backup, OnlyGoingBackToAnEarlierReleaseTakesItsLayout) {
  ASSERT_EQ(open_sqlite_store(data()).index(), 0U);
  std::ofstream(data() / "layout") << "old";
  expect_success("backup", "paris-1");
  std::ofstream(data() / "layout") << "new";
  expect_success("restore", "paris-1");
  EXPECT_EQ(contents(data() / "layout"), "new");
  expect_success("restore", "paris-1", "--for-earlier-release");
  EXPECT_EQ(contents(data() / "layout"), "old");
  EXPECT_EQ(contents(data() / "before-restore-2" / "layout"), "new");
}

TEST_F(Backup, IsRestoredOnlyToTheRelayThatMadeIt) {
  ASSERT_EQ(open_sqlite_store(data()).index(), 0U);
  expect_success("backup", "paris-1");
  EXPECT_THAT(refusal("restore", backup_of("paris-1"), "london-1"), HasSubstr("backup of \"paris-1\""));
  EXPECT_FALSE(fs::exists(data("london-1")));

  std::swap(file_.relays[0].id, file_.relays[1].id);
  write_mesh_file(file_, path_, IfExists::kReplace);
  refusal("restore", backup_of("paris-1"));
  file_.relays[1].id = RelayId{9};
  write_mesh_file(file_, path_, IfExists::kReplace);
  expect_success("restore", "paris-1");
}

TEST_F(Backup, ThatCannotBeMadeLeavesNothingAndOverwritesNothing) {
  const fs::path backup = backup_of("paris-1");
  EXPECT_THAT(refusal("backup", backup, "nobody"), HasSubstr("nobody"));
  EXPECT_THAT(refusal("backup", backup), HasSubstr("Run this on the machine of paris-1"));
  ASSERT_EQ(open_sqlite_store(data()).index(), 0U);
  EXPECT_THAT(refusal("backup", folder_), HasSubstr("File exists"));
  EXPECT_TRUE(fs::exists(path_));
  std::ofstream(results_in(data())) << std::string(8192, 'x');
  EXPECT_THAT(refusal("backup", backup), HasSubstr("not a database"));
  EXPECT_FALSE(fs::exists(backup));
}

TEST_F(Backup, ThatIsDamagedOrUnfinishedIsRefusedBeforeAnythingIsMoved) {
  ASSERT_EQ(open_sqlite_store(data()).index(), 0U);
  expect_success("backup", "paris-1");
  const fs::path backup = backup_of("paris-1");
  const std::string results = contents(results_in(backup));
  EXPECT_THAT(refusal("restore", results_in(backup)), HasSubstr("not a folder that"));
  std::ofstream(results_in(backup)) << results.substr(0, 4096) << std::string(results.size() - 4096, 'x');
  EXPECT_THAT(refusal("restore", backup), HasSubstr("results.db"));
  fs::resize_file(results_in(backup), 0);
  EXPECT_THAT(refusal("restore", backup), HasSubstr("not of the size"));
  fs::remove(results_in(backup));
  EXPECT_THAT(refusal("restore", backup), HasSubstr("missing"));
  for (const char* const label : {"", "[1]", R"({"id": 1, "relay": 2, "bytes": 3})"}) {
    std::ofstream(backup / "backup.json") << label;
    EXPECT_THAT(refusal("restore", backup), HasSubstr("backup.json is damaged"));
  }
  fs::remove(backup / "backup.json");
  EXPECT_THAT(refusal("restore", backup), HasSubstr("not a folder that"));
  EXPECT_FALSE(fs::exists(data() / "before-restore-1"));
}

TEST_F(Backup, F1966ARestoreThatStopsHalfwayPartsNoDatabaseFromItsLog) {
  ASSERT_EQ(open_sqlite_store(data()).index(), 0U);
  expect_success("backup", "paris-1");
  const fs::path file = results_in(data());
  const fs::path aside = data() / "aside";
  std::ofstream(log_of(file)) << "confirmed results";
  fs::create_directories(log_of(results_in(aside)));  // It stops where the log is to move.
  std::ifstream copy(results_in(backup_of("paris-1")));
  EXPECT_THROW(restore_database(copy, file, aside), std::runtime_error);
  EXPECT_TRUE(fs::exists(file));
  EXPECT_EQ(contents(log_of(file)), "confirmed results");
}

TEST_F(Backup, F1967WithOneWrongBitIsRefusedThoughSqliteFindsItSound) {
  ASSERT_EQ(open_sqlite_store(data()).index(), 0U);
  expect_success("backup", "paris-1");
  const fs::path copy = results_in(backup_of("paris-1"));
  std::string results = contents(copy);
  results[4096 + 2048] ^= 1;
  std::ofstream(copy) << results;
  EXPECT_THAT(refusal("restore", backup_of("paris-1")), HasSubstr("results.db has changed"));
}

TEST_F(Backup, F1969SaysWhenItsRecordingsAreLeftOut) {
  ASSERT_EQ(open_sqlite_store(data()).index(), 0U);
  sqlite::Database(data() / "recordings.db", SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE)
      .run_script("CREATE TABLE file (commits); INSERT INTO file VALUES (1)");
  expect_success("backup", "paris-1");
  const auto says_so = HasSubstr("It keeps its own recordings");
  EXPECT_THAT(run({"restore", backup_of("paris-1"), "--relay", "paris-1"}).output, says_so);
  fs::remove(data() / "recordings.db");
  EXPECT_THAT(run({"restore", backup_of("paris-1"), "--relay", "paris-1"}).output, testing::Not(says_so));
  EXPECT_TRUE(fs::exists(data() / "recordings.db"));
}

TEST_F(Backup, RestoredByRootBelongsToTheFoldersOwner) {
  constexpr uid_t kNobody = 65534;
  ASSERT_EQ(open_sqlite_store(data()).index(), 0U);
  expect_success("backup", "paris-1");
  fs::remove_all(data());
  if (::chown(data().parent_path().c_str(), kNobody, kNobody) != 0) GTEST_SKIP() << "it needs root";
  fs::permissions(folder_, fs::perms::others_exec, fs::perm_options::add);
  expect_success("restore", "paris-1");
  for (const fs::path& path : {data(), results_in(data()), data() / "results.commits"}) {
    struct stat status {};
    ASSERT_EQ(::stat(path.c_str(), &status), 0);
    EXPECT_EQ(status.st_uid, kNobody) << path;
  }
}

}  // namespace
}  // namespace tw::cli
