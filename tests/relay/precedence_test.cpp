#include "relay/precedence.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <thread>

namespace tw {
namespace {

constexpr Instant kStart{1h};

int priority_of(pthread_t thread) {
  int policy = 0;
  sched_param settings{};
  pthread_getschedparam(thread, &policy, &settings);
  return policy == SCHED_FIFO ? settings.sched_priority : 0;
}

/// Each test has a thread of its own, which stands for a shard's.
class PrecedenceTest : public testing::Test {
 protected:
  void SetUp() override {
    bool allowed = false;
    std::jthread([&] {
      const sched_param settings{2};
      allowed = pthread_setschedparam(pthread_self(), SCHED_FIFO, &settings) == 0;
    }).join();
    if (!allowed) GTEST_SKIP() << "This process may not run in real time";
  }

  static void as_a_shard(const auto& test) { std::jthread(test).join(); }

  /// Returns the rest that it is told to take, in turns of a millisecond.
  Duration run_for(Duration span, bool control_is_served, Duration slept_in_each = {}) {
    Duration rest{};
    for (const Instant end = now_ + span; now_ < end; now_ += 1ms) {
      if (control_is_served) precedence_.renew(now_);
      rest += precedence_.review(now_, slept_in_each);
    }
    return rest;
  }

  Precedence precedence_;
  Instant now_ = kStart;
};

TEST_F(PrecedenceTest, AShardRunsAheadOfOrdinaryThreadsAndOfItsGames) {
  as_a_shard([&] {
    run_for(10ms, true);
    EXPECT_TRUE(precedence_.is_held());
    EXPECT_GT(priority_of(pthread_self()), 1);
  });
}

TEST_F(PrecedenceTest, ItStepsBackForAWhileWhenTheControlThreadStarves) {
  as_a_shard([&] {
    run_for(10ms, true);
    run_for(200ms, false);
    EXPECT_EQ(priority_of(pthread_self()), 0);
    run_for(3s, true);
    EXPECT_FALSE(precedence_.is_held());
    run_for(3s, true);
    EXPECT_GT(priority_of(pthread_self()), 0);
  });
}

TEST_F(PrecedenceTest, ItRestsOnlyIfItDoesNotSleep) {
  as_a_shard([&] {
    run_for(10ms, true);
    EXPECT_EQ(run_for(1s, true, 100us), 0ms);
    const Duration rest = run_for(1s, true);
    EXPECT_GT(rest, 55ms);
    EXPECT_LT(rest, 70ms);
  });
}

}  // namespace
}  // namespace tw
