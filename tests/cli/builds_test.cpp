// A match outlives the file of its build.
#include "tests/cli/program.h"

namespace tw::cli {
namespace {

/// With whether the signing key changes too, so that each relay has only its own disk's word for the old
/// build.
class OverwrittenModule : public Program, public testing::WithParamInterface<bool> {};

TEST_P(OverwrittenModule, LosesNoMatchAsEveryRelayRestarts) {
  const fs::path module = folder_ / "game.so";
  fs::copy_file(fs::path(TIDEWATER_PROGRAM).parent_path().parent_path() / "lib/skyline_brawl.so", module);
  file_.games = {{module}};
  write_mesh_file(file_, path_, IfExists::kReplace);
  start_relays();
  const std::string match = create();
  std::ofstream(module, std::ios::app) << '\0';
  if (GetParam()) file_.signing_key = fresh_secret();
  write_mesh_file(file_, path_, IfExists::kReplace);

  for (const std::string relay : {"frankfurt-1", "london-1", "paris-1"}) {
    relays_.at(relay).signal(SIGKILL);
    ASSERT_TRUE(eventually([&] { return relays_.at(relay).ending().has_value(); }));
    relays_.erase(relay);
    start_relays();
    ASSERT_TRUE(eventually([&] {
      const Json peers = client(relay).status().body.at("peers");
      const Json own =
          *std::ranges::find_if(peers, [&](const Json& one) { return one.at("relay") == relay; });
      return (own.at("standing_by") == 1 || own.at("leading") == 1) && look_up(match)["whole"] == true;
    })) << relay;
  }
  EXPECT_EQ(finish(match).at("diverged"), false);
}

INSTANTIATE_TEST_SUITE_P(, OverwrittenModule, testing::Bool());

}  // namespace
}  // namespace tw::cli
