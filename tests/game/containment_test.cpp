// A call that would end, damage or lock up its process fails, and does nothing else.
#include <dlfcn.h>
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <future>

#include "base/time.h"
#include "game/guard.h"
#include "game/module.h"
#include "tests/base/known_bug.h"
#include "tests/base/scratch.h"

namespace tw {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

/// Memory that is given to a game, with a neighbour's behind it.
class Plot {
 public:
  explicit Plot(std::size_t size) : size_(size), bytes_(size + 8192) {}

  ByteSpan own() { return std::span(bytes_).first(size_); }
  [[nodiscard]] bool spared_its_neighbour() const {
    return std::ranges::all_of(std::span(bytes_).subspan(size_), [](std::uint8_t byte) { return byte == 0; });
  }

 private:
  std::size_t size_;
  Bytes bytes_;
};

/// An abandoned call loses what it had allocated, which the address sanitizer would report.
class LeaksExcused {
 public:
  LeaksExcused() { call("__lsan_disable"); }
  LeaksExcused(const LeaksExcused&) = delete;
  LeaksExcused& operator=(const LeaksExcused&) = delete;
  ~LeaksExcused() { call("__lsan_enable"); }

 private:
  static void call(const char* name) {
    if (void* const function = dlsym(RTLD_DEFAULT, name)) reinterpret_cast<void (*)()>(function)();
  }
};

/// Makes each kind of call, and returns the first failure.
std::string wreck(const std::string& deed, const char* module = WRECKER_MODULE) {
  const LeaksExcused excused;
  const std::shared_ptr<const Game> game = load_game(module, deed).game;
  Bytes first;
  if (const auto complaint = game->init({.players = {{}}}, first)) return *complaint;
  Plot state(first.size());
  Plot marks(game->block_count());
  Plot view(game->table().view_bytes);
  std::vector<tw_game_event> events;
  const bool played = game->step(state.own(), {.number = 1}, events, marks.own()) &&
                      game->view(state.own(), {}, view.own()) && game->outcome(state.own());
  if (!state.spared_its_neighbour() || !marks.spared_its_neighbour() || !view.spared_its_neighbour())
    return "it damaged its neighbour";
  return played ? "" : Game::last_failure();
}

TEST(Containment, ExitEndsOnlyTheCall) {
  EXPECT_EQ(wreck("exit"), "step called exit(3)");
  EXPECT_EQ(wreck("_exit"), "step called exit(4)");
  EXPECT_EQ(wreck("_Exit"), "step called exit(5)");
  EXPECT_EQ(wreck("quick_exit"), "step called exit(6)");
  EXPECT_EQ(wreck("pthread_exit"), "step called exit(0)");
  EXPECT_EQ(wreck(""), "");
}

TEST(Containment, AnOverrunReachesNothing) {
  EXPECT_THAT(wreck("state"), StartsWith("step made a bad memory access"));
  EXPECT_EQ(wreck("state-a-little"), "step wrote past the end of the state");
  EXPECT_THAT(wreck("marks"), StartsWith("step made a bad memory access"));
  EXPECT_THAT(wreck("view"), StartsWith("view made a bad memory access"));
  EXPECT_EQ(wreck("view-a-little"), "view wrote past the end of the view");
  EXPECT_THAT(wreck("init"), StartsWith("init made a bad memory access"));
  EXPECT_THAT(wreck("events"), StartsWith("step made a bad memory access"));
  EXPECT_THAT(wreck("outcome"), StartsWith("result made a bad memory access"));
  EXPECT_EQ(wreck(""), "");
}

TEST(Containment, AnOverrunOfALargeStateReachesNothing) {
  EXPECT_THAT(wreck("state-large"), StartsWith("step made a bad memory access"));
  EXPECT_EQ(wreck("state-large-a-little"), "step wrote past the end of the state");
}

TEST(Containment, ALargeStateThatIsSteppedWhereItLiesHasAFenceOfItsOwn) {
  const auto step = [](const char* deed) {
    const std::shared_ptr<const Game> game = load_game(WRECKER_MODULE, deed).game;
    StateBytes state(game->table().state_bytes);
    std::vector<tw_game_event> events;
    return game->step(state, {.number = 1}, events) ? "" : Game::last_failure();
  };
  EXPECT_THAT(step("state-large"), StartsWith("step made a bad memory access"));
  EXPECT_EQ(step("state-large-a-little"), "step wrote past the end of the state");
}

TEST(Containment, AWildWriteReachesNothing) {
  Bytes neighbour(1);
  wreck(fmt::format("{}", fmt::ptr(neighbour.data())));
  KNOWN_BUG("K34") EXPECT_EQ(neighbour[0], 0);
}

/// The second call finds what the first has left, and so do other games and the program.
void expect_no_exception_to_remain(const char* deed, const char* cause, const char* module = WRECKER_MODULE) {
  for (int round = 0; round < 2; ++round) EXPECT_THAT(wreck(deed, module), StartsWith(cause)) << deed;
  EXPECT_EQ(wreck(""), "") << deed;
  EXPECT_EQ(std::uncaught_exceptions(), 0) << deed;
  EXPECT_FALSE(std::current_exception()) << deed;
}

TEST(Containment, ACrashAmidAnExceptionLeavesNoneBehind) {
  for (const char* const deed : {"amid-unwinding", "amid-catching"})
    expect_no_exception_to_remain(deed, "step hit a trap");
}

TEST(Containment, AnExceptionsOwnCodeIsGuardedToo) {
  for (const char* const deed : {"amid-text", "amid-disposal"})
    expect_no_exception_to_remain(deed, "step hit a trap");
}

TEST(Containment, TheCallersOwnExceptionOutlastsAFailedCall) {
  try {
    throw std::logic_error("ours");
  } catch (const std::logic_error&) {
    const std::exception_ptr ours = std::current_exception();
    const LeaksExcused excused;
    EXPECT_FALSE(guarded("step", [] {
      try {
        throw std::runtime_error("theirs");
      } catch (const std::runtime_error&) {
        abandon_call("gave up", 0);
      }
    }));
    EXPECT_EQ(std::current_exception(), ours);
  }
}

class OwnRuntime : public testing::Test {
 protected:
  void SetUp() override {
    if (dlsym(RTLD_DEFAULT, "__asan_init") != nullptr)
      GTEST_SKIP() << "The sanitizer's search for leaks can crash on that runtime's thread-local data.";
  }
};

TEST_F(OwnRuntime, AnExceptionKeepsItsTextAndLeavesNoneBehind) {
  EXPECT_EQ(wreck("throw", STATIC_WRECKER_MODULE), "step threw an exception: boom");
  expect_no_exception_to_remain("throw", "step threw an exception: boom", STATIC_WRECKER_MODULE);
}

TEST_F(OwnRuntime, ACrashAmidAnExceptionLeavesNoneBehind) {
  for (const char* const deed : {"amid-unwinding", "amid-catching"})
    expect_no_exception_to_remain(deed, "step hit a trap", STATIC_WRECKER_MODULE);
}

TEST_F(OwnRuntime, ThatIsNotExportedIsLeftWithNoExceptionEither) {
  ASSERT_THAT(wreck("amid-unwinding", VEILED_WRECKER_MODULE), StartsWith("step hit a trap"));
  EXPECT_EQ(wreck(""), "");
  const std::string again = wreck("amid-unwinding", VEILED_WRECKER_MODULE);
  KNOWN_BUG("F161") EXPECT_THAT(again, StartsWith("step hit a trap"));
}

TEST(Containment, ACrashUnderALockLeavesItFree) {
  ASSERT_THAT(wreck("locked"), StartsWith("step hit a trap"));
  const std::string again = wreck("locked");
  KNOWN_BUG("F182") EXPECT_THAT(again, StartsWith("step hit a trap"));
}

TEST(Containment, AStaticWhoseInitialiserCrashedIsBuiltByTheNextCall) {
  ASSERT_THAT(wreck("static"), StartsWith("step hit a trap"));
  std::jthread([] { EXPECT_EQ(wreck("static"), ""); }).join();
  EXPECT_EQ(wreck("static"), "");
}

TEST(Containment, AGameFindsItsStackWhereItsThreadSaysThatItIs) {
  EXPECT_EQ(wreck("check-stack"), "");
  std::jthread([] { EXPECT_EQ(wreck("check-stack"), ""); }).join();
}

TEST(Containment, ABadFreeNeverReachesTheAllocator) {
  for (const char* const deed : {"free-twice", "free-then-grow", "free-by-delete"})
    EXPECT_THAT(wreck(deed), StartsWith("step freed memory twice at module+")) << deed;
  for (const char* const deed : {"free-local", "free-global", "free-state", "free-crooked"})
    EXPECT_THAT(wreck(deed), StartsWith("step freed memory that it had not allocated at module+")) << deed;
  for (int round = 0; round < 3; ++round) EXPECT_EQ(wreck("free-rightly"), "");
}

#ifndef TW_SANITIZED  // Games then run on their thread's own stack.
TEST(Containment, AnOverrunOfALocalArrayReachesNoneOfTheCallersFrames) {
  EXPECT_EQ(wreck("local-16"), "");
  // These may or may not reach anything that the game needs.
  for (int words = 17; words < 128; words += 3) wreck("local-" + std::to_string(words));
  for (const char* const deed : {"local-256", "local-1000000"})
    EXPECT_THAT(wreck(deed), StartsWith("step went past the end of a local array at module+"));
  EXPECT_EQ(wreck(""), "");
}

TEST(Containment, ALocalThatIsLargerThanTheStackReachesNothingBelowIt) {
  std::jthread([] {
    constexpr std::size_t kPageBytes = 4096;
    std::uint8_t* top = nullptr;
    ASSERT_TRUE(guarded("step", [&] { top = static_cast<std::uint8_t*>(__builtin_frame_address(0)); }));
    top -= reinterpret_cast<std::uintptr_t>(top) % kPageBytes;
    // A neighbour takes every page there that the kernel would give to one.
    std::vector<std::uint8_t*> pages;
    for (std::uint8_t* page = top - (17 << 20); page < top; page += kPageBytes) {
      if (mmap(page, kPageBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE,
               -1, 0) == page)
        *pages.emplace_back(page) = 1;
    }
    EXPECT_THAT(wreck("huge-local"), StartsWith("step overflowed the stack"));
    EXPECT_EQ(std::ranges::count_if(pages, [](const std::uint8_t* page) { return *page != 1; }), 0);
  }).join();
}

TEST(Containment, AnOverflowOfTheStackIsLeftFromTheGamesOwnCodeAndNotFromTheAllocators) {
  for (int round = 0; round < 10; ++round)
    ASSERT_THAT(wreck("flood"), StartsWith("step overflowed the stack at module+"));
}
#endif

// That sanitizer runs the handler itself, and jumping out of it leaves every signal blocked for good.
#ifndef TW_THREAD_SANITIZER
TEST(Containment, AHangIsLeftFromTheGamesOwnCodeAndNotFromTheAllocators) {
  for (const char* const deed : {"allocate", "allocate-zeros", "allocate-many", "allocate-text"}) {
    for (int round = 0; round < 10; ++round)
      ASSERT_THAT(wreck(deed), HasSubstr("did not return within 50 ms at module+")) << deed;
  }
}

TEST(Containment, AHangIsReportedAsOneThoughItsStackIsHardToWalk) {
  for (const char* const deed : {"allocate-exceptions", "allocate-digits"}) {
    for (int round = 0; round < 10; ++round)
      ASSERT_THAT(wreck(deed), HasSubstr("did not return within 50 ms")) << deed;
  }
}

TEST(Containment, AHangAmidAnExceptionLeavesNoneBehind) {
  for (const char* const deed :
       {"amid-unwinding-hang", "amid-catching-hang", "amid-text-hang", "amid-disposal-hang"})
    expect_no_exception_to_remain(deed, "step did not return");
}

TEST(Containment, AStaticWhoseInitialiserHungIsBuiltByTheNextCall) {
  ASSERT_THAT(wreck("static-hang"), StartsWith("step did not return"));
  EXPECT_EQ(wreck("static-hang"), "");
}

TEST_F(OwnRuntime, AStaticWhoseInitialiserCrashedIsBuiltByTheNextCall) {
  ASSERT_THAT(wreck("static", STATIC_WRECKER_MODULE), StartsWith("step hit a trap"));
  const std::string again = wreck("static", STATIC_WRECKER_MODULE);
  KNOWN_BUG("F182") EXPECT_EQ(again, "");
}

TEST(Containment, AHangThatKeepsTakingALockLeavesItFree) {
  for (const char* const deed :
       {"locking", "locking-briefly", "reading", "writing", "patient", "standard-c"}) {
    for (int round = 0; round < 4; ++round)
      ASSERT_THAT(wreck(deed), StartsWith("step did not return within 50 ms at module+")) << deed;
  }
}

TEST(Containment, AHangThatNeverLetsGoOfALockLeavesItFree) {
  ASSERT_THAT(wreck("locked-hang"), StartsWith("step did not return"));
  const std::string again = wreck("locked-hang");
  KNOWN_BUG("F182") EXPECT_THAT(again, StartsWith("step did not return"));
}

TEST(Containment, ALongSleepIsAHangThoughTheGuardsSignalWakesIt) {
  for (const char* const deed : {"sleep", "sleep-micro", "sleep-nano", "sleep-by-clock"})
    EXPECT_THAT(wreck(deed), StartsWith("step did not return within 50 ms")) << deed;
  EXPECT_EQ(wreck("sleep-a-little"), "");
}

TEST(Containment, AGamesOwnSignalEndsItsSleep) {
  EXPECT_EQ(wreck("sleep-until-woken"), "");
}

#ifndef TW_SANITIZED  // Freeing is then too slow for the time that it is given.
TEST(Containment, AHangThatHoardsMemoryGivesItBack) {
  for (int round = 0; round < 3; ++round)
    ASSERT_THAT(wreck("hoard"), HasSubstr("did not return within 50 ms at module+"));
}
#endif

TEST(Containment, ACrashGivesItsMemoryBack) {
  ASSERT_EQ(wreck("hoard-and-crash"), "step aborted");
  KNOWN_BUG("F147") EXPECT_EQ(wreck("hoard-and-crash"), "step aborted");
}

/// Whether another thread can use the dynamic loader, as a reload and the exit do.
bool is_loader_free() {
  std::packaged_task<bool()> task([] { return dlopen(NOT_A_GAME_MODULE, RTLD_NOW) != nullptr; });
  std::future<bool> opened = task.get_future();
  std::thread(std::move(task)).detach();
  return opened.wait_for(10s) == std::future_status::ready && opened.get();
}

TEST(Containment, ALibraryThatFailsAsACallOpensItLeavesTheLoaderFree) {
  const ScratchFolder folder;
  for (const auto& [name, cause] : {std::pair{"abort", "step aborted"},
                                    {"exit", "step called exit(3)"},
                                    {"throw", "step threw an exception: boom"},
                                    {"hang", "step did not return"}}) {
    std::filesystem::copy_file(BAD_START_MODULE, folder.path / name);
    EXPECT_THAT(wreck(folder.path / name), StartsWith(cause));
    ASSERT_TRUE(is_loader_free()) << name;
  }
}
#endif

}  // namespace
}  // namespace tw
