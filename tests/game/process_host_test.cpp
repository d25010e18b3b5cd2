// Matches that share a child with one that does harm have the very states that they would have had without
// it.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <fstream>
#include <thread>

#include "net/process_tree.h"
#include "tests/base/known_bug.h"
#include "tests/game/hosted.h"

namespace tw {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

/// A small state, one that is checked though it marks its writes, and one that also has fences of its own.
constexpr std::array kSizes{"1000", "1000 marks", "20000 marks"};

/// Matches on one host, which advance in batches as a beat's do.
class Batch {
 public:
  struct Match {
    HostedStates states;
    std::uint32_t oldest = 0;
    std::uint32_t tick = 0;
    std::vector<Bytes> ticks;  ///< The hash, view and events of each.
    std::optional<std::string> fault;
  };

  explicit Batch(GameHost& host) : host_(host) {}

  Match& add(const Game& game, std::uint64_t seed, std::string_view setup = "") {
    FirstState first({game, host_}, {seed, {setup.begin(), setup.end()}, {{}}});
    while (!first.poll()) std::this_thread::sleep_for(100us);
    EXPECT_FALSE(first.refusal);
    Match& match = matches.emplace_back(Match{{first.state, first.primer}});
    match.states.run_in({game, host_, 0});
    return match;
  }

  /// Says whether any match has further to go.
  bool advance(std::uint32_t last) {
    for (Match& match : matches) {
      if (match.fault || match.tick == last || match.states.is_busy()) continue;
      // Every third tick comes with a rewind.
      if (match.tick % 3 == 0) match.states.drop_after(0);
      for (auto tick = static_cast<std::uint32_t>(match.oldest + match.states.newest()); tick <= match.tick;
           ++tick) {
        const tw_input input{.seq = tick};
        match.states.plan({.number = tick + 1, .input_count = 1, .inputs = &input});
      }
      match.states.queue_steps({.viewers = 1});
    }
    host_.run();
    for (Match& match : matches) take_stock(match);
    return std::ranges::any_of(matches,
                               [&](const Match& match) { return !match.fault && match.tick < last; });
  }

  void play_until(std::uint32_t last) {
    while (advance(last)) std::this_thread::sleep_for(100us);
  }

  std::deque<Match> matches;

 private:
  static void take_stock(Match& match) {
    HostedStates& states = match.states;
    if (match.fault || states.is_busy()) return;
    if (states.failure()) match.fault = states.failure()->cause;
    if (states.losses() >= GameHost::kLossesMax) match.fault = "it was given up";
    const std::size_t at = states.newest();
    if (match.fault || match.oldest + at <= match.tick) return;
    const ByteView events(reinterpret_cast<const std::uint8_t*>(states.emitted(at).data()),
                          states.emitted(at).size_bytes());
    match.ticks.push_back(
        encode(states.hash(at), states.has_view(at, 0) ? *states.view(at, 0) : ByteView{}, events));
    ++match.tick;
    if (at < 3) return;
    states.forget(1);
    ++match.oldest;
  }

  GameHost& host_;
};

std::vector<pid_t> processes_named(std::string_view name, pid_t under = getpid()) {
  std::vector<pid_t> found = net::descendants_of(under);
  std::erase_if(found, [&](pid_t process) {
    std::string its;
    std::ifstream(fmt::format("/proc/{}/comm", process)) >> its;
    return its != name;
  });
  return found;
}

class Neighbourhood : public testing::Test {
 protected:
  static constexpr std::uint32_t kTicks = 12;
  static constexpr std::uint64_t kInnocents = 8;

  void use(const char* module, const char* options) {
    game_ = load_build(module, options).game;
    ASSERT_TRUE(game_) << load_build(module, options).error;
    Batch undisturbed(DirectHost::of_this_thread());
    for (std::uint64_t seed = 0; seed < kInnocents; ++seed)
      undisturbed.add(*load_game(module, options).game, seed);
    undisturbed.play_until(kTicks);
    expected_.clear();
    for (const Batch::Match& match : undisturbed.matches) expected_.push_back(match.ticks);
  }

  /// Plays one match with that setup amid innocent ones, and returns its fault.
  std::string play(
      std::string_view setup, std::uint64_t seed = 99, const std::function<void()>& halfway = [] {}) {
    ProcessHost host;
    Batch batch(host);
    std::vector<Batch::Match*> innocents;
    Batch::Match* odd = nullptr;
    while (innocents.size() < kInnocents) {
      if (innocents.size() == kInnocents / 2) odd = &batch.add(*game_, seed, setup);
      innocents.push_back(&batch.add(*game_, innocents.size()));
    }
    batch.play_until(kTicks / 2);
    halfway();
    batch.play_until(kTicks);
    for (std::size_t index = 0; index < kInnocents; ++index) {
      EXPECT_EQ(innocents[index]->fault, std::nullopt) << setup << ", seed " << seed;
      EXPECT_TRUE(innocents[index]->ticks == expected_[index]) << setup << ", seed " << seed;
    }
    counters_ = host.counters();
    return odd->fault.value_or("");
  }

