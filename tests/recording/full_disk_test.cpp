// Recordings on a disk that another program fills.
#include <gmock/gmock.h>
#include <sys/stat.h>

#include "recording/format.h"
#include "store/recording_store.h"
#include "store/wrecks.h"
#include "tests/base/known_bug.h"
#include "tests/base/scratch.h"
#include "tests/recording/studio.h"

namespace tw::recording {
namespace {

/// SQLite's writes fail once the folder's files would take more than `room`.
class SmallDisk : public testing::Test {
 protected:
  static constexpr std::uint64_t kDiskBytes = 64 << 20;

  SmallDisk() {
    only = this;
    replace_writes(reinterpret_cast<sqlite3_syscall_ptr>(&write_within_room));
  }
  ~SmallDisk() override { replace_writes(nullptr); }

  [[nodiscard]] std::uint64_t available() const {
    std::uint64_t used = 0;
    for (const auto& entry : std::filesystem::directory_iterator(scratch.path)) used += entry.file_size();
    return room - std::min(room, used);
  }
  Answer ask(const Task& task) {
    time.clock_us += 1'000'000;
    return recordings.execute({&task, 1}, time).answers.at(0);
  }
  Offered::State put(std::uint8_t match) {
    return std::get<Offered>(ask(Offer{0, {recorded_id(match), {0, 2}, true}, Bytes(200'000, match)})).state;
  }

  ScratchFolder scratch;
  std::uint64_t room = kDiskBytes;
  TaskTime time;
  const DataFolder folder{scratch.path};
  const MeasureDisk measure = [this](const std::filesystem::path& /*directory*/) {
    return std::filesystem::space_info{kDiskBytes, available(), available()};
  };
  RecordingStore recordings{folder, kDiskBytes, measure};

 private:
  static void replace_writes(sqlite3_syscall_ptr call) {
    sqlite3_vfs* const files = sqlite3_vfs_find("unix");
    EXPECT_EQ(files->xSetSystemCall(files, "pwrite64", call), SQLITE_OK);
  }
  static ssize_t write_within_room(int file, const void* bytes, std::size_t size, off64_t offset) {
    struct stat status {};
    fstat(file, &status);
    if (offset + size <= status.st_size + only->available()) return pwrite64(file, bytes, size, offset);
    errno = ENOSPC;
    return -1;
  }

  static inline const SmallDisk* only = nullptr;
};

TEST_F(SmallDisk, F765ThatFillsAtOneStrokeGivesUpOnlyItsOldestRecordings) {
  constexpr std::uint8_t kCount = 160;
  for (std::uint8_t match = 1; match <= kCount; ++match) ASSERT_EQ(put(match), Offered::State::kHeld);
  room -= available();
  for (std::uint8_t match = kCount + 1; match <= kCount + 20; ++match) put(match);

  EXPECT_EQ(put(255), Offered::State::kHeld);
  EXPECT_GE(available(), kDiskBytes / 5);
  EXPECT_TRUE(std::get<Holdings>(ask(Seek{0, recorded_id(1)})).evicted);
  for (std::uint8_t match = kCount - 40; match <= kCount; ++match)
    EXPECT_THAT(std::get<Holdings>(ask(Seek{0, recorded_id(match)})).spans, testing::SizeIs(1)) << +match;
}

TEST_F(SmallDisk, F765ThatStaysFullKeepsADamagedFileUntilItIsSalvaged) {
  constexpr std::uint8_t kCount = 20;
  for (std::uint8_t match = 1; match <= kCount; ++match) {
    const Bytes frame =
        Compressor{}(Section{Section::Kind::kItems, recorded_id(match), 0, Bytes(100, match)});
    ask(Offer{0, {recorded_id(match), {0, 2}, true}, frame});
  }
  set_aside(scratch.path / "recordings.db");
  RecordingStore restarted(folder, kDiskBytes, measure);
  const auto holds = [&](std::uint8_t match) {
    const Task seek = Seek{0, recorded_id(match)};
    return !std::get<Holdings>(restarted.execute({&seek, 1}, time).answers.at(0)).spans.empty();
  };
  room = 0;
  for (int tries = 0; tries < 5; ++tries) ASSERT_FALSE(holds(1));
  room = kDiskBytes;
  for (std::uint8_t match = 1; match <= kCount; ++match) EXPECT_TRUE(holds(match)) << +match;
}

TEST_F(SmallDisk, F1253ThatHasNoRoomAtAStartStillAnswersForItsRecordings) {
  {
    RecordingStore stopped(folder, kDiskBytes, measure);
    const Task offer = Offer{0, {recorded_id(1), {0, 2}, true}, Bytes(100, 1)};
    ASSERT_EQ(std::get<Offered>(stopped.execute({&offer, 1}, time).answers.at(0)).state,
              Offered::State::kHeld);
  }
  room = 0;
  const auto holdings = std::get<Holdings>(ask(Seek{0, recorded_id(1)}));
  KNOWN_BUG("F1253") EXPECT_TRUE(holdings.evicted || !holdings.spans.empty());
}

}  // namespace
}  // namespace tw::recording
