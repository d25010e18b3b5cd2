#include "game/guard.h"

#include <gmock/gmock.h>
#include <sched.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "game/hang_watch.h"
#include "tests/game/hosted.h"

namespace tw {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

/// Makes every call of a match up to the faulty tick, as a tool does. Returns the failure, or "".
std::string play(const std::string& fault) {
  const std::shared_ptr<const Game> game = load_game(FAULTY_MODULE, fault).game;
  const HangWatch watch;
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
// That sanitizer holds the signal back, or runs the handler itself.
#ifndef TW_THREAD_SANITIZER
    {"spin", "step did not return within 50 ms"},
    {"sleep", "step did not return within 50 ms"},
#endif
    {"many-events", "step returned the event count 33"},
    {"big-event", "step gave an event the size 65"},
    {"event-scope", "step gave an event the scope 3"},
    {"init-segfault", "init made a bad memory access"},
    {"wild-complaint", "init made a bad memory access"},
    {"view-segfault", "view made a bad memory access"},
    {"result-segfault", "result made a bad memory access"},
    {"big-outcome", "result gave its outcome the size 4097"},
};

std::string play_in_child(const std::string& fault) {
  return first_failure(*load_build(FAULTY_MODULE, fault).game, 20);
}

void expect_each_failure_to_be_survived() {
  for (const auto& [fault, failure] : kFailures) {
    EXPECT_THAT(play(fault), StartsWith(failure)) << fault;
    EXPECT_EQ(play(""), "") << "after " << fault;
    EXPECT_THAT(play_in_child(fault), StartsWith(failure)) << fault;
    EXPECT_EQ(play_in_child(""), "") << "after " << fault;
  }
}

TEST(Guard, SurvivesEachFailureAgainAndAgain) {
  for (int round = 0; round < 3; ++round) expect_each_failure_to_be_survived();
}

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
    EXPECT_EQ(play_in_child("slow"), "");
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
    const HangWatch watch;
    const bool returned = guarded("step", [] {
      for (int pause = 0; pause < 8; ++pause) raise(SIGSTOP);
    });
    _exit(returned ? 0 : 1);
  };
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(be_paused(), testing::ExitedWithCode(0), "");
}

TEST(Guard, ACallThatNobodyWatchesMayTakeItsTime) {
  const auto load_assets = [] { std::this_thread::sleep_for(3 * kGameCallTimeMax); };
  EXPECT_TRUE(guarded("tw_game_entry", load_assets));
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
