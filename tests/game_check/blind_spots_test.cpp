#include <gmock/gmock.h>

#include <sstream>

#include "game/check/check.h"
#include "tests/base/known_bug.h"

namespace tw {
namespace {

TEST(GameCheck, FindsAPointerIntoTheCLibrary) {
  std::ostringstream out;
  const int status = run_game_check({.module = FAULTY_MODULE, .options = "libc-pointer", .ticks = 60}, out);
  ASSERT_THAT(status, testing::AnyOf(0, 1)) << out.str();
  KNOWN_BUG("K20") EXPECT_EQ(status, 1);
}

}  // namespace
}  // namespace tw
