// A thread goes on while one of its children cannot run.
#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sys/ptrace.h>
#include <sys/wait.h>

#include <fstream>

#include "game_host/child_process.h"
#include "net/clock.h"
#include "net/process_tree.h"
#include "tests/base/known_bug.h"
#include "tests/base/scratch.h"
#include "tests/game/hosted.h"

namespace tw {
namespace {

bool is_a_games_process(pid_t process) {
  std::string name;
  std::ifstream(fmt::format("/proc/{}/comm", process)) >> name;
  return name == "sleep";
}

/// Each has a build of its own, and so knows that build's spawner.
class SlowStart : public testing::Test {
 protected:
  void load(const char* module, const char* options) {
    const std::vector<pid_t> earlier = net::descendants_of(getpid());
    game_ = load_build(module, options).game;
    for (const pid_t process : net::descendants_of(getpid())) {
      if (spawner_ == 0 && std::ranges::count(earlier, process) == 0) spawner_ = process;
    }
    ASSERT_TRUE(game_ && spawner_ != 0);
  }

  [[nodiscard]] HostedStates blank_states(const MatchId& match = {}) {
    HostedStates states(Bytes(game_->table().state_bytes));
    states.run_in({*game_, host_, 0, match});
    return states;
  }

  std::shared_ptr<const Game> game_;
  pid_t spawner_ = 0;
  ProcessHost host_;
};

TEST_F(SlowStart, ASpawnerThatIsStoppedIsReplacedAndNobodyWaitsForIt) {
  ASSERT_NO_FATAL_FAILURE(load(VANDAL_MODULE, "1101"));
  kill(spawner_, SIGSTOP);
  waitpid(spawner_, nullptr, WUNTRACED);
  FirstState first({*game_, host_}, {.players = {{}}});
  EXPECT_FALSE(first.poll());
  while (!first.poll()) std::this_thread::sleep_for(100us);
  EXPECT_FALSE(first.refusal);
}

/// Within 20 s.
bool comes_to_pass(const std::function<bool()>& condition) {
  for (int look = 0; look < 20'000 && !condition(); ++look) std::this_thread::sleep_for(1ms);
  return condition();
}

TEST_F(SlowStart, F724AKilledSpawnerIsReplacedUnaskedThoughItsGamesProcessHoldsItsSocket) {
  ASSERT_NO_FATAL_FAILURE(load(VANDAL_MODULE, "1104 process"));
  const pid_t holder = net::descendants_of(spawner_).at(0);
  kill(spawner_, SIGKILL);
  std::vector<pid_t> started;
  const std::vector<pid_t> earlier = net::descendants_of(getpid());
  EXPECT_TRUE(comes_to_pass([&] {
    revive_spawner(*game_);
    started = net::descendants_of(getpid());
    std::erase_if(started, [&](pid_t process) { return std::ranges::count(earlier, process) != 0; });
    return std::ranges::any_of(started, is_a_games_process);
  }));
  kill(holder, SIGKILL);
  for (const pid_t process : started) {
    if (is_a_games_process(process)) kill(process, SIGKILL);
  }
}

TEST_F(SlowStart, F724AModuleThatNoLongerLoadsIsTriedEverLessOften) {
  const ScratchFolder scratch;
  const std::filesystem::path loads = scratch.path / "loads";
  ASSERT_NO_FATAL_FAILURE(load(VANDAL_MODULE, ("1108 once=" + loads.string()).c_str()));
  const Instant began = net::now();
  kill(spawner_, SIGKILL);
  for (int request = 0; request < 60; ++request) {
    ChildProcess child(static_cast<Spawner&>(*game_->build()), spawning::Tenancy::kAlone);
    while (!child.end()) child.exchange(10ms, {});
  }
  EXPECT_LT(file_size(loads), 12 + (net::now() - began) / 1s);
  EXPECT_TRUE(comes_to_pass([&, told = false]() mutable {
    return told |= revive_spawner(*game_) == "it called exit(7) as it loaded";
  }));
}

/// Any second load fails, so a child starts only if it waits for none.
TEST_F(SlowStart, AChildThatIsAskedForAsItsSpawnerDiesWaitsForNoLoad) {
  const ScratchFolder scratch;
  ASSERT_NO_FATAL_FAILURE(load(VANDAL_MODULE, ("1109 once=" + (scratch.path / "loads").string()).c_str()));
  const auto starts = [&] {
    ChildProcess child(static_cast<Spawner&>(*game_->build()), spawning::Tenancy::kAlone);
    while (!child.end() && !child.has_started()) child.exchange(10ms, {});
    return child.has_started();
  };
  ASSERT_TRUE(starts());
  kill(spawner_, SIGKILL);
  siginfo_t death{};
  ASSERT_EQ(waitid(P_PID, spawner_, &death, WEXITED | WNOWAIT), 0);
  const bool has_started = starts();
  KNOWN_BUG("F724") EXPECT_TRUE(has_started);
}

TEST_F(SlowStart, F725AProcessThatAGameStartsAsItLoadsHeedsSigterm) {
  ASSERT_NO_FATAL_FAILURE(load(VANDAL_MODULE, "1105 process"));
  const pid_t process = net::descendants_of(spawner_).at(0);
  ASSERT_TRUE(comes_to_pass([&] { return is_a_games_process(process); }));
  for (const pid_t each : {spawner_, process}) kill(each, SIGTERM);
  EXPECT_TRUE(comes_to_pass([&] { return net::descendants_of(spawner_).empty(); }));
  EXPECT_FALSE(is_stopped(spawner_));
}

TEST_F(SlowStart, F725SoDoesOneThatItOnlyForks) {
  ASSERT_NO_FATAL_FAILURE(load(VANDAL_MODULE, "1107 forked process"));
  kill(net::descendants_of(spawner_).at(0), SIGTERM);
  EXPECT_TRUE(comes_to_pass([&] { return net::descendants_of(spawner_).empty(); }));
}

TEST_F(SlowStart, F733AGameLoadsThoughItsRelayIgnoresSigchld) {
  std::signal(SIGCHLD, SIG_IGN);
  const LoadedGame loaded = load_build(VANDAL_MODULE, "1106");
  std::signal(SIGCHLD, SIG_DFL);
  EXPECT_EQ(loaded.error, "");
}

TEST_F(SlowStart, AChildWhoseDeathAStoppedSpawnerCannotTellIsReplaced) {
  ASSERT_NO_FATAL_FAILURE(load(VANDAL_MODULE, "1103"));
  HostedStates states = blank_states();
  ASSERT_TRUE(states.is_over(0));
  kill(spawner_, SIGSTOP);
  waitpid(spawner_, nullptr, WUNTRACED);
  kill(net::descendants_of(spawner_).at(0), SIGKILL);
  EXPECT_TRUE(states.view(0, 0));
}

TEST_F(SlowStart, AThreadWithOthersToServeDoesNotWaitForAModuleToLoad) {
  ASSERT_NO_FATAL_FAILURE(load(VANDAL_MODULE, "1000 slow runtime"));
  int waits = 0;
  ProcessHost host([&] { ++waits; });
  HostedStates states(Bytes(game_->table().state_bytes));
  states.run_in({*game_, host});
  EXPECT_FALSE(states.view(0, 0));
  EXPECT_EQ(states.take_failure().kind, HostedStates::Failure::Kind::kUnavailable);
  waits = 0;
  states.plan({.number = 1});
  states.queue_steps({});
  states.await();
  EXPECT_EQ(waits, 0) << "It has waited in vain once";
  while (!states.is_ready()) std::this_thread::sleep_for(1ms);
  EXPECT_TRUE(states.view(0, 0));
  EXPECT_EQ(host.counters().lost, 0U);
}

TEST_F(SlowStart, AStandbyThatLosesItsChildInMidReplayDoesWait) {
  ASSERT_NO_FATAL_FAILURE(load(VANDAL_MODULE, "1001 slow runtime"));
  ProcessHost host([] {});
  HostedStates states(Bytes(game_->table().state_bytes));
  states.run_in({*game_, host});
  states.plan({.number = 1});
  EXPECT_TRUE(states.step_in_place());
}

TEST_F(SlowStart, AModuleWithThreadsIsLoadedOnceForAllOfAMatchsSlots) {
  ASSERT_NO_FATAL_FAILURE(load(WRECKER_MODULE, "runtime-for-slots"));
  const MatchId match{{1}};
  const auto kept = HostedGame(*game_, host_, GameHost::kOffBeat, match).open();
  const std::uint64_t started = host_.counters().started;
  for (int copy = 0; copy < 3; ++copy) EXPECT_TRUE(blank_states(match).view(0, 0));
  EXPECT_EQ(host_.counters().started, started);
  EXPECT_TRUE(blank_states(MatchId{{2}}).view(0, 0));
  EXPECT_EQ(host_.counters().started, started + 1);
}

TEST_F(SlowStart, AChildThatADebuggerStopsIsReplaced) {
  ASSERT_NO_FATAL_FAILURE(load(VANDAL_MODULE, "1102"));
  HostedStates states = blank_states();
  ASSERT_TRUE(states.is_over(0));
  const pid_t child = net::descendants_of(spawner_).at(0);
  if (ptrace(PTRACE_ATTACH, child, nullptr, nullptr) != 0) GTEST_SKIP() << "this machine allows no debugger";
  waitpid(child, nullptr, 0);
  EXPECT_TRUE(states.view(0, 0));
  EXPECT_EQ(host_.counters().lost, 1U);
  waitpid(child, nullptr, 0);
}

}  // namespace
}  // namespace tw
