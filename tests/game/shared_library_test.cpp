// Versions that link one shared library meet in it, so each is tried after those that are loaded.
#include <gmock/gmock.h>

#include "game/module.h"
#include "tests/base/scratch.h"

void enrol_at_home(const char* name);

namespace tw {
namespace {

using testing::AllOf;
using testing::HasSubstr;

auto is_a_clash_over(const std::string& name) {
  return AllOf(HasSubstr(name + " is enrolled already"), HasSubstr("statically"));
}

// Other options make another version, as another build does.
// NOLINTBEGIN(concurrency-mt-unsafe)
TEST(SharedLibrary, AVersionThatItsRegistryRejectsIsRefused) {
  ASSERT_EQ(load_game(CHESS_MODULE, "/").error, "");
  EXPECT_THAT(load_game(CHESS_MODULE, "/.").error, is_a_clash_over("chess"));
  setenv("REGISTRY_THROWS", "", 1);
  EXPECT_THAT(load_game(CHESS_MODULE, "/.").error, is_a_clash_over("chess"));
  unsetenv("REGISTRY_THROWS");
  EXPECT_EQ(load_game(CHESS_MODULE, "/").error, "");
  EXPECT_EQ(load_game(FAULTY_MODULE, "after-a-clash").error, "");
}

TEST(SharedLibrary, AVersionThatSharesNoneIsNotLoadedAgain) {
  ASSERT_EQ(load_game(CHESS_MODULE, "/").error, "");
  ASSERT_EQ(load_game(NEIGHBOUR_MODULE, "before-a-sharer").error, "");
  setenv("NEIGHBOUR_START_UP", "throw", 1);
  EXPECT_EQ(load_game(LUDO_MODULE, "/").error, "");
  unsetenv("NEIGHBOUR_START_UP");
}
// NOLINTEND(concurrency-mt-unsafe)

TEST(SharedLibrary, VersionsAlsoMeetInALibraryThatTheProgramLinks) {
  enrol_at_home("the program");
  ASSERT_EQ(load_game(LODGER_MODULE, "/").error, "");
  EXPECT_THAT(load_game(LODGER_MODULE, "/.").error, is_a_clash_over("lodger"));
}

TEST(SharedLibrary, AVersionIsMetThoughAnotherBroughtTheLibraryAndItsAssetsAreGone) {
  ASSERT_EQ(load_game(CHESS_MODULE, "/").error, "");
  {
    const ScratchFolder assets;
    ASSERT_EQ(load_game(DRAUGHTS_MODULE, assets.path).error, "");
  }
  EXPECT_THAT(load_game(DRAUGHTS_MODULE, "/").error, is_a_clash_over("draughts"));
  EXPECT_EQ(load_game(HALMA_MODULE, "/").error, "");
}

}  // namespace
}  // namespace tw
