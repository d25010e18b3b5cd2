// Tokens that are limited to games, and the log of orders.
#include <gmock/gmock.h>

#include "api/call.h"
#include "tests/api/fixtures.h"
#include "tests/base/known_bug.h"

namespace tw::api {
namespace {

class GameLimits : public testing::Test {
 protected:
  GameLimits() {
    MeshFile file = test_mesh_file();
    file.tokens.push_back({"ours", Scope::kMatchmake, "ours-token", {}, {"chess", game}});
    file.tokens.push_back({"theirs", Scope::kMatchmake, "theirs-token", {}, {"chess"}});
    // As a joined relay gets them.
    context.take_shared_settings(test_context(file).shared_settings());
    context.log = [this](std::string_view line) { log.emplace_back(line); };
  }

  /// The relay says `reply` to every question, and those are left in `asked`.
  HttpResponse send(std::string_view method, const std::string& path, const std::string& token,
                    const Reply& reply, const std::string& body = "") {
    asked.clear();
    auto outcome = route({std::string(method), path, {}, "Bearer " + token, body}, context, 0);
    while (const auto* const question = std::get_if<Question>(&outcome)) {
      asked.push_back(question->request);
      HttpResponse response = question->render(reply, context);
      if (response.status != HttpResponse::kUndecided) return response;
      outcome = *response.sequel;
    }
    return std::get<HttpResponse>(outcome);
  }

