#include "relay/kernel_receivers.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <unistd.h>

#include <array>
#include <fstream>
#include <string>

#include "net/clock.h"
#include "relay/usable_cores.h"

namespace tw {
namespace {

/// This process stands for one of the kernel's threads.
class KernelReceiversTest : public testing::Test {
 protected:
  ~KernelReceiversTest() override { std::filesystem::remove_all(proc_); }

  /// In a second, of which it runs for a hundredth.
  std::optional<double> work_of(const std::string& name, const std::string& parent,
                                std::span<const int> cpus) {
    write("2/comm", parent);
    write("2/task/2/children", self_);
    write(self_ + "/comm", name);
    KernelReceivers receivers(proc_);
    EXPECT_EQ(KernelReceivers(proc_).are_hidden(), parent != "kthreadd");
    EXPECT_EQ(receivers.take_work(cpus, Instant{1s}), std::nullopt);
    const Duration enough = net::thread_cpu_time() + 10ms;
    while (net::thread_cpu_time() < enough) continue;
    return receivers.take_work(cpus, Instant{2s});
  }

 private:
  void write(const std::string& file, const std::string& text) const {
    std::filesystem::create_directories((proc_ / file).parent_path());
    std::ofstream(proc_ / file) << text << '\n';
  }

  std::string self_ = std::to_string(getpid());
  std::filesystem::path proc_ = std::filesystem::path(testing::TempDir()) / ("receivers-" + self_);
};

TEST_F(KernelReceiversTest, OnlyThoseThatReceiveOnOurCoresCount) {
  EXPECT_GE(work_of("napi/eth0-8193", "kthreadd", allowed_cpus()), 0.01);
  EXPECT_GE(work_of("ksoftirqd/3", "kthreadd", allowed_cpus()), 0.01);
  EXPECT_EQ(work_of("kswapd0", "kthreadd", allowed_cpus()), std::nullopt);
  EXPECT_EQ(work_of("ksoftirqd/3", "kthreadd", std::array{CPU_SETSIZE - 1}), 0);
}

TEST_F(KernelReceiversTest, NothingIsKnownInAContainer) {
  EXPECT_EQ(work_of("ksoftirqd/3", "sh", allowed_cpus()), std::nullopt);
}

}  // namespace
}  // namespace tw
