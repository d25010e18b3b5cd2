// Versions that link one shared library would meet in it, if they were in one process.
#include <gmock/gmock.h>

#include "game_host/build.h"

namespace tw {
namespace {

/// Other options make another version, as another build does.
TEST(SharedLibrary, EachVersionHasItsOwnRegistry) {
  EXPECT_EQ(load_build(CHESS_MODULE, "/").error, "");
  EXPECT_EQ(load_build(CHESS_MODULE, "/.").error, "");
}

}  // namespace
}  // namespace tw
