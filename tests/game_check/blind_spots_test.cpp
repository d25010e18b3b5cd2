#include <gmock/gmock.h>
#include <sys/personality.h>
#include <unistd.h>

#include <iostream>

#include "game/check/check.h"

namespace tw {
namespace {

/// In a process of its own, whose addresses are not randomised wherever the system allows that.
TEST(GameCheck, FindsAPointerIntoTheCLibrary) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const int usual = personality(0xffff'ffff);
  personality(usual | ADDR_NO_RANDOMIZE);
  EXPECT_EXIT(
      _exit(run_game_check({.module = FAULTY_MODULE, .options = "libc-pointer", .ticks = 60}, std::cerr)),
      testing::ExitedWithCode(1), "in another process");
  personality(usual);
}

}  // namespace
}  // namespace tw
