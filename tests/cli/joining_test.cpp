// `tidewater relay --join`.
#include "protocol/ticket.h"
#include "tests/cli/program.h"

namespace tw::cli {
namespace {

class Joining : public Program {
 protected:
  fs::path file_of(const Secret& secret) { return folder_ / to_hex(derive(secret, "name")); }

  std::vector<std::string> words_to_join(const std::string& site, const Secret& secret) {
    const fs::path secret_file = file_of(secret);
    if (!fs::exists(secret_file)) std::ofstream(secret_file) << to_hex(secret);
    return {"relay",     "--join",    file_.relays[0].address.to_string(),
            "--site",    site,        "--secret-file",
            secret_file, "--address", fmt::format("127.0.0.1:{}", ports_.udp(2))};
  }

  /// It is named after its site.
  void join(const std::string& site, const std::vector<std::string>& more = {}) {
    apis_[site] = fmt::format("127.0.0.1:{}", ports_.tcp());
    std::vector<std::string> words = words_to_join(site, file_.secret);
    words.insert(words.begin(), TIDEWATER_PROGRAM);
    words.insert(words.end(), {"--name", site, "--api", apis_[site]});
    words.insert(words.end(), more.begin(), more.end());
    relays_.try_emplace(site, words, folder_ / site);
    ASSERT_TRUE(eventually([&] { return joined(site).status().body["ready"] == true && is_up(site); }));
  }

  api::Client joined(const std::string& name) {
    return api::Client({.url = "http://" + apis_.at(name), .token = file_.token});
  }

  bool is_up(const std::string& name) {
    return std::ranges::any_of(client("paris-1").status().body["peers"],
                               [&](const Json& peer) { return peer["relay"] == name && peer["up"] == true; });
  }

  std::string stop(const std::string& name) {
    relays_.at(name).signal(SIGTERM);
    EXPECT_TRUE(eventually([&] { return relays_.at(name).ending().has_value(); }));
    return relays_.at(name).ending().value_or("hung");
  }

