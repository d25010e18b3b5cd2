#include "tests/cli/program.h"

namespace tw::cli {
namespace {

TEST(AHangupBeforeMain, F1243EndsEveryCommandButTheRelay) {
  const auto ending_of = [](const std::string& command) {
    const ScratchFolder scratch;
    lab::Child child(
        {"/usr/bin/env", std::string("LD_PRELOAD=") + EARLY_HANGUP, TIDEWATER_PROGRAM, command, "--help"},
        scratch.path / "output");
    EXPECT_TRUE(eventually([&] { return child.ending().has_value(); }));
    return child.ending().value_or("hung");
  };
  EXPECT_EQ(ending_of("relay"), kSuccess);
  EXPECT_THAT(ending_of("status"), HasSubstr("signal 1"));
}

}  // namespace
}  // namespace tw::cli
