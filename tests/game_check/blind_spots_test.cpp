#include <gmock/gmock.h>
#include <sys/personality.h>

#include <fstream>
#include <sstream>

#include "game/check/check.h"

namespace tw {
namespace {

TEST(GameCheck, FindsAPointerIntoTheCLibrary) {
  int randomised = 0;
  std::ifstream("/proc/sys/kernel/randomize_va_space") >> randomised;
  if (randomised == 0 || (personality(0xffff'ffff) & ADDR_NO_RANDOMIZE) != 0)
    GTEST_SKIP() << "Every process has the library at one address.";
  std::ostringstream out;
  const int status = run_game_check({.module = FAULTY_MODULE, .options = "libc-pointer", .ticks = 60}, out);
  EXPECT_EQ(status, 1);
  EXPECT_THAT(out.str(), testing::HasSubstr("in another process"));
}

}  // namespace
}  // namespace tw