  std::map<std::string, std::string> apis_;
};

TEST_F(Joining, IsRefusedWithTheCause) {
  start_relays();
  const auto refusal = [&](const std::vector<std::string>& words) {
    const Outcome outcome = run(words, false);
    EXPECT_EQ(outcome.ending, kFailure);
    return outcome.output;
  };
  EXPECT_THAT(refusal(words_to_join("paris", fresh_secret())),
              HasSubstr("the secret is not that of its mesh"));
  EXPECT_THAT(refusal(words_to_join("oslo", file_.secret)),
              HasSubstr("no site \"oslo\"; its sites are paris, london"));
  std::vector<std::string> words = words_to_join("paris", file_.secret);
  std::vector<std::string> pinned = words;
  pinned.insert(pinned.end(), {"--public-key", to_hex(public_key_of(file_.secret))});
  EXPECT_THAT(refusal(pinned), HasSubstr("the public key is not that of its mesh"));
  words.end()[-2] = "--trunk-address";
  EXPECT_THAT(refusal(words), HasSubstr("lists no entry relay"));
  words.insert(words.end(), {"--threads", "65"});
  EXPECT_THAT(refusal(words), HasSubstr("--threads must be an integer from 1 to 64"));
}

TEST_F(Joining, ARelayLeadsAMatchAndLeavesItWithTicketsThatStillWork) {
  start_relays();
  join("paris");
  api::Answer created;
  ASSERT_TRUE(eventually([&] {
    created = joined("paris").create(lobby_near("paris"));
    return created.ok() && created.body["seats"][0]["relay"] == "paris";
  }));
  EXPECT_TRUE(can_join(created));
  EXPECT_THAT(run({"mesh", "check"}).output, HasSubstr("joined relays: 1 at paris\n"));
  EXPECT_EQ(client("london-1").status().body["sites"][0]["cheapest_to_stop"], "paris");
  EXPECT_EQ(stop("paris"), kSuccess);
  EXPECT_TRUE(eventually([&] { return client("london-1").status().body["peers"].size() == 3; }));
  EXPECT_TRUE(can_join(created));
  EXPECT_EQ(finish(created.body["match"]).at("diverged"), false);
}

TEST_F(Joining, ARelayIsDrainedByItsName) {
  start_relays();
  join("paris");
  EXPECT_THAT(run({"drain", "--relay", "oslo"}).output, HasSubstr("has no relay named"));
  EXPECT_TRUE(eventually([&] {
    return run({"status", "--relay", "paris"}).output.starts_with("paris at paris: joined, up");
  }));
  const Outcome waited = run({"drain", "--relay", "paris", "--wait"});
  ASSERT_EQ(waited.ending, kSuccess) << waited.output;
  EXPECT_THAT(waited.output, HasSubstr("paris has exited"));
  ASSERT_TRUE(eventually([&] { return relays_.at("paris").ending().has_value(); }));
  EXPECT_EQ(relays_.at("paris").ending(), kSuccess);
}

TEST_F(Joining, APlayerOutlastsItsOnlyEntryRelayByAReissuedTicket) {
  start_relays();
  join("london", {"--entry"});
  Json lobby = lobby_near("paris");
  lobby["players"][0]["entries"] = {"london"};
  api::Answer created;
  ASSERT_TRUE(eventually([&] { return (created = client("paris-1").create(lobby)).ok(); }));
  EXPECT_TRUE(can_join(created));
  relays_.at("london").signal(SIGKILL);
  join("paris", {"--entry"});
  const std::string path = fmt::format("/v1/matches/{}/reissue", created.body["match"].get<std::string>());
  api::Answer reissued;
  ASSERT_TRUE(eventually(
      [&] { return (reissued = client("paris-1").post(path, R"({"order_id": "1", "player": 0})")).ok(); }));
  created.body["players"][0]["ticket"] = reissued.body["ticket"];
  EXPECT_TRUE(can_join(created));
}

TEST_F(Joining, F873APingTicketKeepsToEntryRelaysOrIsRefused) {
  start_relays();
  const auto ask = [&] { return client("paris-1").post("/v1/ping-tickets", R"({"entries": "nearest"})"); };
  EXPECT_THAT(ask().body.dump(), HasSubstr("no entry relay"));
  join("london", {"--entry"});
  ASSERT_TRUE(eventually([&] { return ask().ok(); }));
  const std::string text = client("paris-1").ping_ticket().body.at("ticket");
  EXPECT_THAT(std::get<Ticket>(ticket_from_text(text)).relays,
              ::testing::ElementsAre(::testing::Field(&TicketRelay::relay, ::testing::Gt(RelayId{3}))));
}

TEST_F(Joining, F873NoTicketNamesASeatOnceTheLastEntryRelayHasGone) {
  start_relays();
  join("london", {"--entry"});
  join("paris");
  const std::string orders = "/v1/matches/" + create();
  Json lobby = lobby_near("paris");
  lobby["players"][0]["entries"] = "nearest";
  const auto expect_refusals = [&](api::Client api) {
    ASSERT_TRUE(
        eventually([&] { return api.ping_ticket().message().find("hide_seats") != std::string::npos; }));
    for (const api::Answer& answer : {api.ping_ticket(), api.create(lobby),
                                      api.post(orders + "/reissue", R"({"order_id": "1", "player": 0})"),
                                      api.post(orders + "/replace", R"({"order_id": "2", "player": 0})")}) {
      EXPECT_EQ(answer.status, 503);
      EXPECT_THAT(answer.message(), HasSubstr("no entry relay"));
    }
    EXPECT_TRUE(api.post("/v1/ping-tickets", R"({"entries": "none"})").ok());
  };
  ASSERT_EQ(stop("london"), kSuccess);
  expect_refusals(client("london-1"));
  expect_refusals(joined("paris"));
  EXPECT_TRUE(client("paris-1")
                  .post(orders + "/reissue", R"({"order_id": "3", "player": 0, "entries": "none"})")
                  .ok());
  EXPECT_TRUE(client("paris-1").post(orders + "/kick", R"({"order_id": "4", "player": 0})").ok());
  EXPECT_TRUE(client("paris-1").create(lobby_near("paris")).ok());

  // Every relay restarts, and one has lost its disk.
  ASSERT_TRUE(eventually(
      [&] { return contents(file_.relays[1].data / "layout").find("had entries") != std::string::npos; }));
  relays_.clear();
  fs::remove_all(file_.relays[0].data);
  start_relays();
  for (const RelayEntry& relay : file_.relays) expect_refusals(client(relay.name));
  file_.hide_seats = false;
  reload_all();
  EXPECT_TRUE(client("paris-1").ping_ticket().ok());
}

TEST_F(Joining, F873TheMeshFileCanHideSeatsBeforeAnyEntryRelayHasJoined) {
  file_.hide_seats = true;
  write_mesh_file(file_, path_, IfExists::kReplace);
  start_relays();
  EXPECT_EQ(client("paris-1").ping_ticket().status, 503);
  join("london", {"--entry"});
  EXPECT_TRUE(eventually([&] { return client("paris-1").ping_ticket().ok(); }));
}

TEST_F(Joining, F952TheOldSecretAdmitsNobodyThoughARestartedRelayGetsItBack) {
  start_relays();
  const Secret old = file_.secret;
  file_.other_secret = fresh_secret();
  reload_all();
  std::swap(file_.secret, *file_.other_secret);
  reload_all();
  file_.other_secret.reset();
  reload_all();
  ASSERT_EQ(stop("paris-1"), kSuccess);
  relays_.erase("paris-1");
  start_relays();
  file_.other_secret = old;
  reload_all();
  EXPECT_THAT(run(words_to_join("london", old), false).output, HasSubstr("must hold both"));
}

TEST_F(Joining, ARelayFollowsTokensSecretsAndBuilds) {
  start_relays();
  join("paris", {"--public-key", to_hex(file_.mesh().public_key())});
  const auto follows = [&] {
    return eventually([&] {
      Json own = joined("paris").status().body;
      const Json listed = client("paris-1").status().body;
      return own["mesh_file"] == listed.at("mesh_file") && own["games"] == listed.at("games");
    });
  };
  const std::string old_token = std::exchange(file_.token, to_hex(fresh_secret()));
  file_.games = {{folder_ / "game.so"}};
  fs::copy_file(fs::path(TIDEWATER_PROGRAM).parent_path().parent_path() / "lib/skyline_brawl.so",
                file_.games[0].path);
  std::ofstream(file_.games[0].path, std::ios::app) << '\0';
  file_.other_secret = fresh_secret();
  write_mesh_file(file_, path_, IfExists::kReplace);
  for (const RelayEntry& relay : file_.relays) reload_with_new_token(relay.name);
  ASSERT_TRUE(follows());
  EXPECT_FALSE(api::Client({.url = "http://" + apis_["paris"], .token = old_token}).status().ok());

  EXPECT_THAT(run(words_to_join("london", file_.secret), false).output, HasSubstr("must hold both"));
  const auto is_named = [&] {
    return run({"mesh", "check"}).output.find("lack the new secret") != std::string::npos;
  };
  ASSERT_TRUE(eventually(is_named));
  const std::string both = to_hex(file_.secret) + "\r\n" + to_hex(*file_.other_secret) + "\r\n";
  for (const Secret& secret : {file_.secret, *file_.other_secret}) std::ofstream(file_of(secret)) << both;
  for (const RelayEntry& relay : file_.relays) {
    ASSERT_TRUE(eventually([&] {
      return client(relay.name).status().body.dump().find("lacks the new secret") == std::string::npos;
    }));
  }
  EXPECT_FALSE(is_named());
  std::swap(file_.secret, *file_.other_secret);
  join("london");
  reload_all();
  ASSERT_TRUE(follows());
  file_.other_secret.reset();
  reload_all();
  ASSERT_TRUE(follows());
  EXPECT_TRUE(can_join(joined("paris").create(lobby_near("london"))));
}

}  // namespace
}  // namespace tw::cli
