// Builds of a game that have left the mesh file.
#include "tests/base/known_bug.h"
#include "tests/cli/program.h"

namespace tw::cli {
namespace {

class OverwrittenModule : public Program {
 protected:
  /// Starts a match, and then gives its module another version.
  void overwrite(const fs::path& original, const std::string& options = "") {
    const fs::path module = folder_ / "game.so";
    fs::copy_file(original, module);
    file_.games = {{module, options}};
    write_mesh_file(file_, path_, IfExists::kReplace);
    start_relays();
    match_ = create();
    std::ofstream(module, std::ios::app) << '\0';
  }

  void restart(const std::vector<std::string>& relays) {
    for (const std::string& relay : relays) {
      relays_.at(relay).signal(SIGKILL);
      ASSERT_TRUE(eventually([&] { return relays_.at(relay).ending().has_value(); }));
      relays_.erase(relay);
      start_relays();
      ASSERT_TRUE(eventually([&] {
        const Json peers = client(relay).status().body.at("peers");
        const Json own =
            *std::ranges::find_if(peers, [&](const Json& one) { return one.at("relay") == relay; });
        return (own.at("standing_by") == 1 || own.at("leading") == 1) && look_up(match_)["whole"] == true;
      })) << relay;
    }
  }

  const fs::path brawl_ = fs::path(TIDEWATER_PROGRAM).parent_path().parent_path() / "lib/skyline_brawl.so";
  const std::vector<std::string> all_{"frankfurt-1", "london-1", "paris-1"};
  std::string match_;
};

TEST_F(OverwrittenModule, LosesNoMatchAsEveryRelayRestarts) {
  overwrite(brawl_);
  restart(all_);
  EXPECT_EQ(finish(match_).at("diverged"), false);
}

/// As an upgrade does to the bundled game. With no match running, no relay has another's build.
TEST_F(OverwrittenModule, IsPlayedOnlyOnceEnoughSitesHaveIt) {
  overwrite(brawl_);
  const Json old_build = finish(match_).at("game");
  for (const std::string& relay : all_) {
    ASSERT_TRUE(eventually([&] {
      return std::ranges::all_of(all_, [&](const std::string& each) {
        const Json status = client(each).status().body;
        return status.at("leading") == 0 && status.at("standing_by") == 0;
      });
    }));
    relays_.at(relay).signal(SIGTERM);
    ASSERT_TRUE(eventually([&] { return relays_.at(relay).ending().has_value(); }));
    relays_.erase(relay);
    start_relays();
    const api::Answer created = client(relay).create(lobby_near("paris"));
    ASSERT_TRUE(created.ok()) << relay << created.body;
    // Once two sites have the new build, the third fetches it, before or after this creation.
    if (relay != all_[1]) {
      EXPECT_EQ(created.body.at("game") == old_build, relay == all_.front()) << relay;
    }
    EXPECT_TRUE(eventually([&] { return look_up(created.body.at("match"))["whole"] == true; })) << relay;
    EXPECT_EQ(finish(created.body.at("match")).at("game"), created.body.at("game"));
  }
}

/// Each relay then has only its own disk's word for the old build.
TEST_F(OverwrittenModule, LosesNoneThoughTheSigningKeyChangesToo) {
  overwrite(brawl_);
  file_.signing_key = fresh_secret();
  write_mesh_file(file_, path_, IfExists::kReplace);
  restart(all_);
  EXPECT_EQ(finish(match_).at("diverged"), false);
}

TEST_F(OverwrittenModule, F238PlaysAlikeThoughItsAssetsWereOverwrittenToo) {
  std::ofstream(folder_ / "asset") << 1;
  overwrite(TALLY_MODULE, folder_ / "asset");
  std::ofstream(folder_ / "asset") << 2;
  restart({"frankfurt-1"});
  const auto differs = [&] {
    return client("frankfurt-1").status().body.at("counters").at("divergences") != 0;
  };
  const bool has_differed = eventually(differs);
  KNOWN_BUG("F238") EXPECT_FALSE(has_differed);
  const Json result = finish(match_);
  EXPECT_EQ(result.at("reason"), "ended_by_backend");
  EXPECT_EQ(result.at("diverged"), has_differed);
}

}  // namespace
}  // namespace tw::cli
