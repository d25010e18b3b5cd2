#include "game/check/check.h"

#include <gmock/gmock.h>

#include <sstream>

namespace tw {
namespace {

using testing::HasSubstr;

std::string check(const GameCheckRequest& request, int expected_status) {
  std::ostringstream out;
  EXPECT_EQ(run_game_check(request, out), expected_status) << out.str();
  return out.str();
}

TEST(GameCheck, SkylineBrawlPasses) {
  EXPECT_THAT(check({.module = BRAWL_MODULE, .setup = "time_limit_s=10", .ticks = 600}, 0),
              AllOf(HasSubstr("skyline-brawl"), HasSubstr("627 ticks of its bots"),
                    HasSubstr("1 of 1 matches ended"), HasSubstr("matches per core"), HasSubstr("passed")));
}

TEST(GameCheck, TheHeavyGamePasses) {
  EXPECT_THAT(check({.module = HEAVY_MODULE, .options = "step_cost_us=5 state_bytes=20001", .ticks = 60}, 0),
              AllOf(HasSubstr("state 20001 bytes"), HasSubstr("0 of 1 matches ended")));
}

TEST(GameCheck, AGameOfAbi2HasNoMarkingStepWhateverFollowsItsTable) {
  check({.module = FAULTY_MODULE, .options = "abi-2", .ticks = 200}, 0);
}

TEST(GameCheck, FindsThatTheCLibrarysMathsDependsOnTheProcessor) {
  if (!__builtin_cpu_supports("fma")) GTEST_SKIP() << "this processor has nothing to mask";
  EXPECT_THAT(check({.module = FAULTY_MODULE, .options = "libm", .ticks = 22}, 1),
              testing::ContainsRegex("tick 20: the state .* on an older processor"));
}

TEST(GameCheck, AGameNeedsNoBot) {
  EXPECT_THAT(check({.module = FAULTY_MODULE, .options = "no-bot"}, 0), HasSubstr("random inputs"));
}

TEST(GameCheck, SaysWhyItCannotCheck) {
  EXPECT_THAT(check({.module = NOT_A_GAME_MODULE}, 2), HasSubstr("does not export tw_game_entry"));
  EXPECT_THAT(check({.module = BRAWL_MODULE, .teams = 3}, 2),
              HasSubstr("refused the setup: a player's team"));
  EXPECT_THAT(check({.module = BRAWL_MODULE, .players = 11}, 2), HasSubstr("players must be from 1 to 10"));
  EXPECT_THAT(check({.module = BRAWL_MODULE, .teams = 0}, 2), HasSubstr("teams must be"));
  EXPECT_THAT(check({.module = BRAWL_MODULE, .ticks = 0}, 2), HasSubstr("ticks must be"));
  EXPECT_THAT(check({.module = BRAWL_MODULE, .setup = std::string(4097, ' ')}, 2),
              HasSubstr("over 4096 bytes"));
}

struct Case {
  const char* fault;
  const char* finding;
};

void PrintTo(const Case& each, std::ostream* out) {
  *out << each.fault;
}

class BrokenGame : public testing::TestWithParam<Case> {};

TEST_P(BrokenGame, FailsWithTheTickAndTheCause) {
  EXPECT_THAT(check({.module = FAULTY_MODULE, .options = GetParam().fault}, 1),
              testing::ContainsRegex(GetParam().finding));
}

constexpr auto kCases = std::to_array<Case>({
    {"global", "tick 20: the state .* played again.*differ: 1, at offsets 8 to 8.*01 became 02"},
    {"uninitialised", "tick 20: the state .* played again"},
    {"event-global", "tick 20: the events .* played again"},
    {"view-global", "tick 20: the view of player 0 .* played again"},
    {"public-global", "tick 20: the public view .* played again"},
    {"self-pointer", "tick 20: the state .* at another address"},
    {"asset-pointer", "tick 20: the state .* in another process"},
    {"process", "tick 20: the state .* in another process"},
    {"thread", "tick 20: the state .* in another process"},
    {"unmarked", "tick 20: marking_step changed the byte at offset 0, and did not mark block 0"},
    {"overrun", "tick 20: step made a bad memory access"},
    {"view-writes", "tick 20: view or result changed the state"},
    {"plays-on", "tick 101: the result changed after the match was over at tick 100"},
    {"bad-json", "tick 0: the outcome is not JSON"},
    {"trusts-input", "step divided by zero.*sends an empty input"},
    {"segfault", "tick 20: step made a bad memory access.*player 1 sends 14"},
    {"spin", "tick 20: step did not return"},
    {"init-segfault", "tick 0: init made a bad memory access"},
    {"predict-segfault", "tick 1: predict made a bad memory access"},
    {"big-input", "tick 1: bot returned the size 33"},
    {"exit", "tick 20: step called exit\\(3\\)"},
});

INSTANTIATE_TEST_SUITE_P(Each, BrokenGame, testing::ValuesIn(kCases));

}  // namespace
}  // namespace tw
