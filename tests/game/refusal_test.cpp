#include <gtest/gtest.h>
#include <linux/landlock.h>
#include <sys/syscall.h>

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

TEST(Refusal, F720AModuleLoadsWithoutTheRelaysCapabilities) {
  EXPECT_NE(load_build(FAULTY_MODULE, "sniffs").error, "");
}

TEST(Refusal, F720AModuleLoadsWithNoWayIntoTheRelaysMemory) {
  if (syscall(SYS_landlock_create_ruleset, nullptr, 0, LANDLOCK_CREATE_RULESET_VERSION) < 2)
    GTEST_SKIP() << "this kernel lacks Landlock";
  EXPECT_NE(load_build(FAULTY_MODULE, "spies").error, "");
}

}  // namespace
}  // namespace tw
