#include "relay/failed_mappings.h"

#include <gmock/gmock.h>
#include <sys/mman.h>

#include "relay/disk_thread.h"
#include "store/sqlite_store.h"
#include "tests/base/known_bug.h"
#include "tests/base/scratch.h"

namespace tw {
namespace {

/// A file system that has failed cannot supply a mapped page, and nor can a file that is cut short.
[[noreturn]] void save_across_a_failure(const std::filesystem::path& folder) {
  {
    net::Doorbell doorbell;
    DiskThread disk(std::get<std::unique_ptr<Store>>(open_sqlite_store(folder)), doorbell);
    const auto save = [&](std::uint8_t number) {
      disk.submit({number, store::Put{{.match = {{number}}, .result = Bytes(100, 'r')}}, 1});
    };
    save(1);
    if (!eventually([&] { return !disk.take_outcomes().empty(); })) _exit(1);
    std::filesystem::resize_file(folder / "results.db-shm", 0);
    save(2);
    // The thread does its jobs before it stops, or is left behind.
  }
  std::filesystem::remove_all(folder);
  _exit(0);
}

TEST(FailedMapping, DoesNotKillTheProcess) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(save_across_a_failure(ScratchFolder().path), testing::ExitedWithCode(0), "");
}

/// The disk seems to have room when the batch begins, as one does that fills just afterwards.
[[noreturn]] void read_after_losing_the_index(const std::filesystem::path& folder) {
  const MeasureDisk roomy = [](const std::filesystem::path& /*directory*/) {
    return std::filesystem::space_info{1ULL << 40, 1ULL << 40, 1ULL << 40};
  };
  net::Doorbell doorbell;
  DiskThread disk(std::get<std::unique_ptr<Store>>(open_sqlite_store(folder, roomy)), doorbell);
  std::filesystem::resize_file(folder / "results.db-shm", 0);
  disk.submit({1, store::Get{{MatchId{}}}, 1});
  std::this_thread::sleep_for(200ms);
  const bool answered = !disk.take_outcomes().empty();
  std::filesystem::remove_all(folder);
  _exit(answered ? 0 : 1);
}

TEST(FailedMapping, F1250AStoreStillReadsIfItLosesItsIndexDuringABatch) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  int status = 0;
  const auto exits = [&](int given) {
    status = given;
    return WIFEXITED(given);
  };
  ASSERT_EXIT(read_after_losing_the_index(ScratchFolder().path), exits, "");
  KNOWN_BUG("F1250") EXPECT_EQ(status, 0);
}

[[noreturn]] void write_to_a_page_that_comes_late() {
  const int file = memfd_create("page", MFD_CLOEXEC);
  auto* const page = static_cast<char*>(mmap(nullptr, 1, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0));
  if (page == MAP_FAILED) _exit(1);
  std::atomic<bool> began = false;
  std::atomic<bool> wrote = false;
  std::thread([&] {
    stop_thread_on_failed_mapping();
    began = true;
    *page = 'w';
    wrote = true;
  }).detach();
  if (!eventually([&] { return began.load(); })) _exit(2);
  std::this_thread::sleep_for(100ms);  // If the thread is slower than this, it just meets no fault.
  if (wrote || ftruncate(file, 1) != 0) _exit(3);
  _exit(eventually([&] { return wrote.load(); }) && *page == 'w' ? 0 : 4);
}

TEST(FailedMapping, F1250ItsThreadGoesOnOnceThePageCanBeHad) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(write_to_a_page_that_comes_late(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace tw
