#include "relay/usable_cores.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <unistd.h>

#include <fstream>
#include <thread>

namespace tw {
namespace {

class UsableCores : public testing::Test {
 protected:
  ~UsableCores() override { std::filesystem::remove_all(root); }

  void write(const std::string& file, const std::string& text) const {
    std::filesystem::create_directories((root / file).parent_path());
    std::ofstream(root / file) << text;
  }

  std::filesystem::path root =
      std::filesystem::path(testing::TempDir()) / ("cores-" + std::to_string(getpid()));
};

TEST_F(UsableCores, AreThoseThatItMayRunOn) {
  std::jthread([&] {
    cpu_set_t one;
    CPU_ZERO(&one);
    CPU_SET(sched_getcpu(), &one);
    ASSERT_EQ(sched_setaffinity(0, sizeof one, &one), 0);
    EXPECT_EQ(usable_cores({}, root), 1);
  }).join();
  EXPECT_EQ(usable_cores(std::array{4, 5, 4}, root), 2);
}

TEST_F(UsableCores, AreNoMoreThanTheTightestQuota) {
  const std::array pinned{0, 1, 2, 3};
  write("proc/self/cgroup", "1:name=systemd:/elsewhere\n0::/pods/relay\n");
  write("sys/fs/cgroup/pods/relay/cpu.max", "max 100000\n");
  EXPECT_EQ(usable_cores(pinned, root), 4);
  write("sys/fs/cgroup/pods/cpu.max", "250000 100000\n");
  EXPECT_EQ(usable_cores(pinned, root), 2.5);
  write("sys/fs/cgroup/cpu.max", "50000 100000\n");
  EXPECT_EQ(usable_cores(pinned, root), 0.5);
}

}  // namespace
}  // namespace tw
