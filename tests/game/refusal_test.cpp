#include <gtest/gtest.h>

#include "game_host/build.h"
#include "tests/base/scratch.h"

namespace tw {
namespace {

TEST(Refusal, AGameThatLackedAnAssetLoadsOnceItHasIt) {
  const ScratchFolder scratch;
  const std::string early = scratch.path / "early";
  const std::string late = scratch.path / "late";
  std::ofstream(early) << "an asset";
  ASSERT_EQ(load_build(FAULTY_MODULE, early).error, "");
  ASSERT_NE(load_build(FAULTY_MODULE, late).error, "");
  std::ofstream(late) << "an asset";
  const LoadedGame mended = load_build(FAULTY_MODULE, late);
  EXPECT_EQ(mended.error, "");
}

}  // namespace
}  // namespace tw
