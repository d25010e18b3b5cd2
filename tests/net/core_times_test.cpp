#include "net/core_times.h"

#include <gtest/gtest.h>

#include <fstream>
#include <sstream>

namespace tw::net {
namespace {

TEST(CoreTimes, AreByNumberThoughACoreIsOffline) {
  std::istringstream stat(
      "cpu  7 30 500 7000 90 0 4 0 0 0\n"
      "cpu0 3 10 200 3000 40 0 2 0 0 0\n"
      "cpu2 4 20 300 4000 50 0 2 0 0 0\n"
      "intr 1 2 3 4 5 6 7\n");
  const std::map<int, CoreTimes> cores = read_core_times(stat);
  ASSERT_EQ(cores.size(), 2);
  EXPECT_EQ(cores.at(2).idle, 40'500ms);
  EXPECT_EQ(cores.at(2).user, 240ms);
}

TEST(CoreTimes, ThisKernelGivesThem) {
  std::ifstream stat("/proc/stat");
  EXPECT_TRUE(read_core_times(stat).contains(sched_getcpu()));
  while (user_time_of(pthread_self()) == Duration{}) {
    for (volatile int spin = 0; spin < 100'000;) spin = spin + 1;
  }
}

TEST(CoreTimes, ThreadsThatAreNotPinnedShareThoseOfTheCoresThatTheyMayUse) {
  const std::map<int, net::CoreTimes> cores{
      {0, {.idle = 9s, .user = 9s}}, {1, {.idle = 1s, .user = 2s}}, {2, {.idle = 2s, .user = 4s}}};
  const net::CoreTimes share = net::share_of(cores, std::vector{1, 2, 7}, 3);
  EXPECT_EQ(share.idle, 1s);
  EXPECT_EQ(share.user, 2s);
}

}  // namespace
}  // namespace tw::net
