#include <sys/ptrace.h>
#include <sys/wait.h>

#include "tests/cli/program.h"

namespace tw::cli {
namespace {

using Stuck = Program;

pid_t thread_named(const std::string& name, pid_t process) {
  for (const auto& task : std::filesystem::directory_iterator(fmt::format("/proc/{}/task", process))) {
    std::string its;
    std::ifstream(task.path() / "comm") >> its;
    if (its == name) return std::stoi(task.path().filename());
  }
  return 0;
}

/// No game can hold a thread of the relay's any more, so the test stops one as a debugger would.
TEST_F(Stuck, ARelayWhoseShardIsStuckSaysThatItIsNeitherHealthyNorReady) {
  start_relays();
  ASSERT_TRUE(client("paris-1").get("/healthz").ok());
  const pid_t shard = thread_named("tw-shard-1", relays_.at("paris-1").pid());
  ASSERT_NE(shard, 0);
  if (ptrace(PTRACE_SEIZE, shard, nullptr, nullptr) != 0) GTEST_SKIP() << "ptrace is not allowed here";
  ASSERT_EQ(ptrace(PTRACE_INTERRUPT, shard, nullptr, nullptr), 0);
  ASSERT_EQ(waitpid(shard, nullptr, __WALL), shard);
  EXPECT_TRUE(eventually([&] { return client("paris-1").get("/healthz").status == 503; }));
  EXPECT_EQ(client("paris-1").ready().status, 503);
  ASSERT_EQ(ptrace(PTRACE_DETACH, shard, nullptr, nullptr), 0);
  EXPECT_TRUE(eventually([&] { return client("paris-1").get("/healthz").ok(); }));
}

}  // namespace
}  // namespace tw::cli
