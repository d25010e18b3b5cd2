// The `tidewater` program as an operator uses it, with real relays on loopback.
#include "tests/cli/program.h"

#include <sys/socket.h>
#include <sys/un.h>

#include "net/descriptor.h"

namespace tw::cli {
namespace {

TEST_F(Program, HostsAMatchFromCreationToSavedResult) {
  start_relays();
  const std::string match = create();
  EXPECT_EQ(run_for_json({"match", "show", match})["seats"][0]["relay"], "paris-1");
  EXPECT_THAT(run({"match", "result", match}).output, HasSubstr("not_finished"));
  EXPECT_THAT(run({"status"}).output, ContainsRegex("london-1 +london +up"));
  EXPECT_THAT(client("paris-1").activity(0).body.dump(), HasSubstr(match));

  const Json result = finish(match);
  EXPECT_EQ(result["reference"], "lobby <1>");
  EXPECT_EQ(result["reason"], "ended_by_backend");
  for (const RelayEntry& relay : file_.relays) {
    EXPECT_EQ(run_for_json({"match", "result", match, "--relay", relay.name, "--wait"}), result);
  }
}

TEST_F(Program, TellsABackendWhyTheGameRefused) {
  start_relays();
  Json lobby = lobby_near("paris");
  lobby["setup"] = "gravity=0";
  const api::Answer answer = client("london-1").create(lobby);
  EXPECT_EQ(answer.code(), "rejected") << answer.message();
  EXPECT_THAT(answer.message(), HasSubstr("time_limit_s"));
}

TEST_F(Program, AMatchOutlivesADrainByCommand) {
  start_relays();
  const std::string match = create();
  EXPECT_EQ(run({"drain"}).ending, kFailure) << "it chose a relay to drain";
  EXPECT_THAT(run({"drain", "--relay", "paris-1", "--wait"}).output, HasSubstr("paris-1 has exited"));
  ASSERT_TRUE(eventually([&] { return relays_.at("paris-1").ending().has_value(); }));
  EXPECT_EQ(relays_.at("paris-1").ending(), kSuccess);
  EXPECT_THAT(run({"mesh", "check"}).output, ContainsRegex("problem: paris-1 is (down|draining|not heard)"));
  EXPECT_EQ(finish(match)["reason"], "ended_by_backend");
}

TEST_F(Program, AMatchOutlivesSigterm) {
  start_relays();
  const std::string match = create();
  relays_.at("paris-1").signal(SIGTERM);
  ASSERT_TRUE(eventually([&] { return relays_.at("paris-1").ending().has_value(); }));
  EXPECT_EQ(relays_.at("paris-1").ending(), kSuccess);
  EXPECT_EQ(finish(match)["reason"], "ended_by_backend");
}

TEST_F(Program, NeverDrainsAnotherRelayThatHasTheSameApiAddress) {
  start_relays();
  std::swap(file_.relays[0].api, file_.relays[1].api);
  write_mesh_file(file_, path_, IfExists::kReplace);
  EXPECT_THAT(run({"drain", "--relay", "paris-1"}).output, HasSubstr("\"london-1\", not paris-1"));
  EXPECT_EQ(client("paris-1").status().body["draining"], false);
}

TEST_F(Program, ReloadsTokensAndGamesWhileAMatchKeepsItsVersion) {
  file_.games = {{HEAVY_BRAWL, "state_bytes=8192"}};
  file_.tokens = {{"backend", Scope::kMatchmake, to_hex(fresh_secret())}};
  write_mesh_file(file_, path_, IfExists::kReplace);
  start_relays();
  const std::string match = create();
  const Json old_version = client("paris-1").status().body["games"][0]["version"];

  const std::string old_token = std::exchange(file_.tokens[0].token, to_hex(fresh_secret()));
  file_.games[0].options = "state_bytes=16384";
  reload_all();
  EXPECT_EQ(client("paris-1", old_token).ping_ticket().status, 401);
  EXPECT_EQ(client("paris-1", file_.tokens[0].token).ping_ticket().status, 201);
  EXPECT_NE(finish(create())["game"]["version"], old_version);
  EXPECT_EQ(finish(match)["game"]["version"], old_version);
}

TEST_F(Program, RotatesItsSecretUnderARunningMatch) {
  start_relays();
  const api::Answer before = client("paris-1").create(lobby_near("paris"));
  file_.other_secret = fresh_secret();
  reload_all();

  std::swap(file_.secret, *file_.other_secret);
  write_mesh_file(file_, path_, IfExists::kReplace);
  ASSERT_EQ(reload("london-1"), "");
  EXPECT_TRUE(can_join(client("london-1").create(lobby_near("paris"))))
      << "a new ticket, at a relay yet to swap";
  reload_all();
  EXPECT_TRUE(can_join(before));

  file_.other_secret.reset();
  reload_all();
  EXPECT_EQ(finish(before.body.at("match"))["reason"], "ended_by_backend");
}

TEST_F(Program, NamesARelayThatMissedAStepOfARotation) {
  start_relays();
  file_.other_secret = fresh_secret();
  write_mesh_file(file_, path_, IfExists::kReplace);
  ASSERT_EQ(reload("paris-1"), "");
  const Outcome halfway = run({"mesh", "check"});
  EXPECT_EQ(halfway.ending, kFailure);
  EXPECT_THAT(halfway.output, HasSubstr("problem: london-1 runs with another mesh file"));
  EXPECT_THAT(halfway.output, Not(HasSubstr("paris-1 runs with")));
  reload_all();
  EXPECT_THAT(run({"mesh", "check"}).output, Not(HasSubstr("mesh file")));

  file_.token = to_hex(fresh_secret());
  write_mesh_file(file_, path_, IfExists::kReplace);
  reload_with_new_token("paris-1");
  EXPECT_THAT(run({"mesh", "check"}).output,
              HasSubstr("problem: london-1 does not know this mesh file's token"));
}

TEST_F(Program, SaysWhyItIsOnSocketsIfItWasRefusedXdp) {
  file_.relays[0].xdp_interface = "tw-absent";
  write_mesh_file(file_, path_, IfExists::kReplace);
  start_relays();
  EXPECT_EQ(client("paris-1").status().body["io_refusal"], "there is no network interface named tw-absent");
  EXPECT_EQ(client("london-1").status().body["io_refusal"], "");
  EXPECT_THAT(
      run({"mesh", "check"}).output,
      HasSubstr("problem: paris-1 is not using AF_XDP: there is no network interface named tw-absent"));
  EXPECT_THAT(run({"status", "--relay", "paris-1"}).output,
              HasSubstr("sockets, NOT USING AF_XDP: there is no"));
}

TEST_F(Program, TellsSystemdOnceItServes) {
  sockaddr_un address{.sun_family = AF_UNIX};
  const std::string path = folder_ / "notify";
  path.copy(address.sun_path, sizeof address.sun_path - 1);
  const net::Descriptor systemd(socket(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  ASSERT_EQ(bind(systemd.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address), 0);
  const lab::Child relay({"/usr/bin/env", "NOTIFY_SOCKET=" + path, TIDEWATER_PROGRAM, "relay", "--mesh",
                          path_, "--name", "paris-1"},
                         folder_ / "paris-1");
  std::array<char, 64> notice{};
  ASSERT_TRUE(eventually([&] { return recv(systemd.get(), notice.data(), notice.size() - 1, 0) > 0; }));
  EXPECT_STREQ(notice.data(), "READY=1");
  EXPECT_TRUE(client("paris-1").status().ok());
}

TEST_F(Program, FollowsTheFeedThroughAnOutageAndANewToken) {
  start_relays();
  const std::vector<std::string> words{TIDEWATER_PROGRAM, "endings", "--follow", "--mesh", path_};
  lab::Child follower(words, folder_ / "endings");
  const auto follows_another_match = [&] {
    const std::string match = finish(create())["match"];
    const auto printed = [&] { return contents(folder_ / "endings").find(match) != std::string::npos; };
    return eventually([&] { return printed() || follower.ending(); }) && printed();
  };
  ASSERT_TRUE(follows_another_match());

  relays_.clear();
  std::this_thread::sleep_for(1s);  // Several of the follower's polls.
  start_relays();
  ASSERT_TRUE(follows_another_match()) << contents(folder_ / "endings");

  file_.token = to_hex(fresh_secret());
  write_mesh_file(file_, path_, IfExists::kReplace);
  for (const RelayEntry& relay : file_.relays) reload_with_new_token(relay.name);
  EXPECT_TRUE(follows_another_match()) << contents(folder_ / "endings");
}

TEST_F(Program, KeepsAllOfItsOldFileIfAnyOfTheNewIsBad) {
  start_relays();
  std::ofstream(path_, std::ios::app) << "thread = 2\n";
  EXPECT_THAT(reload("paris-1"), HasSubstr("relays.thread is an unknown key"));

  MeshFile next = file_;
  next.token = to_hex(fresh_secret());
  next.games = {{folder_ / "absent.so"}};
  write_mesh_file(next, path_, IfExists::kReplace);
  EXPECT_THAT(reload("paris-1"), HasSubstr("absent.so"));

  next.games.clear();
  next.relays[0].data = folder_ / "elsewhere";
  write_mesh_file(next, path_, IfExists::kReplace);
  EXPECT_EQ(reload("paris-1"), "a change of data needs a restart");
  EXPECT_EQ(client("paris-1", next.token).status().status, 401);
  reload_all();
}

TEST_F(Program, NamesTheCauseWhenItCannotStartOrAsk) {
  const std::string before = contents(path_);
  EXPECT_THAT(run({"mesh", "new", path_, "oslo"}, false).output, HasSubstr("File exists"));
  EXPECT_EQ(contents(path_), before);
  EXPECT_THAT(run({"relay", "--name", "oslo-1"}).output, HasSubstr("no relay named \"oslo-1\""));
  EXPECT_THAT(run({"status"}).output, HasSubstr("is the relay running?"));
  EXPECT_THAT(run({"match", "show", "42"}).output, HasSubstr("is not a match id"));
  EXPECT_THAT(run({"match", "create", folder_ / "absent.json"}).output, HasSubstr("No such file"));
  EXPECT_EQ(run({"match", "show"}).ending, "exited with status 2");
  EXPECT_EQ(run({"mesh", "check", "--offline"}).ending, kSuccess);
  start_relays();
  EXPECT_EQ(run({"relay", "--name", "paris-1"}).ending, kFailure);
}

/// Or it would call each new result expired.
TEST_F(Program, F281DoesNotStartWithResultsExpiredThroughTomorrow) {
  file_.expired_through = std::time(nullptr) + 86'400;
  write_mesh_file(file_, path_, IfExists::kReplace);
  lab::Child relay({TIDEWATER_PROGRAM, "relay", "--mesh", path_, "--name", "paris-1"}, folder_ / "refused");
  ASSERT_TRUE(eventually([&] { return relay.ending().has_value(); }));
  EXPECT_EQ(relay.ending(), kFailure);
  EXPECT_THAT(contents(folder_ / "refused"), HasSubstr("expired_through is in the future"));
}

}  // namespace
}  // namespace tw::cli
