#include <gmock/gmock.h>
#include <sys/wait.h>

#include "store/sqlite_store.h"
#include "tests/base/known_bug.h"
#include "tests/base/scratch.h"

namespace tw {
namespace {

/// A file system that has failed cannot supply a mapped page, and nor can a file that is cut short.
TEST(FailedMapping, DoesNotKillTheProcess) {
  const ScratchFolder scratch;
  const pid_t child = fork();
  if (child == 0) {
    static_cast<void>(std::signal(SIGBUS, [](int signal) { _exit(signal); }));
    const auto store = std::get<std::unique_ptr<Store>>(open_sqlite_store(scratch.path));
    const auto saves = [&](std::uint8_t number) {
      const store::Put put{{.match = {{number}}, .result = Bytes(100, 'r')}};
      return std::holds_alternative<store::Done>(store->execute({{number, put, 1}}).at(0).answer);
    };
    if (!saves(1)) _exit(1);
    std::error_code if_there_is_none;
    std::filesystem::resize_file(scratch.path / "results.db-shm", 0, if_there_is_none);
    saves(2);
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
