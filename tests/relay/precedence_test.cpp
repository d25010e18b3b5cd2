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

  /// In turns of a millisecond. Returns how much of that was in real time.
  Duration run_for(Duration span, bool control_is_served, Duration slept_in_each = 1ms) {
    Duration held{};
    for (const Instant end = now_ + span; now_ < end; now_ += 1ms) {
      if (priority_of(pthread_self()) > 0) held += 1ms;
      if (control_is_served) precedence_.renew(now_);
      precedence_.review(now_, slept_ += slept_in_each);
    }
    return held;
  }

  Precedence precedence_;
  Instant now_ = kStart;
  Duration slept_{};
};

TEST_F(PrecedenceTest, AShardRunsAheadOfOrdinaryThreadsAndOfItsGames) {
  as_a_shard([&] {
    run_for(10ms, true);
    EXPECT_TRUE(precedence_.is_allowed());
    EXPECT_GT(priority_of(pthread_self()), 1);
  });
}

TEST_F(PrecedenceTest, ItStepsBackForAWhileWhenTheControlThreadStarves) {
  as_a_shard([&] {
    run_for(10ms, true);
    run_for(200ms, false);
    EXPECT_EQ(priority_of(pthread_self()), 0);
    run_for(3s, true);
    EXPECT_EQ(priority_of(pthread_self()), 0);
    run_for(3s, true);
    EXPECT_GT(priority_of(pthread_self()), 0);
  });
}

TEST_F(PrecedenceTest, ItIsInRealTimeOnlyWhileItSleepsForHalfOfItsTime) {
  as_a_shard([&] {
    run_for(10ms, true);
    EXPECT_EQ(run_for(1s, true, 550us), 1s);
    EXPECT_EQ(run_for(1s, true, 0us), 4ms) << "earlier sleep buys no longer burst";
    run_for(10ms, true);
    EXPECT_EQ(run_for(1s, true, 400us), 20ms);
  });
}

}  // namespace
}  // namespace tw
