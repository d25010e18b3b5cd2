#include "tests/cli/program.h"

namespace tw::cli {
namespace {

TEST_F(Program, ARenamedRelayDoesNotStartWithoutItsResults) {
  start_relays();
  const std::string match = create();
  finish(match);
  RelayEntry& relay = file_.relays.front();
  const fs::path old_folder = relay.data;
  ASSERT_TRUE(eventually([&] { return fs::exists(old_folder / "layout"); }));
  relays_.erase(relay.name);
  relay.name = "renamed";
  relay.data.replace_filename(relay.name);
  write_mesh_file(file_, path_, IfExists::kReplace);

  const std::vector<std::string> words{TIDEWATER_PROGRAM, "relay", "--mesh", path_, "--name", relay.name};
  {
    lab::Child refused(words, folder_ / "refused");
    ASSERT_TRUE(eventually([&] { return refused.ending().has_value(); }));
    EXPECT_EQ(refused.ending(), kFailure);
    EXPECT_THAT(contents(folder_ / "refused"), HasSubstr(old_folder.string()));
  }
  fs::rename(old_folder, relay.data);
  relays_.try_emplace(relay.name, words, folder_ / relay.name);
  EXPECT_TRUE(eventually([&] { return client(relay.name).status().body["results"]["stored"] == 1; }));
}

}  // namespace
}  // namespace tw::cli
