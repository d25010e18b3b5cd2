// A call that would end, damage or lock up its process fails, and does nothing else.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "tests/base/scratch.h"
#include "tests/game/hosted.h"

namespace tw {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

std::string wreck(const std::string& deed, const char* module = WRECKER_MODULE) {
  return first_failure(*load_build(module, deed).game);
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

TEST(Containment, AWildWriteReachesNothing) {
  Bytes neighbour(1);
  wreck(fmt::format("{}", fmt::ptr(neighbour.data())));
  EXPECT_EQ(neighbour[0], 0);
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

TEST(OwnRuntime, AnExceptionKeepsItsTextAndLeavesNoneBehind) {
  EXPECT_EQ(wreck("throw", STATIC_WRECKER_MODULE), "step threw an exception: boom");
  expect_no_exception_to_remain("throw", "step threw an exception: boom", STATIC_WRECKER_MODULE);
}

TEST(OwnRuntime, ACrashAmidAnExceptionLeavesNoneBehind) {
  for (const char* const deed : {"amid-unwinding", "amid-catching"})
    expect_no_exception_to_remain(deed, "step hit a trap", STATIC_WRECKER_MODULE);
}

TEST(OwnRuntime, ThatIsNotExportedIsLeftWithNoExceptionEither) {
  ASSERT_THAT(wreck("amid-unwinding", VEILED_WRECKER_MODULE), StartsWith("step hit a trap"));
  EXPECT_EQ(wreck(""), "");
  const std::string again = wreck("amid-unwinding", VEILED_WRECKER_MODULE);
  EXPECT_THAT(again, StartsWith("step hit a trap"));
}

TEST(Containment, ACrashUnderALockLeavesItFree) {
  ASSERT_THAT(wreck("locked"), StartsWith("step hit a trap"));
  const std::string again = wreck("locked");
  EXPECT_THAT(again, StartsWith("step hit a trap"));
}

TEST(Containment, AStaticWhoseInitialiserFailedIsTriedAfresh) {
  for (int round = 0; round < 2; ++round) {
    EXPECT_THAT(wreck("static"), StartsWith("step hit a trap"));
    EXPECT_THAT(wreck("static", STATIC_WRECKER_MODULE), StartsWith("step hit a trap"));
    EXPECT_THAT(wreck("static-hang"), HasSubstr("did not return"));
  }
}

TEST(Containment, AGameFindsItsStackWhereItsThreadSaysThatItIs) {
  EXPECT_EQ(wreck("check-stack"), "");
}

TEST(ASoundGame, F716MayFreeAnyBlockThatItHasAllocated) {
  for (const char* const deed : {"use-valloc", "use-pvalloc", "use-a-thread"})
    EXPECT_EQ(wreck(deed), "") << deed;
}

TEST(ASoundGame, F716IsNotChargedForItsChildsFirstTouchOfMappedAssets) {
  EXPECT_EQ(wreck("assets"), "");
  EXPECT_THAT(wreck("assets-hang"), HasSubstr("did not return within 50 ms"));
}

#ifndef TW_SANITIZED  // They have a heap of their own, and their own idea of the stack.
TEST(Containment, ABadFreeNeverReachesTheAllocator) {
  for (const char* const deed : {"free-twice", "free-then-grow", "free-by-delete"})
    EXPECT_THAT(wreck(deed), StartsWith("step freed memory twice at module+")) << deed;
  for (const char* const deed : {"free-local", "free-global", "free-state", "free-crooked"})
    EXPECT_THAT(wreck(deed), StartsWith("step freed memory that it had not allocated at module+")) << deed;
  for (int round = 0; round < 3; ++round) EXPECT_EQ(wreck("free-rightly"), "");
}

TEST(Containment, AnOverrunOfALocalArrayReachesNoneOfTheCallersFrames) {
  EXPECT_EQ(wreck("local-16"), "");
  // These may or may not reach anything that the game needs.
  for (int words = 17; words < 128; words += 3) wreck("local-" + std::to_string(words));
  for (const char* const deed : {"local-256", "local-1000000"})
    EXPECT_THAT(wreck(deed), StartsWith("step went past the end of a local array at module+")) << deed;
  EXPECT_EQ(wreck(""), "");
}

TEST(Containment, ALocalThatIsLargerThanTheStackReachesNothingBelowIt) {
  EXPECT_THAT(wreck("huge-local"), StartsWith("step overflowed the stack"));
}

TEST(Containment, AnOverflowOfTheStackIsPlacedInTheGamesOwnCodeAndNotInTheAllocators) {
  for (int round = 0; round < 10; ++round)
    ASSERT_THAT(wreck("flood"), StartsWith("step overflowed the stack at module+"));
}
#endif

// That sanitizer holds a signal back while the game spins, so a hang has no place.
#ifndef TW_THREAD_SANITIZER
TEST(Containment, AHangIsPlacedInTheGamesOwnCodeAndNotInTheAllocators) {
  for (const char* const deed : {"allocate", "allocate-zeros", "allocate-many", "allocate-text"}) {
    for (int round = 0; round < 10; ++round)
      ASSERT_THAT(wreck(deed), HasSubstr("did not return within 50 ms at module+")) << deed;
  }
}

#ifdef TW_SANITIZED
TEST(Containment, AHangIsReportedWithoutTheSanitizersAllocator) {
  EXPECT_THAT(wreck("jam-and-hang"), HasSubstr("did not return within 50 ms at module+"));
}
#endif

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
  EXPECT_THAT(again, StartsWith("step did not return"));
}

TEST(Containment, ALongSleepIsAHang) {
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
  EXPECT_EQ(wreck("hoard-and-crash"), "step aborted");
}

#endif

TEST(Containment, AHangThatBlocksEverySignalEndsToo) {
  EXPECT_EQ(wreck("deaf"), "a call did not return within 50 ms");
}

TEST(Containment, ACallCannotOpenALibrary) {
  const ScratchFolder folder;
  std::filesystem::copy_file(BAD_START_MODULE, folder.path / "abort");
  EXPECT_EQ(wreck(folder.path / "abort"), "");
}

TEST(Containment, AFaultOnAThreadOfTheGamesEndsItsMatch) {
  EXPECT_THAT(wreck("thread-trap"), StartsWith("a thread of the game's hit a trap"));
  EXPECT_EQ(wreck("thread-exit"), "a thread of the game's called exit(7)");
}

TEST(Containment, ARuntimeThatStartsAsTheModuleLoadsServesItsCalls) {
  EXPECT_EQ(wreck("runtime"), "");
#ifdef TW_SANITIZED  // ThreadSanitizer holds back the signal that tells the waiting call.
  EXPECT_THAT(wreck("runtime-trap"), testing::ContainsRegex("hit a trap|did not return"));
#else
  EXPECT_THAT(wreck("runtime-trap"), StartsWith("a thread of the game's hit a trap"));
#endif
  EXPECT_GT(load_build(WRECKER_MODULE, "runtime").game->process_bytes(), 0U);
}

}  // namespace
}  // namespace tw