  Context context = test_context();
  const std::string game = context.games[0]->table().name;
  const std::string match = "/v1/matches/" + kMatch;
  const Reply live = reply::Live{{.game_name = game}};
  const Reply saved = reply::Saved{{.game_name = game}};
  std::vector<Request> asked;
  std::vector<std::string> log;
};

TEST_F(GameLimits, NoCallReachesAnotherGamesMatch) {
  std::size_t tried = 0;
  for (const Route& each : routes()) {
    const std::size_t id = each.path.find("ID");
    if (id == std::string_view::npos) continue;
    const std::string verb(each.path.substr(id + 2));
    std::string body =
        verb == "/command" ? R"({"order_id": "a", "command": ""})" : R"({"order_id": "a", "player": 0})";
    if (verb == "/fill") body = R"({"order_id": "a", "rtt_ms": {"paris": 9}})";
    if (each.method == "GET" || verb == "/end" || verb == "/spectator-tickets") body.clear();
    for (const Reply& reply : {live, saved, Reply(reply::PresumedLost{}), Reply(reply::Unavailable{})}) {
      const bool shown = reply.index() == live.index() || reply.index() == saved.index();
      const HttpResponse expected =
          send(each.method, match + verb, kOperator, shown ? reply::NoSuchMatch{} : reply, body);
      EXPECT_EQ(send(each.method, match + verb, "theirs-token", reply, body).body, expected.body) << verb;
      EXPECT_TRUE(asked.size() == 1 && std::holds_alternative<request::LookUp>(asked[0])) << verb;
    }
    EXPECT_EQ(send(each.method, match + verb, "ours-token", saved, body).body,
              send(each.method, match + verb, kOperator, saved, body).body);
    ++tried;
  }
  EXPECT_GE(tried, 9U);
}

TEST_F(GameLimits, OnlyItsOwnGamesTokenGetsDivergedStates) {
  const Reply kept = reply::Inspected{{.states = StatesPage{{game}}}};
  for (const auto& [token, status] : {std::pair{"Bearer ours-token", 200}, {"Bearer theirs-token", 404}}) {
    const auto outcome = route({"GET", "/v1/relays/london-1/states", {{"match", kMatch}}, token}, context, 0);
    EXPECT_EQ(std::get<Question>(outcome).render(kept, context).status, status);
  }
}

TEST_F(GameLimits, NoMatchIsCalledUnrecordedUntilItIsFound) {
  const std::string path = "/v1/matches/" + to_string(recording::marked(MatchId{}, false)) + "/recording";
  for (const std::string& token : {kOperator, std::string("ours-token")}) {
    EXPECT_EQ(send("GET", path, token, reply::Unavailable{}).status, 503);
    EXPECT_THAT(send("GET", path, token, saved).body, testing::HasSubstr("not_recorded"));
  }
}

TEST_F(GameLimits, HideWhyAReloadWasRefused) {
  context.reload_refusal = "secret-title.so is missing";
  const reply::Status status{.self = {RelayId{1}, "paris-1", "paris"}};
  EXPECT_THAT(send("GET", "/v1/status", kReader, status).body, testing::HasSubstr("secret-title"));
  EXPECT_THAT(send("GET", "/v1/status", "ours-token", status).body,
              testing::Not(testing::HasSubstr("secret-title")));
}

TEST_F(GameLimits, TheLogNamesWhoGaveEachOrder) {
  send("POST", match + "/end", "theirs-token", live);
  send("POST", match + "/end", "ours-token", live);
  EXPECT_TRUE(std::holds_alternative<request::End>(asked.back()));
  send("POST", match + "/kick", kMatchmaker, live, R"({"order_id": "a", "player": 0})");
  EXPECT_EQ(asked.size(), 1U);
  send("GET", match, "theirs-token", live);
  send("POST", "/v1/drain", kOperator, live);
  EXPECT_THAT(log, testing::ElementsAre("order_forbidden path=" + match + "/end token=theirs",
                                        "order_given path=" + match + "/end token=ours",
                                        "order_given path=" + match + "/kick token=backend",
                                        "order_given path=/v1/drain token=-"));
}

TEST_F(GameLimits, ShowNothingOfOtherGamesInTheWholeMesh) {
  for (const char* path : {"/metrics", "/v1/activity", "/v1/relays/london-1"})
    EXPECT_EQ(send("GET", path, "ours-token", live).status, 403);
  const reply::Status status{.self = {RelayId{1}, "paris-1", "paris"}};
  EXPECT_EQ(Json::parse(send("GET", "/v1/status", "theirs-token", status).body)["games"].size(), 0U);
  EXPECT_EQ(Json::parse(send("GET", "/v1/status", "ours-token", status).body)["games"].size(), 1U);
  for (const std::string& name : {std::string(), game, to_hex(context.games[0]->version())}) {
    const std::string lobby = R"({"game": ")" + name + "\"," + kLobby.substr(1);
    EXPECT_EQ(send("POST", "/v1/matches", "theirs-token", reply::Full{}, lobby).status, 400);
    EXPECT_EQ(send("POST", "/v1/matches", "ours-token", reply::Full{}, lobby).status, 503);
  }
}

TEST_F(GameLimits, TheFeedHasOnlyItsOwnEndings) {
  const Bytes released = encode(MatchId{}, false, EndReason::kFinished, Tick{7}, std::string("old"));
  const MatchEnding old = decode<MatchEnding>(released).value();
  EXPECT_EQ(encode(old), released);
  const std::vector<MatchEnding> endings{{.reference = "a", .game_name = game},
                                         {.reference = "b", .game_name = "chess"},
                                         {.presumed_lost = true, .game_name = "chess"},
                                         {.presumed_lost = true, .game_name = game},
                                         {.presumed_lost = true},
                                         old};
  const reply::Endings page{decode<std::vector<MatchEnding>>(encode(endings)).value()};
  const auto references = [&](const std::string& token) {
    std::vector<std::string> seen;
    const Json body = Json::parse(send("GET", "/v1/endings", token, page).body);
    for (const Json& ending : body["endings"]) seen.push_back(ending.value("reference", "none"));
    return seen;
  };
  EXPECT_THAT(references("theirs-token"), testing::ElementsAre("b", "none"));
  EXPECT_THAT(references(kReader), testing::ElementsAre("a", "b", "none", "none", "none", "old"));
}

TEST_F(GameLimits, ShowNothingOfAnotherGamesLostOrExpiredMatches) {
  const GameTag tag = game_tag_of(game);
  for (const Reply& reply : {Reply(reply::PresumedLost{.game = tag}), Reply(reply::Expired{tag}),
                             Reply(reply::Unavailable{.game = tag})}) {
    for (const std::string& path : {match, match + "/result"}) {
      EXPECT_EQ(send("GET", path, "theirs-token", reply).body,
                send("GET", path, "theirs-token", reply::NoSuchMatch{}).body);
      EXPECT_EQ(send("GET", path, "ours-token", reply).body, send("GET", path, kOperator, reply).body);
    }
  }
}

TEST_F(GameLimits, NorOfThoseWhoseGameNoDiskNames) {
  for (const Reply& reply : {Reply(reply::PresumedLost{}), Reply(reply::Expired{})}) {
    const HttpResponse response = send("GET", match + "/result", "theirs-token", reply);
    KNOWN_BUG("F331") EXPECT_EQ(response.status, 404);
    // It may be the token's own match, which 404 would deny.
    EXPECT_EQ(response.status, 410);
    EXPECT_EQ(response.body, send("GET", match + "/result", kOperator, reply).body);
  }
}

TEST_F(GameLimits, TheFeedSaysMissedWhereItLeavesOutAnEndingThatNamesNoGame) {
  const auto missed = [&](const std::string& token, const std::string& game_name) {
    const reply::Endings page{.endings = {MatchEnding{.presumed_lost = true, .game_name = game_name}}};
    return Json::parse(send("GET", "/v1/endings", token, page).body)["missed"].get<bool>();
  };
  EXPECT_TRUE(missed("theirs-token", ""));
  EXPECT_FALSE(missed("theirs-token", game));
  EXPECT_FALSE(missed(kReader, ""));
}

}  // namespace
}  // namespace tw::api
