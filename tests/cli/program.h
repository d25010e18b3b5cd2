// Three real relays on loopback, and the `tidewater` program to run against them.
#pragma once

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <csignal>
#include <fstream>
#include <map>

#include "api/client.h"
#include "config/mesh_file.h"
#include "lab/mesh/child.h"
#include "lab/mesh/port_claims.h"
#include "net/clock.h"
#include "tests/base/scratch.h"
#include "tidewater/client.h"

namespace tw::cli {

namespace fs = std::filesystem;
using api::Json;
using testing::ContainsRegex;
using testing::HasSubstr;
using testing::Not;

inline constexpr std::string_view kSuccess = "exited with status 0";
inline constexpr std::string_view kFailure = "exited with status 1";

inline Json lobby_near(const std::string& site) {
  return {
      {"reference", "lobby <1>"}, {"players", {{{"name", "ada"}, {"rtt_ms", {{site, 5}}}}}}, {"pin", site}};
}

inline bool can_join(const api::Answer& created) {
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

  void reload_with_new_token(const std::string& relay) {
    relays_.at(relay).signal(SIGHUP);
    EXPECT_TRUE(eventually([&] { return client(relay).status().ok(); }));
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

  ScratchFolder scratch_;
  fs::path folder_ = scratch_.path;
  fs::path path_ = folder_ / "mesh.toml";
  lab::PortClaims ports_;
  MeshFile file_;
  std::map<std::string, lab::Child> relays_;
};

}  // namespace tw::cli
