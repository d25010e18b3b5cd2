#include "game_host/core_hold.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <thread>

#include "game_host/spawner.h"

namespace tw {
namespace {

class CoreHoldTest : public testing::Test {
 protected:
  ~CoreHoldTest() override { sched_setaffinity(0, sizeof usual_, &usual_); }

  void SetUp() override {
    if (CPU_COUNT(&usual_) < 2) GTEST_SKIP() << "It needs two cores";
  }

  static cpu_set_t allowed() {
    cpu_set_t cores;
    sched_getaffinity(0, sizeof cores, &cores);
    return cores;
  }

  static bool is_only_on(int core) {
    const cpu_set_t cores = allowed();
    return CPU_COUNT(&cores) == 1 && CPU_ISSET(core, &cores);
  }

  [[nodiscard]] int other_than(int core) const {
    int other = 0;
    while (other == core || !CPU_ISSET(other, &usual_)) ++other;
    return other;
  }

  cpu_set_t usual_ = allowed();
  CoreHold hold_;
};

TEST_F(CoreHoldTest, AThreadStaysUntilItIsReleased) {
  std::jthread([this] {
    const int core = hold_.take();
    EXPECT_EQ(hold_.take(), core);
    EXPECT_TRUE(is_only_on(core));
    hold_.release();
    const cpu_set_t after = allowed();
    EXPECT_TRUE(CPU_EQUAL(&after, &usual_));
  }).join();
}

TEST_F(CoreHoldTest, AThreadThatWasMovedMeanwhileStaysWhereItWasPut) {
  for (const bool takes_again : {false, true}) {
    std::jthread([&] {
      const int other = other_than(hold_.take());
      ASSERT_TRUE(pin(0, other));
      if (takes_again) {
        EXPECT_EQ(hold_.take(), other);
      }
      hold_.release();
      EXPECT_TRUE(is_only_on(other));
    }).join();
  }
}

TEST_F(CoreHoldTest, SoDoesOneWhoseProcessWasConfinedToThatVeryCore) {
  std::jthread([this] {
    const int core = hold_.take();
    ASSERT_TRUE(pin(getpid(), core));
    hold_.release();
    EXPECT_TRUE(is_only_on(core));
  }).join();
}

}  // namespace
}  // namespace tw
