// Damage to a store's files that its checksums and its checks of the file must notice.
#include <gmock/gmock.h>
#include <sys/wait.h>

#include "store/recording_store.h"
#include "store/sqlite_store.h"
#include "tests/base/known_bug.h"
#include "tests/base/scratch.h"

namespace tw {
namespace {

namespace fs = std::filesystem;

class UnnoticedDamage : public testing::Test {
 protected:
  void open(const fs::path& directory) {
    store.reset();
    store = std::move(std::get<std::unique_ptr<Store>>(open_sqlite_store(directory)));
  }
  store::Answer run(store::Task task) { return store->execute({{1, std::move(task), 1}}).at(0).answer; }
  bool saves(const MatchId& match) {
    return std::holds_alternative<store::Done>(run(store::Put{{.match = match, .result = Bytes(100, 'r')}}));
  }
  bool holds(const MatchId& match) {
    return !std::get<store::Copies>(run(store::Get{{match}})).copies.empty();
  }

  const MatchId first = {{0x11, 0xaa, 0x22, 0xbb, 0x33, 0xcc, 0x44, 0xdd, 0x55}};
  const MatchId second = {{0x99}};
  const ScratchFolder scratch;
  const fs::path folder = scratch.path / "data";
  std::unique_ptr<Store> store;
};

TEST_F(UnnoticedDamage, NothingIsSavedIntoALogThatWasDeleted) {
  open(folder);
  ASSERT_TRUE(saves(first));
  ASSERT_TRUE(fs::remove(folder / "results.db-wal"));
  const bool saved = saves(second);
  // A crash would leave the files as they are now.
  fs::copy(folder, scratch.path / "after a crash");
  open(scratch.path / "after a crash");
  const bool lost = saved && !holds(second);
  EXPECT_FALSE(lost);
}

TEST_F(UnnoticedDamage, AResultWhoseIdIsDamagedIsLeftForRepairToFetch) {
  open(folder);
  ASSERT_TRUE(saves(first));
  store.reset();
  std::string bytes = contents(folder / "results.db");
  const std::size_t row = bytes.rfind(text_of(first.bytes), bytes.find(std::string(100, 'r')));
  ASSERT_NE(row, std::string::npos);
  bytes[row + 8] ^= 1;
  std::ofstream(folder / "results.db", std::ios::binary) << bytes;

  open(folder);
  run(store::Scrub{slot_of(first)});
  const std::uint64_t readable = holds(first) ? 1 : 0;
  const std::uint64_t counted = std::get<store::Summary>(run(store::Summarize{})).count;
  EXPECT_EQ(counted, readable);
}

TEST_F(UnnoticedDamage, ADamagedLengthDoesNotShortenARecording) {
  using namespace recording;
  const MatchId match = marked(first, true);
  fs::create_directory(folder);
  const auto ask = [&](const Task& task) {
    return RecordingStore(folder, 8 << 20).execute({&task, 1}).answers.at(0);
  };
  ask(Offer{0, {match, {0, 128}}, Bytes(100, 1)});
  ask(Offer{0, {match, {128, 192}, true}, Bytes(100, 2)});
  ASSERT_EQ(std::get<Holdings>(ask(Seek{0, match})).length, 192U);
  sqlite::Database(folder / "recordings.db", SQLITE_OPEN_READWRITE)
      .run_script("UPDATE recordings SET length = 128");
  const std::optional<Position> length = std::get<Holdings>(ask(Seek{0, match})).length;
  KNOWN_BUG("F11") EXPECT_EQ(length.value_or(192), 192U);
}

/// A file system that has failed cannot supply a mapped page, and nor can a file that is cut short.
TEST_F(UnnoticedDamage, AMappedFileThatFailsDoesNotKillTheProcess) {
  const pid_t child = fork();
  if (child == 0) {
    static_cast<void>(std::signal(SIGBUS, [](int signal) { _exit(signal); }));
    open(folder);
    if (!saves(first)) _exit(1);
    std::error_code if_there_is_none;
    fs::resize_file(folder / "results.db-shm", 0, if_there_is_none);
    saves(second);
    _exit(0);
  }
  int status = 0;
  ASSERT_EQ(waitpid(child, &status, 0), child);
  ASSERT_TRUE(WIFEXITED(status));
  ASSERT_THAT(WEXITSTATUS(status), testing::AnyOf(0, SIGBUS));
  KNOWN_BUG("F14") EXPECT_NE(WEXITSTATUS(status), SIGBUS);
}

}  // namespace
}  // namespace tw
