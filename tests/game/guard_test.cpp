#include "game/guard.h"

#include <gmock/gmock.h>
#include <sched.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "game/module.h"
#include "game/watchdog.h"

namespace tw {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

/// Makes every call of a match up to the faulty tick. Returns the failure, or "".
std::string play(const std::string& fault) {
  const std::shared_ptr<const Game> game = load_game(FAULTY_MODULE, fault).game;
  Bytes state;
  Bytes view(game->table().view_bytes);
  std::vector<tw_game_event> events;
  if (const auto complaint = game->init({.players = {{}}}, state)) return *complaint;
  for (std::uint32_t tick = 19; tick <= 21; ++tick) {
    if (!game->step(state, {.number = tick}, events) || !game->view(state, {}, view) ||
        !game->is_over(state).has_value() || !game->outcome(state)) {
      return Game::last_failure();
    }
  }
  return "";
}

const std::vector<std::pair<std::string, std::string>> kFailures{
    {"segfault", "step made a bad memory access at module+0x"},
    {"abort", "step aborted"},
    {"trap", "step hit a trap"},
    {"stack", "step overflowed the stack"},
    {"divide", "step divided by zero"},
    {"throw", "step threw an exception: no such weapon"},
    {"throw-int", "step threw an exception"},
// That sanitizer runs the handler itself, and jumping out of it leaves every signal blocked for good.
#ifndef TW_THREAD_SANITIZER
    {"spin", "step did not return within 50 ms"},
#endif
    {"sleep", "step did not return within 50 ms"},
    {"many-events", "step returned the event count 33"},
    {"big-event", "step gave an event the size 65"},
    {"event-scope", "step gave an event the scope 3"},
    {"init-segfault", "init made a bad memory access"},
    {"wild-complaint", "init made a bad memory access"},
    {"view-segfault", "view made a bad memory access"},
    {"result-segfault", "result made a bad memory access"},
    {"big-outcome", "result gave its outcome the size 4097"},
};

void expect_each_failure_to_be_survived() {
  for (const auto& [fault, failure] : kFailures) {
    EXPECT_THAT(play(fault), StartsWith(failure)) << fault;
    EXPECT_EQ(play(""), "") << "after " << fault;
  }
}

TEST(Guard, SurvivesEachFailureAgainAndAgain) {
  for (int round = 0; round < 3; ++round) expect_each_failure_to_be_survived();
}

TEST(Guard, TellsOfACallThatDragsOnButNotForEver) {
  std::atomic<int> told = 0;
  std::jthread([&] {
    on_long_call([&] { ++told; });
    EXPECT_TRUE(guarded(
        "load", [] { std::this_thread::sleep_for(50ms); }, Deadline::kNone));
    EXPECT_EQ(told, 0);
    EXPECT_THAT(play("sleep"), HasSubstr("did not return"));
    EXPECT_GE(told, 4);

    // As for a thread that gets no core, and so is never charged.
    told = 0;
    sigset_t all;
    sigfillset(&all);
    pthread_sigmask(SIG_BLOCK, &all, nullptr);
    EXPECT_TRUE(guarded("step", [] { std::this_thread::sleep_for(300ms); }));
    EXPECT_LE(told, 5);
  }).join();
}

#ifndef TW_THREAD_SANITIZER  // It gives no call time to get out of a library.
Duration time_on(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

TEST(Guard, GoesOnTellingOfACallThatIsLetFinishALibrarysFunction) {
  std::atomic<int> told = 0;
  std::atomic<bool> is_over = false;
  std::jthread([&] {
    clockid_t own_cpu{};
    ASSERT_EQ(pthread_getcpuclockid(pthread_self(), &own_cpu), 0);
    // The watchdog waits for the call, so that it becomes overdue however little of a core it gets.
    on_long_call([&, own_cpu] {
      ++told;
      const Duration until = time_on(own_cpu) + 2 * kWatchPeriod;
      while (!is_over && time_on(own_cpu) < until) std::this_thread::sleep_for(1ms);
    });
    pthread_spinlock_t taken{};
    pthread_spin_init(&taken, PTHREAD_PROCESS_PRIVATE);
    pthread_spin_lock(&taken);
    EXPECT_FALSE(guarded("step", [&] { pthread_spin_lock(&taken); }));
    is_over = true;
  }).join();
  EXPECT_GT(told, kGameCallTimeMax / kWatchPeriod);
}
#endif

TEST(Guard, SurvivesOnManyThreadsAtOnceThoughTheyBlockSignals) {
  std::vector<std::jthread> threads(8);
  for (std::jthread& thread : threads) {
    thread = std::jthread([] {
      sigset_t all;
      sigfillset(&all);
      pthread_sigmask(SIG_BLOCK, &all, nullptr);
      expect_each_failure_to_be_survived();
    });
  }
}

/// The step needs 25 ms of CPU, and gets a twelfth of a core.
TEST(Guard, AStarvedThreadIsNotHung) {
  ASSERT_EQ(play(""), "");
  cpu_set_t one_core;
  CPU_ZERO(&one_core);
  CPU_SET(sched_getcpu(), &one_core);
  const auto crowd_in = [&] { ASSERT_EQ(sched_setaffinity(0, sizeof one_core, &one_core), 0); };
  std::vector<std::jthread> hogs(11);
  for (std::jthread& hog : hogs) {
    hog = std::jthread([&](const std::stop_token& stop) {
      crowd_in();
      while (!stop.stop_requested()) continue;
    });
  }
  std::jthread([&] {
    crowd_in();
    EXPECT_EQ(play("slow"), "");
  }).join();
}

/// A process stops eight times in one call, and a child of its own wakes it every 100 ms.
TEST(Guard, APausedProcessIsNotHung) {
  const auto be_paused = [] {
    const pid_t self = getpid();
    if (fork() == 0) {
      while (getppid() == self) {
        kill(self, SIGCONT);
        std::this_thread::sleep_for(2 * kGameCallTimeMax);
      }
      _exit(0);
    }
    const bool returned = guarded("step", [] {
      for (int pause = 0; pause < 8; ++pause) raise(SIGSTOP);
    });
    _exit(returned ? 0 : 1);
  };
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(be_paused(), testing::ExitedWithCode(0), "");
}

TEST(Guard, ACallWithNoDeadlineMayTakeItsTime) {
  const auto load_assets = [] { std::this_thread::sleep_for(3 * kGameCallTimeMax); };
  EXPECT_TRUE(guarded("tw_game_entry", load_assets, Deadline::kNone));
}

TEST(Guard, OurOwnCrashesStayFatal) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const auto crash_unguarded = [](const char* fault) {
    EXPECT_THAT(play(fault), HasSubstr("step"));
    std::array<std::uint64_t, 2> state{};
    const tw_tick tick{.number = 20};
    tw_game_event event;
    load_game(FAULTY_MODULE, fault).game->table().step(state.data(), &tick, &event);
  };
  EXPECT_DEATH(crash_unguarded("segfault"), "");
  EXPECT_DEATH(crash_unguarded("divide"), "");
  EXPECT_DEATH(crash_unguarded("trap"), "");
  EXPECT_EXIT(crash_unguarded("abort"), testing::KilledBySignal(SIGABRT), "");
}

TEST(Guard, AnOperatorsSignalIsNotBlamedOnTheGame) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(std::ignore = guarded("step", [] { kill(getpid(), SIGABRT); }),
              testing::KilledBySignal(SIGABRT), "");
}

}  // namespace
}  // namespace tw
