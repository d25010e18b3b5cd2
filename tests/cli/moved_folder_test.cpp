// A relay goes on with the data folder that it opened, wherever its path comes to lead.
#include <sched.h>
#include <sys/mount.h>

#include "tests/cli/program.h"

namespace tw::cli {
namespace {

class MovedFolder : public Program {
 protected:
  void SetUp() override {
    Program::SetUp();
    fs::create_directory(folder_ / "volume");
    fs::create_directory_symlink("volume", folder_ / "data");
    start_relays();
    matches_.push_back(create());
    finish(matches_.back());
  }

  [[nodiscard]] bool all_hold_every_result() {
    const auto holds_them = [&](const RelayEntry& relay) {
      const Json results = client(relay.name).status().body["results"];
      return results["stored"] == matches_.size() && results.value("trouble", "unknown").empty() &&
             results["caught_up"] == true;
    };
    return eventually([&] { return std::ranges::all_of(file_.relays, holds_them); });
  }

  /// `volume` is where the relays' folders now are.
  void expect_all_to_go_on_in(const fs::path& volume) {
    file_.retention_days = 30;
    reload_all();
    matches_.push_back(create());
    finish(matches_.back());
    ASSERT_TRUE(all_hold_every_result());
    EXPECT_TRUE(eventually(
        [&] { return contents(volume / "paris-1" / "layout").find("retention") != std::string::npos; }));
    EXPECT_THAT(contents(folder_ / "paris-1"), HasSubstr("data_folder_moved"));
    EXPECT_FALSE(fs::exists(folder_ / "data" / "paris-1" / "results.db"));
    EXPECT_FALSE(fs::exists(folder_ / "data" / "paris-1" / "layout"));

    relays_.clear();
    fs::remove(folder_ / "data");
    fs::create_directory_symlink(volume, folder_ / "data");
    start_relays();
    EXPECT_TRUE(all_hold_every_result());
    for (const std::string& match : matches_) EXPECT_EQ(look_up(match)["state"], "saved");
  }

  std::vector<std::string> matches_;
};

TEST_F(MovedFolder, F1301IsStillUsedAfterItIsRenamed) {
  ASSERT_TRUE(all_hold_every_result());
  fs::rename(folder_ / "volume", folder_ / "renamed");
  fs::create_directory(folder_ / "volume");
  expect_all_to_go_on_in(folder_ / "renamed");
}

TEST_F(MovedFolder, F1301IsStillUsedAfterItsLinkLeadsElsewhere) {
  ASSERT_TRUE(all_hold_every_result());
  fs::create_directories(folder_ / "other" / "paris-1");
  fs::remove(folder_ / "data");
  fs::create_directory_symlink("other", folder_ / "data");
  expect_all_to_go_on_in(folder_ / "volume");
}

class HiddenFolder : public MovedFolder {
 protected:
  void SetUp() override {
    if (::unshare(CLONE_NEWNS) != 0) GTEST_SKIP() << "It takes root to mount";
    ASSERT_EQ(::mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr), 0);
    MovedFolder::SetUp();
  }

  void TearDown() override {
    MovedFolder::TearDown();
    for (const char* const name : {"volume", "beneath"}) ::umount2((folder_ / name).c_str(), MNT_DETACH);
  }
};

TEST_F(HiddenFolder, F1301IsStillUsedAfterItIsMountedOver) {
  ASSERT_TRUE(all_hold_every_result());
  const fs::path beneath = folder_ / "beneath";
  fs::create_directory(beneath);
  ASSERT_EQ(::mount((folder_ / "volume").c_str(), beneath.c_str(), nullptr, MS_BIND, nullptr), 0);
  ASSERT_EQ(::mount("none", (folder_ / "volume").c_str(), "tmpfs", 0, nullptr), 0);
  expect_all_to_go_on_in(beneath);
}

TEST_F(MovedFolder, F1301IsNamedByItsNewPlaceAndHasTheLayoutThatOverrulesARefusal) {
  ASSERT_TRUE(all_hold_every_result());
  fs::rename(folder_ / "volume", folder_ / "renamed");
  MeshFile smaller = file_;
  smaller.relays = {*file_.find("paris-1")};
  smaller.sites = {"paris"};
  write_mesh_file(smaller, path_, IfExists::kReplace);
  const fs::path layout = fs::canonical(folder_ / "renamed" / "paris-1" / "layout");
  EXPECT_THAT(reload("paris-1"), HasSubstr("delete " + layout.string()));
  fs::remove(layout);
  EXPECT_EQ(reload("paris-1"), "");
}

}  // namespace
}  // namespace tw::cli
