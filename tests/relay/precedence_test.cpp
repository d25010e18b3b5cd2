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
    Duration rests{};
    in_real_time_ = {};
    for (const Instant end = now_ + span; now_ < end;) {
      if (control_is_served) precedence_.renew(now_);
      if (now_.time_since_epoch() % 50ms < 1ms) precedence_.note_kernel_work(kernel_work_);
      const Instant finished = now_ + 1ms - slept_in_each;
      if (priority_of(pthread_self()) > 0) in_real_time_ += finished - now_;
      const Duration rest = precedence_.review(finished);
      rests += rest;
      now_ = finished + std::max(rest, slept_in_each);
      precedence_.slept(now_ - finished);
    }
    return rests;
  }

  Precedence precedence_;
  Instant now_ = kStart;
  std::optional<double> kernel_work_ = 0;
  Duration in_real_time_{};  ///< Its work in the last run.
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

TEST_F(PrecedenceTest, ButFirstItRestsForLonger) {
  as_a_shard([&] {
    run_for(10ms, true);
    EXPECT_GT(run_for(145ms, false), 15ms);
    EXPECT_TRUE(precedence_.is_held());
    EXPECT_LT(run_for(145ms, true), 10ms);
  });
}

TEST_F(PrecedenceTest, OneThatTheOperatorHasRaisedIsLeftSo) {
  as_a_shard([&] {
    const sched_param raised{3};
    if (sched_setscheduler(0, SCHED_FIFO, &raised) != 0) GTEST_SKIP() << "needs the right to that priority";
    kernel_work_.reset();
    run_for(12s, true, 200us);
    EXPECT_TRUE(precedence_.is_held());
    EXPECT_EQ(sched_getscheduler(0), SCHED_FIFO);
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

TEST_F(PrecedenceTest, ItNeverHasRealTimeBesideAnOrdinaryReceiverOrWhereItCannotSeeOne) {
  for (const std::optional<double> work : {std::optional(0.02), std::optional<double>()}) {
    as_a_shard([&] {
      kernel_work_ = work;
      run_for(12s, true, 600us);
      EXPECT_EQ(in_real_time_, 0ms);
    });
  }
}

TEST_F(PrecedenceTest, ItStepsBackAtTheFirstSignOfAReceiverAndReturnsWhenThatIsIdle) {
  as_a_shard([&] {
    run_for(1s, true, 200us);
    ASSERT_TRUE(precedence_.is_held());
    precedence_.note_kernel_work(0.06);
    static_cast<void>(precedence_.review(now_));
    EXPECT_EQ(priority_of(pthread_self()), 0);
    run_for(1s, true, 200us);
    EXPECT_TRUE(precedence_.is_held());
  });
}

TEST_F(PrecedenceTest, TheKernelsOddJobsCostItNothing) {
  as_a_shard([&] {
    kernel_work_ = 0.002;
    run_for(1s, true, 200us);
    precedence_.note_kernel_work(0.02);
    run_for(1s, true, 200us);
    EXPECT_EQ(in_real_time_, 800ms);
  });
}

}  // namespace
}  // namespace tw
