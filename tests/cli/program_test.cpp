// The `tidewater` program as an operator uses it, with real relays on loopback.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <csignal>
#include <fstream>
#include <map>
#include <sstream>
#include <thread>

#include "api/client.h"
#include "config/mesh_file.h"
#include "lab/mesh/child.h"
#include "lab/mesh/port_claims.h"
#include "net/clock.h"
#include "tidewater/client.h"

namespace tw::cli {
namespace {

namespace fs = std::filesystem;
using api::Json;
using testing::ContainsRegex;
using testing::HasSubstr;
using testing::Not;

constexpr std::string_view kSuccess = "exited with status 0";
constexpr std::string_view kFailure = "exited with status 1";

/// The limit only keeps a broken test from hanging.
bool eventually(const std::function<bool()>& holds) {
  for (int tries = 0; tries < 3000; ++tries) {
    if (holds()) return true;
    std::this_thread::sleep_for(10ms);
  }
  return false;
}

std::string contents(const fs::path& path) {
  std::ostringstream text;
  text << std::ifstream(path).rdbuf();
  return text.str();
}

Json lobby_near(const std::string& site) {
  return {
      {"reference", "lobby <1>"}, {"players", {{{"name", "ada"}, {"rtt_ms", {{site, 5}}}}}}, {"pin", site}};
}

bool can_join(const api::Answer& created) {
  const std::string ticket = created.body.at("players").at(0).at("ticket");
  const tw_client_options options{.ticket = ticket.c_str()};
  const std::unique_ptr<tw_client, void (*)(tw_client*)> client(tw_client_open(&options, nullptr),
                                                                tw_client_close);
  return eventually([&] {
    tw_client_update(client.get(), net::now().time_since_epoch().count());
    tw_event event{};
    return tw_client_poll(client.get(), &event) != 0 && event.kind == TW_EVENT_JOINED;
  });
}

class Program : public testing::Test {
 protected:
  struct Outcome {
    std::string ending;
    std::string output;
  };

  void SetUp() override {
    fs::create_directories(folder_);
    ASSERT_EQ(run({"mesh", "new", path_, "paris", "london", "frankfurt"}, false).ending, kSuccess);
    file_ = read_mesh_file(path_);
    for (RelayEntry& relay : file_.relays) {
      relay.address.port = ports_.udp(relay.threads + 1);
      relay.bind = relay.trunk_address = relay.address;
      relay.api.port = ports_.tcp();
    }
    write_mesh_file(file_, path_, IfExists::kReplace);
  }

  void TearDown() override {
    for (const auto& [name, relay] : std::exchange(relays_, {})) {
      const std::string log = contents(folder_ / name);
      EXPECT_THAT(log, Not(HasSubstr(file_.token)));
      EXPECT_THAT(log, Not(HasSubstr(to_hex(file_.secret))));
      EXPECT_THAT(log, Not(HasSubstr("Sanitizer")));
      if (HasFailure()) std::cerr << log;
    }
    fs::remove_all(folder_);
  }

  Outcome run(std::vector<std::string> words, bool with_mesh = true) {
    words.insert(words.begin(), TIDEWATER_PROGRAM);
    if (with_mesh) words.insert(words.end(), {"--mesh", path_});
    fs::remove(folder_ / "output");
    lab::Child child(words, folder_ / "output");
    EXPECT_TRUE(eventually([&] { return child.ending().has_value(); }));
    return {child.ending().value_or("hung"), contents(folder_ / "output")};
  }

  Json run_for_json(const std::vector<std::string>& words) {
    const Outcome outcome = run(words);
    EXPECT_EQ(outcome.ending, kSuccess) << outcome.output;
    return Json::parse(outcome.output);
  }

  void start_relays() {
    for (const RelayEntry& relay : file_.relays) {
      const std::vector<std::string> words{TIDEWATER_PROGRAM, "relay", "--mesh", path_, "--name", relay.name};
      relays_.try_emplace(relay.name, words, folder_ / relay.name);
    }
    for (const RelayEntry& relay : file_.relays) {
      ASSERT_TRUE(eventually([&] {
        api::Answer status = client(relay.name).status();
        return status.body["ready"] == true &&
               std::ranges::all_of(status.body["peers"], [](const Json& peer) { return peer["up"] == true; });
      }));
    }
  }

  api::Client client(const std::string& relay, const std::string& token = "") {
    return api::Client({.url = file_.find(relay)->api_url(), .token = token.empty() ? file_.token : token});
  }

  /// Returns why the relay refused the file on the disk, or "".
  std::string reload(const std::string& relay) {
    const Json before = client(relay).status().body["reloads"];
    relays_.at(relay).signal(SIGHUP);
    EXPECT_TRUE(eventually([&] { return client(relay).status().body["reloads"] != before; }));
    return client(relay).status().body["reload_refusal"];
  }

  void reload_all() {
    write_mesh_file(file_, path_, IfExists::kReplace);
    for (const RelayEntry& relay : file_.relays) EXPECT_EQ(reload(relay.name), "");
  }

  /// A match that Paris leads, once it has all three seats.
  std::string create() {
    std::ofstream(folder_ / "request.json") << lobby_near("paris");
    std::string match = run_for_json({"match", "create", folder_ / "request.json"})["match"];
    EXPECT_TRUE(
        eventually([&] { return look_up(match)["seats"].size() == 3 && look_up(match)["whole"] == true; }));
    return match;
  }

  Json look_up(const std::string& match) { return client("london-1").get("/v1/matches/" + match).body; }

  Json finish(const std::string& match) {
    run_for_json({"match", "end", match});
    return run_for_json({"match", "result", match, "--wait"});
  }

  fs::path folder_ = fs::path(testing::TempDir()) / fmt::format("tidewater-program-{}", getpid());
  fs::path path_ = folder_ / "mesh.toml";
  lab::PortClaims ports_;
  MeshFile file_;
  std::map<std::string, lab::Child> relays_;
};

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

}  // namespace
}  // namespace tw::cli