  std::shared_ptr<const Game> game_;
  std::vector<std::vector<Bytes>> expected_;
  ProcessHost::Counters counters_;
};

TEST_F(Neighbourhood, SoundMatchesShareAChildWhoseTimeIsCounted) {
  for (const char* const size : {"1000", "20000 marks", "200000"}) {
    use(VANDAL_MODULE, size);
    EXPECT_EQ(play(""), "");
    EXPECT_EQ(counters_.started, 2U) << "One for births, and one for the beat";
    EXPECT_GT(counters_.cpu, Duration{});
    EXPECT_EQ(game_->process_bytes(), 0U);
  }
}

TEST_F(Neighbourhood, TheLargestStatesPassThroughTheMailbox) {
  use(VANDAL_MODULE, "4194304 marks");
  EXPECT_THAT(play("crash 5"), StartsWith("step hit a trap"));
  EXPECT_EQ(counters_.lost, 1U);
}

TEST_F(Neighbourhood, OnlyTheMatchThatFailsEnds) {
  for (const char* const size : kSizes) {
    use(VANDAL_MODULE, size);
    for (const char* const setup : {"crash 5", "locked-crash 5"})
      EXPECT_THAT(play(setup), StartsWith("step hit a trap"));
    for (const char* const setup : {"hang 5", "locked-hang 5", "sleep 5"})
      EXPECT_THAT(play(setup), HasSubstr("did not return within 50 ms"));
    EXPECT_EQ(play("exit 5"), "step called exit(3)");
    EXPECT_EQ(play("write 5"), "a call damaged its process");
  }
}

TEST_F(Neighbourhood, AFaultAmidAChainOfChildrenCostsOnlyItsOwn) {
  use(VANDAL_MODULE, "70000 marks");
  for (const auto& [setup, cause] : {std::pair{"crash 5", "step hit a trap"},
                                     {"hang 5", "step did not return within 50 ms"},
                                     {"sleep 5", "step did not return within 50 ms"},
                                     {"write 5", "a call damaged its process"}}) {
    EXPECT_THAT(play(setup), StartsWith(cause));
    EXPECT_EQ(counters_.lost, 1U) << setup;
  }
}

TEST_F(Neighbourhood, WhatOneMatchLeavesInItsProcessReachesNoOther) {
  for (const char* const size : kSizes) {
    use(VANDAL_MODULE, size);
    for (const char* const setup : {"global 5", "local 5", "kept-pointer 5", "close 5"})
      EXPECT_EQ(play(setup), "");
#ifndef TW_SANITIZED  // They have a heap of their own, and their own idea of the stack.
    for (const char* const setup : {"asset 5", "mapped 5", "heap 5", "unset-pointer 5"})
      EXPECT_EQ(play(setup), "");
#endif
  }
}

#ifndef TW_SANITIZED
TEST(ProcessHost, ALargerBlockHoldsNothingThatAnotherMatchWrotePastItsOwn) {
  const auto game = load_build(VANDAL_MODULE, "1000").game;
  ProcessHost host;
  Batch batch(host);
  batch.add(*game, 1, "overrun-heap 1");
  batch.add(*game, 2, "far-heap 1");
  batch.play_until(6);
  EXPECT_EQ(host.counters().lost, 0U);
}

TEST(ProcessHost, AMatchThatKeepsABlockOrAKeysValueHasItsOwnProcessForGood) {
  for (const auto& [options, setup] : {std::pair{"1013", "kept-block 1"}, {"1014", "keyed 1"}}) {
    const auto game = load_build(VANDAL_MODULE, options).game;
    ProcessHost host;
    Batch batch(host);
    const Batch::Match& match = batch.add(*game, 1, setup);
    batch.play_until(10);
    EXPECT_EQ(match.fault, std::nullopt);
    EXPECT_GT(game->process_bytes(), 0U) << setup;
  }
}

TEST_F(Neighbourhood, AMatchFindsNothingOfAnothersInTheHeap) {
  use(VANDAL_MODULE, "1000");
  EXPECT_EQ(play("stale-heap 5"), "");
  EXPECT_EQ(counters_.lost, 0U);
}

TEST_F(Neighbourhood, AssetsThatAThreadLoadedAreAsSafe) {
  use(VANDAL_MODULE, "1000 thread");
  EXPECT_EQ(play("asset 5"), "");
}

TEST_F(Neighbourhood, RandomWildWritesChangeNoInnocentMatch) {
  for (const char* const size : kSizes) {
    use(VANDAL_MODULE, size);
    int harmful = 0;
    for (std::uint64_t seed = 1; seed <= 200 && !HasFailure(); ++seed) {
      play("wild 5", seed);
      harmful += counters_.lost > 0 ? 1 : 0;
    }
    EXPECT_GT(harmful, 50) << size;
  }
}

/// It is given the address that chance gives one wild write in a million.
TEST(ProcessHost, AWriteThatHitsANeighboursLargeStateChangesNothing) {
  for (const char* const size : {"20000 marks", "65536 marks", "65537 marks", "200000 marks"}) {
    const auto game = load_build(VANDAL_MODULE, size).game;
    const auto victims_view = [&](std::string_view neighbours_setup) {
      ProcessHost host;
      Batch batch(host);
      HostedStates& victim = batch.add(*game, 1, "tell 1").states;
      batch.play_until(1);
      std::uint64_t address = 0;
      std::memcpy(&address, victim.emitted(1).front().bytes, sizeof address);
      batch.add(*game, address, neighbours_setup);
      for (const std::uint32_t tick : {1, 2}) batch.play_until(tick);
      const ByteView view = victim.view(2, 0).value();
      return Bytes(view.begin(), view.end());
    };
    const Bytes undisturbed = victims_view("");
    ASSERT_TRUE(victims_view("") == undisturbed) << size;
    EXPECT_TRUE(victims_view("poke 1") == undisturbed) << size;
  }
}

TEST(ProcessHost, OnlyAStateThatIsNotHashedWholeNeedsAProcess) {
  for (const char* const size : {"65536 marks", "200000"})
    EXPECT_EQ(load_build(VANDAL_MODULE, size).game->process_bytes(), 0U) << size;
  EXPECT_GT(load_build(VANDAL_MODULE, "65537 marks").game->process_bytes(), 0U);
}

TEST(ProcessHost, MatchesThatKeepMemoryShareAChild) {
  constexpr std::uint64_t kMatches = 8;
  const auto game = load_build(VANDAL_MODULE, "1017").game;
  ProcessHost host;
  Batch batch(host);
  for (std::uint64_t seed = 0; seed < kMatches; ++seed) batch.add(*game, seed, "kept-block 1");
  batch.play_until(4);
  for (const Batch::Match& match : batch.matches) EXPECT_EQ(match.fault, std::nullopt);
  KNOWN_BUG("F356") EXPECT_LT(host.counters().started, kMatches);
}

TEST_F(Neighbourhood, SmallLeaksAreEndedOnceNoMemoryIsLeft) {
  use(VANDAL_MODULE, "1018");
  ProcessHost host;
  Batch batch(host);
  for (std::uint64_t seed = 0; seed < 10; ++seed) batch.add(*game_, seed, "drip 1");
  batch.play_until(5);
  const std::uint64_t lost = host.counters().lost;
  LeakWatch::look({.limit = 512 << 20, .left = 0});
  batch.play_until(7);
  KNOWN_BUG("F708") EXPECT_GT(host.counters().lost, lost);
}

TEST_F(Neighbourhood, F708OnlyTheChildThatLeaksIsEndedWhenMemoryRunsShort) {
  use(VANDAL_MODULE, "1015");
  ProcessHost host;
  Batch batch(host);
  for (const char* const setup : {"", "kept-block 1", "swell 1"}) batch.add(*game_, 1, setup);
  batch.play_until(kTicks);
  const std::size_t children = processes_named("tw-game").size();
  const std::uint64_t lost = host.counters().lost;
  LeakWatch::look({.limit = 512 << 20, .left = 100 << 20});
  batch.play_until(kTicks + 1);
  EXPECT_EQ(host.counters().lost, lost) << "So much again would fit";
  {
    const LeakWatch watch([] { return FreeMemory{.limit = 512 << 20, .left = 1 << 20}; });
    for (int look = 0; look < 10'000 && processes_named("tw-game").size() >= children; ++look)
      std::this_thread::sleep_for(1ms);
  }
  batch.play_until(kTicks + 2);
  EXPECT_EQ(host.counters().lost, lost + 1);
  for (const Batch::Match& match : batch.matches) EXPECT_EQ(match.fault, std::nullopt);
}

TEST_F(Neighbourhood, F708LeaksThatEachWouldFitAreWeighedTogether) {
  use(VANDAL_MODULE, "1016");
  ProcessHost host;
  Batch batch(host);
  for (std::uint64_t seed = 0; seed < 10; ++seed) batch.add(*game_, seed, "swell 1");
  batch.play_until(kTicks);
  const std::uint64_t lost = host.counters().lost;
  LeakWatch::look({.limit = 512 << 20, .left = 100 << 20});
  batch.play_until(kTicks + 2);
  EXPECT_THAT(host.counters().lost - lost, testing::AllOf(testing::Ge(2U), testing::Lt(10U)));
  for (const Batch::Match& match : batch.matches) EXPECT_EQ(match.fault, std::nullopt);
}

TEST_F(Neighbourhood, ALeakMeetsALimit) {
  use(VANDAL_MODULE, "1000");
  EXPECT_EQ(play("leak 2"), "step aborted");
}
#endif

TEST_F(Neighbourhood, AWriteThatIsNotMarkedCostsNoChild) {
  for (const char* const size : {"2000 marks", "20000 marks"}) {
    use(VANDAL_MODULE, size);
    EXPECT_EQ(play("unmarked 2"), "");
    EXPECT_EQ(counters_.lost, 0U) << size;
  }
}

TEST_F(Neighbourhood, ACallHasNoSocketOrTokenAndCanGetNone) {
  setenv("TIDEWATER_TOKEN", "for the test", 1);  // NOLINT(concurrency-mt-unsafe)
  use(VANDAL_MODULE, "1001");
  EXPECT_EQ(play("escape 5"), "");
}

TEST_F(Neighbourhood, SignalsFromOutsideConvictNobody) {
  for (const char* const size : {"1000", "300000 marks"}) {
    use(VANDAL_MODULE, size);
    for (const int signal : {SIGKILL, SIGSTOP, SIGTERM, SIGSEGV, SIGABRT, kOverdueSignal}) {
      const auto send = [&] {
        for (const pid_t child : processes_named("tw-game")) kill(child, signal);
      };
      EXPECT_EQ(play("", 99, send), "") << signal;
      EXPECT_EQ(counters_.lost > 0, signal == SIGKILL || signal == SIGSTOP) << signal;
    }
  }
}

TEST_F(Neighbourhood, F754NorDoesAnAbortWhoseSenderIsOutsideTheContainer) {
  use(VANDAL_MODULE, "300000 marks");
  const auto send = [] {
    siginfo_t from_nobody{.si_signo = SIGABRT, .si_code = SI_QUEUE};
    for (const pid_t child : processes_named("tw-game"))
      EXPECT_EQ(syscall(SYS_rt_sigqueueinfo, child, SIGABRT, &from_nobody), 0);
  };
  EXPECT_EQ(play("", 99, send), "");
}

TEST_F(Neighbourhood, ASpawnerThatIsKilledIsStartedAgain) {
  use(VANDAL_MODULE, "1000");
  const auto kill_all = [] {
    for (const pid_t process : net::descendants_of(getpid())) kill(process, SIGKILL);
  };
  EXPECT_THAT(play("crash 9", 99, kill_all), StartsWith("step hit a trap"));
}

TEST_F(Neighbourhood, FaultsAreToldApartWithNoQueuedSignalsLeft) {
  rlimit usual{};
  getrlimit(RLIMIT_SIGPENDING, &usual);
  const rlimit none{0, usual.rlim_max};
  setrlimit(RLIMIT_SIGPENDING, &none);
  use(VANDAL_MODULE, "1002");
  EXPECT_THAT(play("hang 5"), HasSubstr("did not return within 50 ms"));
  EXPECT_EQ(first_failure(*load_build(STATIC_WRECKER_MODULE, "hoard-and-crash").game), "step aborted");
  setrlimit(RLIMIT_SIGPENDING, &usual);
}

TEST_F(Neighbourhood, AGameInRustSharesAChildAndFailsAlone) {
#ifdef RUSTY_MODULE
  use(RUSTY_MODULE, "");
  EXPECT_EQ(play(""), "");
  EXPECT_EQ(counters_.lost, 0U);
  EXPECT_EQ(play("panic"), "step aborted");
  EXPECT_EQ(play("exit"), "step called exit(9)");
  EXPECT_THAT(play("recurse"), StartsWith("step overflowed the stack at module+"));
#else
  GTEST_SKIP() << "rustc is not installed";
#endif
}

TEST(ProcessHost, MatchesWithThreadLocalsAndAFewGlobalsShareAChildButNeitherOfThose) {
  const auto game = load_build(VANDAL_MODULE, "1012").game;
  ProcessHost host;
  Batch batch(host);
  for (const char* const setup : {"engine 1", "engine 2", "engine 3"}) batch.add(*game, 1, setup);
  batch.play_until(10);
  EXPECT_EQ(host.counters().lost, 0U);
  EXPECT_EQ(game->process_bytes(), 0U);
}

TEST(ProcessHost, ABuildWhoseMatchesAllWriteManyGlobalsGetsAProcessForEach) {
  const auto game = load_build(VANDAL_MODULE, "1003").game;
  ProcessHost host;
  Batch batch(host);
  for (std::uint32_t seed = 1; seed <= 10; ++seed) {
    const Batch::Match& match = batch.add(*game, seed, "scratch 1");
    batch.play_until(seed);
    EXPECT_EQ(match.fault, std::nullopt);
  }
  EXPECT_EQ(host.counters().lost, 1U);
  EXPECT_GT(game->process_bytes(), 0U);
  EXPECT_GT(net::memory_of_descendants(getpid()), 10 * 4096U);
  EXPECT_GE(net::cpu_time_of_descendants(getpid()), host.counters().cpu / 4);
}

TEST(ProcessHost, WhatAMatchWritesToItsGlobalsIsBooked) {
  const auto game = load_build(VANDAL_MODULE, "1006").game;
  ProcessHost host;
  Batch batch(host);
  batch.add(*game, 1, "scratch 1");
  batch.play_until(40);
  for (std::uint32_t tick = 41; tick < 3000 && game->process_bytes() < 30 << 20; ++tick) {
    batch.play_until(tick);
    std::this_thread::sleep_for(10ms);
  }
  EXPECT_GE(game->process_bytes(), 30U << 20);
}

TEST(ProcessHost, AMatchCannotTellOneChildFromTheNext) {
  ProcessHost host;
  Batch batch(host);
  const Batch::Match& match = batch.add(*load_build(VANDAL_MODULE, "1000").game, 1, "pid 1");
  batch.play_until(5);
  for (const pid_t child : processes_named("tw-game")) kill(child, SIGKILL);
  batch.play_until(10);
  EXPECT_EQ(match.fault, std::nullopt);
}

TEST(ProcessHost, ATableThatTheGameFillsOnFirstUseIsThereInItsNextChild) {
  for (const char* const options : {"1010", "20010 marks", "1010 runtime"}) {
    ProcessHost host;
    Batch batch(host);
    for (const char* const setup :
         {"lazy-init 1", "lazy 1", "lazy 100", "lazy-counted 140", "lazy-viewed 100"})
      batch.add(*load_build(VANDAL_MODULE, options).game, 1, setup);
    batch.play_until(300);  // Past a checkpoint.
    for (const pid_t child : processes_named("tw-game")) kill(child, SIGKILL);
    batch.play_until(310);
    for (const Batch::Match& match : batch.matches) EXPECT_EQ(match.fault, std::nullopt) << options;
  }
}

TEST(ProcessHost, ATableThatItsPrimerHadNoRoomForOutlastsANeighboursFault) {
  const auto game = load_build(VANDAL_MODULE, "1030").game;
  ProcessHost host;
  Batch batch(host);
  const Batch::Match& match = batch.add(*game, 1, "lazy-scratch 40");
  batch.add(*game, 2, "crash 200");  // Past a checkpoint.
  batch.play_until(210);
  EXPECT_EQ(match.fault, std::nullopt);
}

TEST(ProcessHost, ATableThatIsThreadLocalOrFilledAfterScratchIsThereInItsNextChild) {
  const auto game = load_build(VANDAL_MODULE, "1032").game;
  ProcessHost host;
  Batch batch(host);
  for (const char* const setup : {"local-table 40", "lazy-scratch 40"}) batch.add(*game, 1, setup);
  batch.play_until(300);  // Past a checkpoint.
  for (const Batch::Match& match : batch.matches) ASSERT_EQ(match.fault, std::nullopt);
  for (const pid_t child : processes_named("tw-game")) kill(child, SIGKILL);
  batch.play_until(310);
  EXPECT_EQ(batch.matches[0].fault, std::nullopt);
  EXPECT_EQ(batch.matches[1].fault, std::nullopt);
}

TEST(ProcessHost, ATableThatNoPrimerShowsIsThereInItsNextChild) {
  ProcessHost host;
  Batch batch(host);
  batch.add(*load_build(VANDAL_MODULE, "1033").game, 1, "packed-table 150");
#ifndef TW_SANITIZED  // They have a heap of their own.
  for (const char* const setup : {"kept-table 150", "mapped-table 150"})
    batch.add(*load_build(VANDAL_MODULE, "20033 marks").game, 1, setup);
#endif
  for (const char* const setup : {"kept-table 150", "local-table 150"})
    batch.add(*load_build(VANDAL_MODULE, "1033 runtime").game, 1, setup);
  for (const std::uint32_t tick : {300, 310}) {
    batch.play_until(tick);
    for (const pid_t child : processes_named("tw-game")) kill(child, SIGKILL);
  }
  batch.play_until(320);
  for (const Batch::Match& match : batch.matches) {
    EXPECT_EQ(match.fault, std::nullopt);
    EXPECT_FALSE(match.states.may_lack_hidden_data());
  }
}

/// Its steps take 5 ms each, and a relay gives a rehearsal 250.
TEST(ProcessHost, F355ARehearsalThatWasCutShortLeavesADoubt) {
  ProcessHost host([] {});
  Batch batch(host);
  HostedStates& states = batch.add(*load_build(VANDAL_MODULE, "1037 runtime").game, 1, "slow 1").states;
  const auto play = [&](std::uint32_t tick) {
    do {
      ASSERT_TRUE(states.is_ready(GameHost::Patience::kFull));
      states.plan({.number = tick});
    } while (!states.step() && states.take_failure().kind == HostedStates::Failure::Kind::kUnavailable);
    ASSERT_EQ(states.newest(), 1U);
    states.forget(1);
  };
  for (std::uint32_t tick = 1; tick <= 100; ++tick) play(tick);
  EXPECT_FALSE(states.may_lack_hidden_data());
  for (const pid_t child : processes_named("tw-game")) kill(child, SIGKILL);
  for (std::uint32_t tick = 101; host.counters().lost == 0; ++tick) play(tick);
  EXPECT_TRUE(states.may_lack_hidden_data());
}

/// As when a standby takes over, and steps down again.
TEST(ProcessHost, CopiesOfAMatchInheritItsProcessAndItsPast) {
  const auto game = load_build(VANDAL_MODULE, "300034 marks").game;
  ProcessHost host;
  const HostedGame hosted{*game, host, 0, MatchId{{1}}};
  const auto seat = hosted.open();
  Batch batch(host);
  Batch::Match& match = batch.add(*game, 1, "packed-table 20");
  match.states.run_in(hosted);
  const std::uint64_t started = host.counters().started;
  for (const std::uint32_t tick : {10, 30, 40}) {
    batch.play_until(tick);
    ASSERT_TRUE(match.states.state(match.states.newest()));
    match.states = match.states.copy_of(match.states.newest());
    match.oldest = tick;
  }
  EXPECT_EQ(host.counters().started, started);
  for (const pid_t child : processes_named("tw-game")) kill(child, SIGKILL);
  batch.play_until(50);
  EXPECT_EQ(match.fault, std::nullopt);
}

TEST(ProcessHost, ARelayCutsALongRehearsalShort) {
  const auto game = load_build(VANDAL_MODULE, "1036").game;
  ProcessHost host([] {});
  Batch batch(host);
  const ByteView first = *batch.add(*game, 1, "slow 1").states.state();
  Encoder written;
  Bytes ticks;
  for (int tick = 0; tick < 10'000; ++tick) append_with_length(ticks, write_tick({1}, written));
  const auto slot = host.open(*game, 0);
  ASSERT_TRUE(slot->is_ready(GameHost::Patience::kFull));
  slot->rehearse(
      encode(call::Any{call::Load{0, first}}, call::Any{call::Rehearse{0, true, pack_ticks(ticks)}}));
  EXPECT_TRUE(slot->may_hang());
  EXPECT_TRUE(slot->is_ready(GameHost::Patience::kFull)) << "It waits 10 s, and those ticks take 50";
}

/// As when a candidate tries again and again to take office.
TEST(ProcessHost, ACopyDoesNotBeginAgainWhatAnotherIsRehearsing) {
  const auto game = load_build(VANDAL_MODULE, "1035 runtime").game;
  ProcessHost host;
  Batch batch(host);
  HostedStates& states = batch.add(*game, 1, "slow 1").states;
  states.run_in({*game, host, 0, MatchId{{1}}});
  for (std::uint32_t tick = 1; tick <= 20; ++tick) states.plan({.number = tick});
  ASSERT_TRUE(states.step());
  ASSERT_TRUE(states.state(states.newest()));
  ASSERT_TRUE(states.past().is_kept());
  for (const pid_t child : processes_named("tw-game")) kill(child, SIGKILL);
  const auto is_ready_again = [&] { return HostedStates(states).is_ready() && host.counters().lost > 0; };
  int tries = 3000;
  while (--tries > 0 && !is_ready_again()) std::this_thread::sleep_for(10ms);
  EXPECT_GT(tries, 0);
}

TEST(ProcessHost, F730AChildMayTakeAsLongToLoadAsItsSpawnerDid) {
  const auto game = load_build(VANDAL_MODULE, "1038 runtime slowest").game;
  ProcessHost host;
  EXPECT_TRUE(host.open(*game, 0)->is_ready(GameHost::Patience::kFull));
}

TEST(ProcessHost, AMatchIsNotBlamedForItsPrimer) {
  const auto game = load_build(VANDAL_MODULE, "1011").game;
  ProcessHost host;
  Batch batch(host);
  const ByteView doomed = *batch.add(*game, 1, "crash 1").states.state();
  Encoder tick;
  Primer fatal;
  fatal.add(encode(call::Any{call::Load{0, doomed}}, call::Any{call::Step{1, true, write_tick({1}, tick)}}),
            1, doomed.size());
  batch.matches.clear();
  Batch::Match& match = batch.add(*game, 1);
  match.states = {Bytes(match.states.state()->begin(), match.states.state()->end()), fatal};
  match.states.run_in({*game, host, 0});
  batch.play_until(10);
  EXPECT_EQ(match.fault, std::nullopt);
  EXPECT_GT(host.counters().lost, 0U);
}

/// Its steps read a clock, so no other child can make its states again.
bool outlives_its_child(const char* size, bool is_known_to_diverge) {
  ProcessHost host;
  Batch batch(host);
  Batch::Match& match = batch.add(*load_build(VANDAL_MODULE, size).game, 1, "clock 1");
  batch.play_until(5);
  if (is_known_to_diverge) match.states.keep_every_state();
  batch.play_until(10);
  for (const pid_t child : processes_named("tw-game")) kill(child, SIGKILL);
  batch.play_until(15);
  EXPECT_TRUE(!match.fault || match.states.failure()->kind == HostedStates::Failure::Kind::kDiverged);
  EXPECT_EQ(match.states.losses(), 0) << "Or its referee would wait, and never see the failure";
  return !match.fault;
}

TEST(ProcessHost, AGameThatDivergesOutlivesAChildThatIsKilled) {
  for (const char* const size : kSizes) EXPECT_TRUE(outlives_its_child(size, true)) << size;
  const bool unnoticed = outlives_its_child("1000", false);
  const bool large = outlives_its_child("300000 marks", true);
  KNOWN_BUG("F311") EXPECT_TRUE(unnoticed);
  KNOWN_BUG("F311") EXPECT_TRUE(large);
}

TEST(ProcessHost, AGameThatDivergesOutlivesANeighboursFault) {
  for (const char* const size : {"1031", "20031 marks"}) {
    for (const std::string deed : {"crash", "exit", "locked-hang", "scratch"}) {
      const auto game = load_build(VANDAL_MODULE, size).game;
      ProcessHost host;
      Batch batch(host);
      batch.add(*game, 1, "clock 1");
      const Batch::Match& faulty = batch.add(*game, 2, deed + " 10");
      batch.add(*game, 3, "clock 1");
      batch.play_until(15);
      EXPECT_GT(host.counters().lost, 0U);
      for (const Batch::Match& match : batch.matches)
        EXPECT_EQ(match.fault.has_value(), &match == &faulty && deed != "scratch") << size << ", " << deed;
    }
  }
}

TEST(ProcessHost, AnotherBuildPlaysOnWhileEveryMatchOfOneHangs) {
  ProcessHost host;
  Batch batch(host);
  const Batch::Match& sound = batch.add(*load_build(VANDAL_MODULE, "1000").game, 1);
  batch.play_until(1);
  for (std::uint64_t seed = 0; seed < 8; ++seed)
    batch.add(*load_build(VANDAL_MODULE, "1004").game, seed, "sleep 1");
  const auto convicted = [&] {
    return std::ranges::count_if(batch.matches, [](auto& one) { return one.fault.has_value(); });
  };
  int turns = 0;
  for (; convicted() == 0; ++turns) batch.advance(~0U);
  // A verdict takes five looks at the call, however slow the machine, and a turn has one but for its first.
  EXPECT_GT(turns, 3) << "No batch waits for a verdict";
  EXPECT_GT(sound.tick, 3U) << "Nor does another build's match";
  while (convicted() < 8 || sound.tick <= 20) batch.advance(~0U);
  for (const Batch::Match& match : batch.matches)
    EXPECT_THAT(match.fault.value_or("sound"), HasSubstr(&match == &sound ? "sound" : "did not return"));
}

/// A hang is measured in CPU time, and the match's players wait for the verdict.
TEST(ProcessHost, ASuspectIsNotStarved) {
  ProcessHost host;
  Batch batch(host);
  batch.add(*load_build(VANDAL_MODULE, "1004").game, 1, "sleep 1");
  int nicest = 0;
  while (batch.advance(~0U)) {
    for (const pid_t child : processes_named("tw-game"))
      nicest = std::max(nicest, getpriority(PRIO_PROCESS, child));
  }
  EXPECT_THAT(batch.matches[0].fault.value_or("sound"), HasSubstr("did not return"));
  EXPECT_LE(nicest, std::max(3, getpriority(PRIO_PROCESS, 0)));
}

/// This thread stands for a crowd: it never sleeps, and outweighs the child on their one core 100 times or
/// more.
TEST(ProcessHost, AHangOnACrowdedCoreIsConvictedWithinASecond) {
  if (getpriority(PRIO_PROCESS, 0) > 5) GTEST_SKIP() << "This thread is too nice to crowd a core";
  const auto game = load_build(VANDAL_MODULE, "300001 marks").game;
  const std::vector<pid_t> earlier = processes_named("tw-game");
  ProcessHost host;
  Batch batch(host);
  const Batch::Match& match = batch.add(*game, 1, "hang 3");
  batch.play_until(2);
  const auto schedule = [&](int policy) {
    const sched_param none{};
    for (const pid_t child : processes_named("tw-game")) {
      if (std::ranges::count(earlier, child) == 0) sched_setscheduler(child, policy, &none);
    }
  };
  cpu_set_t usual;
  sched_getaffinity(0, sizeof usual, &usual);
  ASSERT_TRUE(pin(0, sched_getcpu()));
  schedule(SCHED_IDLE);
  for (const Duration end = read_clock() + 1s; read_clock() < end && batch.advance(3);) continue;
  schedule(SCHED_OTHER);
  sched_setaffinity(0, sizeof usual, &usual);
  KNOWN_BUG("F694") EXPECT_TRUE(match.fault);
}

TEST(ProcessHost, NeighboursGoOnSharingWhileEachFaultFindsItsCulprit) {
  const auto game = load_build(VANDAL_MODULE, "1000").game;
  ProcessHost host;
  Batch batch(host);
  for (std::uint64_t seed = 0; seed < 20; ++seed) batch.add(*game, seed);
  constexpr std::uint32_t kFaults = 6;
  for (std::uint32_t tick = 1; tick <= kFaults; ++tick)
    batch.add(*game, tick, fmt::format("crash {}", 2 * tick));
  for (std::uint32_t tick = 1; tick <= 2 * kFaults + 1; ++tick) batch.play_until(tick);
  EXPECT_EQ(host.counters().started, 2 + 2 * kFaults);
}

TEST(ProcessHost, NoMatchIsGivenUpWhenManyNeighboursFailAtOnce) {
  const auto game = load_build(VANDAL_MODULE, "1000").game;
  ProcessHost host;
  Batch batch(host);
  for (std::uint64_t seed = 0; seed < 20; ++seed) batch.add(*game, seed, "crash 2");
  const Batch::Match& sound = batch.add(*game, 1);
  while (batch.advance(3)) {
    for (Batch::Match& match : batch.matches) match.states.await();
  }
  EXPECT_EQ(sound.fault, std::nullopt);
}

TEST(ProcessHost, F707AFailingBuildsSoundMatchesGoOnSharingOnceProcessesRunShort) {
  const auto game = load_build(VANDAL_MODULE, "1000").game;
  ProcessHost host({}, 12);
  Batch batch(host);
  std::vector<std::unique_ptr<GameHost::Slot>> doubted;
  for (std::uint64_t seed = 0; seed < 100; ++seed) batch.add(*game, seed);
  for (std::uint32_t tick = 1; tick <= 4; ++tick) {
    batch.play_until(tick);
    ASSERT_TRUE(doubted.emplace_back(host.open(*game, 0))->is_ready(GameHost::Patience::kFull));
    doubted.back()->distrust();
  }
  EXPECT_LT(host.counters().started, 50U);
  for (const Batch::Match& match : batch.matches) EXPECT_EQ(match.fault, std::nullopt);
}

TEST(ProcessHost, NobodyWaitsForAVerdictOnInitAViewOrAnOutcome) {
  constexpr auto kWait = HostedStates::Wait::kUnlessItMayHang;
  const auto game = load_build(VANDAL_MODULE, "1000").game;
  const auto count_turns = [](const auto& is_over) {
    int turns = 1;
    for (; !is_over(); ++turns) std::this_thread::sleep_for(100us);
    return turns;
  };
  ProcessHost host;
  constexpr std::string_view kSetup = "sleep-init 1";
  FirstState first({*game, host}, {1, {kSetup.begin(), kSetup.end()}, {{}}});
  EXPECT_GT(count_turns([&] { return first.poll(); }), 3);
  EXPECT_THAT(first.refusal.value().why, StartsWith("init did not return"));

  Batch batch(host);
  for (const std::string call : {"view", "result"}) {
    HostedStates& states = batch.add(*game, 1, "sleep-" + call + " 1").states;
    std::string cause;
    const auto is_convicted = [&] {
      EXPECT_FALSE(call == "view" ? states.view(0, 0, kWait).has_value()
                                  : states.outcome(0, kWait).has_value());
      cause = states.take_failure().cause;
      return !cause.empty();
    };
    EXPECT_GT(count_turns(is_convicted), 3);
    EXPECT_THAT(cause, StartsWith(call + " did not return"));
  }
}

TEST(ProcessHost, AMatchWhoseSlowCallsReturnIsWaitedForAgain) {
  const auto game = load_build(VANDAL_MODULE, "1000").game;
  ProcessHost host;
  Batch batch(host);
  batch.add(*game, 1, "crash 1");
  const HostedStates& slow = batch.add(*game, 2, "slow 2").states;
  batch.play_until(1);  // So that the fault is over before the slow calls begin.
  EXPECT_TRUE(host.open(*game, 0)->may_hang());
  batch.play_until(3);
  EXPECT_FALSE(slow.may_hang());
  EXPECT_TRUE(host.open(*game, 0)->may_hang());
}

/// A takeover's first jobs are long, and the matches that it inherits next would wait for the new child.
TEST(ProcessHost, F1731AFewLongJobsAmongManyMatchesStartNoChildForTheNextBeat) {
#ifdef TW_SANITIZED
  GTEST_SKIP() << "no job is light under a sanitizer";
#endif
  const auto game = load_build(VANDAL_MODULE, "1000").game;
  const auto children_started_after = [&](std::uint32_t light_ticks) {
    ProcessHost host;
    std::vector<std::unique_ptr<GameHost::Slot>> seats;
    for (std::uint8_t id = 1; id <= 200; ++id)
      seats.push_back(HostedGame(*game, host, GameHost::kOffBeat, MatchId{{id}}).open());
    Batch light(host);
    Batch slow(host);
    for (std::uint64_t seed = 0; seed < 16; ++seed) {
      light.add(*game, seed);
      slow.add(*game, seed, "slow 1");
    }
    light.play_until(light_ticks);
    slow.play_until(1);
    const std::uint64_t before = host.counters().started;
    EXPECT_TRUE(host.open(*game, 1)->is_ready(GameHost::Patience::kFull));
    return host.counters().started - before;
  };
  EXPECT_EQ(children_started_after(100), 0U);
  EXPECT_EQ(children_started_after(0), 1U) << "Where all jobs have been long, each beat has its own";
}

TEST(ProcessHost, TellsOfAWaitThatDragsOn) {
  int told = 0;
  ProcessHost host([&] { ++told; });
  Batch batch(host);
  HostedStates& states = batch.add(*load_build(VANDAL_MODULE, "1000").game, 1, "sleep 1").states;
  ASSERT_TRUE(states.is_ready(GameHost::Patience::kFull));
  told = 0;
  states.plan({.number = 1});
  EXPECT_FALSE(states.step());
  EXPECT_GE(told, 3);
}

/// Or a relay whose thread is held for good would keep its support.
TEST(ProcessHost, DoesNotTellOfAWaitForEver) {
  int told = 0;
  ProcessHost host([&] { ++told; });
  Batch batch(host);
  HostedStates& states = batch.add(*load_build(VANDAL_MODULE, "1000").game, 1, "slow 1").states;
  for (std::uint32_t tick = 1; tick <= 200; ++tick) states.plan({.number = tick});
  ASSERT_TRUE(states.is_ready(GameHost::Patience::kFull));
  told = 0;
  EXPECT_TRUE(states.step());
  EXPECT_LE(told, 16) << "Every 10 ms for 150 ms, of a wait of a second";
}

TEST(ProcessHost, ChildrenDieWithTheirRelayEvenIfTheyAreStopped) {
  const pid_t relay = fork();
  if (relay == 0) {
    ProcessHost host;
    Batch batch(host);
    batch.add(*load_build(VANDAL_MODULE, "1005").game, 1);
    batch.play_until(2);
    raise(SIGSTOP);
    _exit(0);
  }
  waitpid(relay, nullptr, WUNTRACED);
  const std::vector<pid_t> children = net::descendants_of(relay);
  EXPECT_EQ(children.size(), 3U);
  for (const pid_t child : children) kill(child, SIGSTOP);
  kill(relay, SIGKILL);
  waitpid(relay, nullptr, 0);
  const auto lives = [](pid_t child) {
    return std::ifstream(fmt::format("/proc/{}/cmdline", child)).get() != EOF;
  };
  for (int tries = 0; tries < 1000 && std::ranges::any_of(children, lives); ++tries)
    std::this_thread::sleep_for(10ms);
  EXPECT_FALSE(std::ranges::any_of(children, lives));
}

}  // namespace
}  // namespace tw
