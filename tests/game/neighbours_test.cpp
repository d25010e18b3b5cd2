// What one module does as it loads or runs reaches no other, and not the program either.
#include <gmock/gmock.h>
#include <sys/resource.h>
#include <unistd.h>

#include <cfenv>
#include <clocale>
#include <fstream>
#include <thread>

#include "tests/base/scratch.h"
#include "tests/game/hosted.h"

namespace tw {
namespace {

namespace fs = std::filesystem;
using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;

std::string outcome_of(const std::string& options) {
  const LoadedGame loaded = load_build(NEIGHBOUR_MODULE, options);
  if (!loaded.game) return loaded.error;
  ProcessHost host;
  HostedStates states(Bytes(loaded.game->table().state_bytes));
  states.run_in({*loaded.game, host});
  states.plan({.number = 1});
  EXPECT_TRUE(states.step());
  return states.outcome(1).value_or("failed");
}

// NOLINTBEGIN(concurrency-mt-unsafe)
std::string outcome_after_start_up(const char* deed) {
  setenv("NEIGHBOUR_START_UP", deed, 1);
  std::string outcome = outcome_of(std::string("start-up-") + deed);
  unsetenv("NEIGHBOUR_START_UP");
  return outcome;
}

TEST(Neighbours, LoadingLeavesTheProcessItsHandlersLocaleAndFolder) {
  const fs::path folder = fs::current_path();
  ASSERT_THAT(outcome_of("settles-in"), StartsWith("settles-in"));
  ASSERT_EQ(load_game(NEIGHBOUR_MODULE, "settles-in").error, "");
  EXPECT_EQ(fs::current_path(), folder);
  EXPECT_STREQ(std::setlocale(LC_ALL, nullptr), "C");
  Bytes state;
  EXPECT_THAT(load_game(FAULTY_MODULE, "init-segfault").game->init({.players = {{}}}, state),
              testing::Optional(HasSubstr("bad memory access")));
}
// NOLINTEND(concurrency-mt-unsafe)

TEST(Neighbours, EachVersionHasItsOwnInlineVariables) {
  ASSERT_THAT(outcome_of("first"), StartsWith("first"));
  ASSERT_THAT(outcome_of("second"), StartsWith("second"));
  EXPECT_THAT(outcome_of("first"), StartsWith("first"));
}

TEST(Neighbours, AModuleCallsItsOwnFunctionThoughTheProcessHasOneOfThatName) {
  EXPECT_THAT(outcome_of("plain"), HasSubstr(" own "));
}

TEST(Neighbours, EveryCallHasTheSameFloatingPointMode) {
  const auto expect_usual = [](const std::string& outcome) {
    EXPECT_THAT(outcome, EndsWith("gradual nearest"));
    EXPECT_EQ(std::fegetround(), FE_TONEAREST) << outcome;
    EXPECT_THAT(outcome_of("plain"), EndsWith("gradual nearest")) << outcome;
    std::fesetenv(FE_DFL_ENV);
  };
  expect_usual(outcome_after_start_up("floats"));
  expect_usual(outcome_of("entry-floats"));
  expect_usual(outcome_of("step-floats"));
  std::fesetround(FE_DOWNWARD);
  EXPECT_THAT(outcome_of("spawned-from-another-mode"), EndsWith("gradual nearest"));
  std::fesetenv(FE_DFL_ENV);
}

TEST(Neighbours, AModuleThatDiesAsItLoadsIsRefusedAndTriedAfresh) {
  EXPECT_THAT(outcome_after_start_up("throw"), HasSubstr("the map is missing"));
  EXPECT_THAT(outcome_after_start_up("segfault"), HasSubstr("as it loaded"));
  EXPECT_THAT(outcome_after_start_up("exit"), HasSubstr("as it loaded"));
  EXPECT_THAT(outcome_of("entry-exit"), HasSubstr("exit"));
  EXPECT_THAT(outcome_of("start-up-throw"), StartsWith("start-up-throw"));
}

TEST(Neighbours, TheStackDoesNotFollowTheLimitThatTheProgramStartedWith) {
  rlimit usual{};
  getrlimit(RLIMIT_STACK, &usual);
  const rlimit small{2 << 20, usual.rlim_max};
  setrlimit(RLIMIT_STACK, &small);
  EXPECT_EQ(first_failure(*load_build(STATIC_WRECKER_MODULE, "check-stack").game), "");
  setrlimit(RLIMIT_STACK, &usual);
}

TEST(Neighbours, ACopyThatStillEndsInZerosIsRefused) {
  const ScratchFolder scratch;
  const fs::path path = scratch.path / "game.so";
  const std::uintmax_t size = fs::file_size(NEIGHBOUR_MODULE);
  fs::copy_file(NEIGHBOUR_MODULE, path);
  for (std::uintmax_t copied = size * 3 / 4; copied > 64; copied /= 2) {
    fs::resize_file(path, copied);
    fs::resize_file(path, size);
    EXPECT_THAT(load_build(path).error, HasSubstr("was it copied whole?")) << copied;
  }
}

}  // namespace
}  // namespace tw
