// As process 1, a relay inherits the children of a spawner that dies.
#include <gtest/gtest.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>

#include "net/process_tree.h"
#include "tests/game/hosted.h"

namespace tw {
namespace {

class Orphans : public testing::Test {
 protected:
  Orphans() { prctl(PR_SET_CHILD_SUBREAPER, 1); }
  ~Orphans() override { prctl(PR_SET_CHILD_SUBREAPER, 0); }
};

TEST_F(Orphans, F734OfADeadSpawnerAreReaped) {
  const std::vector<pid_t> earlier = net::descendants_of(getpid());
  const std::shared_ptr<const Game> game = load_build(VANDAL_MODULE, "1190").game;
  std::vector<pid_t> started = net::descendants_of(getpid());
  std::erase_if(started, [&](pid_t process) { return std::ranges::count(earlier, process) != 0; });
  ASSERT_EQ(started.size(), 1U);
  const pid_t spawner = started[0];
  ProcessHost host;
  HostedStates states(Bytes(game->table().state_bytes));
  states.run_in({*game, host});
  ASSERT_TRUE(states.is_over(0));
  const pid_t child = net::descendants_of(spawner).at(0);

  for (const pid_t process : {spawner, child}) {
    kill(process, SIGKILL);
    siginfo_t death{};
    waitid(P_PID, process, &death, WEXITED | WNOWAIT);
  }
  ASSERT_TRUE(states.view(0, 0));
  revive_spawner(*game);
  const bool is_zombie = waitpid(child, nullptr, 0) == child;
  EXPECT_FALSE(is_zombie);
}

}  // namespace
}  // namespace tw
