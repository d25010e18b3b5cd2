#include <sys/stat.h>

#include "tests/cli/program.h"

namespace tw::cli {
namespace {

TEST_F(Program, AMeshFileThatLeavesOutEveryHomeOfSomeResultsIsRefused) {
  for (RelayEntry& relay : file_.relays) relay.site = "paris";
  file_.sites = {"paris"};
  write_mesh_file(file_, path_, IfExists::kReplace);
  start_relays();
  ASSERT_TRUE(eventually(
      [&] { return contents(file_.find("paris-1")->data / "layout").starts_with("layout 2 known whole"); }));
  const auto keep_only = [&](const std::string& name) {
    MeshFile smaller = file_;
    smaller.relays = {*file_.find(name)};
    write_mesh_file(smaller, path_, IfExists::kReplace);
    ASSERT_TRUE(eventually([&] { return fs::exists(file_.find(name)->data / "layout"); }));
  };
  keep_only("london-1");
  relays_.erase("london-1");
  const Outcome restarted = run({"relay", "--name", "london-1"});
  EXPECT_EQ(restarted.ending, kFailure);
  EXPECT_THAT(restarted.output, HasSubstr("frankfurt-1"));

  keep_only("paris-1");
  EXPECT_THAT(reload("paris-1"), HasSubstr("every relay that holds some results (london-1, frankfurt-1)"));
  fs::remove(file_.find("paris-1")->data / "layout");
  EXPECT_EQ(reload("paris-1"), "");
}

TEST_F(Program, TwoRelaysThatItNeverComparedWithAreNotBothDropped) {
  start_relays();
  for (const auto& entry : relays_)
    ASSERT_TRUE(
        eventually([&] { return client(entry.first).status().body["results"]["caught_up"] == true; }));
  for (RelayEntry relay : std::vector(file_.relays)) {
    relay.id = static_cast<RelayId>(file_.relays.size() + 1);
    relay.name += "-old";
    relay.data += "-old";
    relay.address.port = ports_.udp(relay.threads + 1);
    relay.bind = relay.trunk_address = relay.address;
    relay.api.port = ports_.tcp();
    file_.relays.push_back(relay);
  }
  for (; file_.relays.size() > 4; file_.relays.pop_back()) {
    write_mesh_file(file_, path_, IfExists::kReplace);
    for (const auto& [name, relay] : relays_) ASSERT_EQ(reload(name), "");
    ASSERT_TRUE(eventually([&] { return !client("london-1").status().body["results"]["awaited"].empty(); }));
  }
  write_mesh_file(file_, path_, IfExists::kReplace);
  EXPECT_THAT(reload("london-1"), HasSubstr("some results may still be only on relays"));
}

/// Opening it waits for a writer, who never comes.
void make_it_hang(const fs::path& file) {
  fs::create_directories(file.parent_path());
  fs::remove(file);
  ASSERT_EQ(mkfifo(file.c_str(), 0600), 0);
}

TEST_F(Program, ADiskThatHangsDuringTheStartDoesNotKeepItFromStopping) {
  const fs::path data = file_.find("paris-1")->data;
  for (const int signal : {SIGTERM, SIGINT}) {
    fs::remove_all(data);
    make_it_hang(data / "layout");
    lab::Child relay({TIDEWATER_PROGRAM, "relay", "--mesh", path_, "--name", "paris-1"}, folder_ / "log");
    ASSERT_TRUE(eventually([&] { return fs::exists(data / "results.db"); }));
    relay.signal(signal);
    ASSERT_TRUE(eventually([&] { return relay.ending().has_value(); }));
    EXPECT_EQ(relay.ending(), kSuccess);
  }
}

TEST_F(Program, ADiskThatHangsDuringAReloadDoesNotKeepItFromDraining) {
  start_relays();
  const std::string match = create();
  make_it_hang(file_.find("paris-1")->data / "layout");
  lab::Child& relay = relays_.at("paris-1");
  relay.signal(SIGHUP);
  relay.signal(SIGTERM);
  ASSERT_TRUE(eventually([&] { return relay.ending().has_value(); }));
  EXPECT_EQ(relay.ending(), kSuccess);
  EXPECT_THAT(contents(folder_ / "paris-1"), HasSubstr("stopping drained=true"));
  EXPECT_EQ(finish(match)["reason"], "ended_by_backend");
}

TEST_F(Program, AMeshFileThatEveryoneCanReadIsNamed) {
  EXPECT_EQ(run({"mesh", "check", "--offline"}).ending, kSuccess);
  fs::permissions(path_, fs::perms::others_read, fs::perm_options::add);
  const Outcome checked = run({"mesh", "check", "--offline"});
  EXPECT_EQ(checked.ending, kFailure);
  EXPECT_THAT(checked.output, HasSubstr("chmod o-rw"));
  start_relays();
  EXPECT_TRUE(eventually(
      [&] { return contents(folder_ / "paris-1").find("mesh_file_exposed") != std::string::npos; }));
}

}  // namespace
}  // namespace tw::cli
