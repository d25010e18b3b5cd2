#include <gmock/gmock.h>

#include "relay/disk_thread.h"
#include "store/sqlite_store.h"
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

}  // namespace
}  // namespace tw
