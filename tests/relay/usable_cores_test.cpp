#include "relay/usable_cores.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <fstream>
#include <thread>

#include "relay/usable_memory.h"
#include "relay/usable_processes.h"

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

using UsableMemory = UsableCores;

TEST_F(UsableMemory, IsWhatItAndItsDescendantsHoldAndTheMachineHasLeft) {
  EXPECT_FALSE(usable_memory(root));
  write("proc/meminfo", "MemTotal: 9000 kB\nMemFree: 10 kB\nMemAvailable: 5000 kB\n");
  write("proc/self/status", "Name: RssAnon: 1\nRssAnon:\t 700 kB\n");
  write("proc/self/task/8/children", "11 12 ");
  write("proc/11/status", "RssAnon: 20 kB\n");
  write("proc/11/task/11/children", "13 ");
  write("proc/13/status", "RssAnon: 23 kB\n");  // A fork, which shares its spawner's 20.
  const Memory memory = usable_memory(root).value_or(Memory{});
  EXPECT_EQ(memory.used, 723U << 10);
  EXPECT_EQ(memory.limit, 5723U << 10);
}

TEST_F(UsableMemory, IsNoMoreThanOthersLeaveOfTheTightestGroup) {
  const auto limit = [&] { return usable_memory(root).value_or(Memory{}).limit; };
  write("proc/meminfo", "MemTotal: 9000 kB\nMemAvailable: 9000 kB\n");
  write("proc/self/status", "RssAnon: 1 kB\n");
  write("proc/self/cgroup", "4:memory:/old\n0::/pods/relay\n");
  write("sys/fs/cgroup/pods/relay/memory.max", "max\n");
  EXPECT_EQ(limit(), 9000U << 10);
  write("sys/fs/cgroup/pods/memory.max", "900000\n");
  write("sys/fs/cgroup/pods/memory.current", "401024\n");
  EXPECT_EQ(limit(), 500'000U);
  write("sys/fs/cgroup/pods/memory.stat", "anon 5\ninactive_file 200000\nactive_file 100000\n");
  EXPECT_EQ(limit(), 800'000U);
  write("sys/fs/cgroup/pods/relay/memory.high", "700000\n");
  EXPECT_EQ(limit(), 700'000U);
  write("sys/fs/cgroup/memory/memory.limit_in_bytes", "600000\n");
  EXPECT_EQ(limit(), 600'000U);
}

TEST_F(UsableMemory, F1310CountsTheKernelsCachesOfNamesAsFree) {
  write("proc/meminfo", "MemTotal: 9000 kB\nMemAvailable: 9000 kB\n");
  write("sys/fs/cgroup/memory.max", "900000\n");
  write("sys/fs/cgroup/memory.current", "900000\n");
  write("sys/fs/cgroup/memory.stat", "slab_reclaimable 700000\nslab_unreclaimable 50000\nslab 750000\n");
  EXPECT_EQ(usable_memory(root).value().limit, 700'000U);
  EXPECT_EQ(free_memory(root).left, 700'000U);
}

TEST_F(UsableMemory, ThatIsFreeIsWhatTheNearestLimitLeaves) {
  write("proc/meminfo", "MemTotal: 9000 kB\nMemAvailable: 100 kB\n");
  write("sys/fs/cgroup/memory.max", "900000\n");
  EXPECT_EQ(free_memory(root).left, 100U << 10);
  write("sys/fs/cgroup/memory.current", "850000\n");
  EXPECT_EQ(free_memory(root).left, 50'000U);
  EXPECT_EQ(free_memory(root).limit, 900'000U);
}

using UsableProcesses = UsableCores;

TEST_F(UsableProcesses, LeaveHalfOfTheOpenFilesAndOfTheTightestGroup) {
  rlimit usual{};
  getrlimit(RLIMIT_NOFILE, &usual);
  const rlimit few{600, usual.rlim_max};
  setrlimit(RLIMIT_NOFILE, &few);
  write("proc/self/cgroup", "0::/pods/relay\n");
  write("sys/fs/cgroup/pods/relay/pids.max", "max\n");
  EXPECT_EQ(usable_processes(root), 100U);
  write("sys/fs/cgroup/pods/pids.max", "80\n");
  EXPECT_EQ(usable_processes(root), 40U);
  setrlimit(RLIMIT_NOFILE, &usual);
}

TEST(RoomForChildren, IsInTheTableOfDescriptorsBeforeAnyIsStarted) {
  make_room_for_children(100);
  std::ifstream status("/proc/self/status");
  std::string word;
  while (status >> word && word != "FDSize:") {
  }
  int size = 0;
  status >> size;
  EXPECT_GE(size, 300);
}

TEST(MemoryForSeats, IsNoMoreThanIsBookedOnceSomethingElseHasFilledTheRest) {
  constexpr std::uint64_t kGib = 1 << 30;
  EXPECT_GT((Memory{10 * kGib, kGib}.for_seats(4, 2 * kGib)), 7 * kGib);
  EXPECT_LE((Memory{10 * kGib, 9 * kGib}.for_seats(4, 2 * kGib)), 2 * kGib);
  EXPECT_EQ((Memory{1 << 20, 0}.for_seats(4, 0)), 0U);
}

}  // namespace
}  // namespace tw
