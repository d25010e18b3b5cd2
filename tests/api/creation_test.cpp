#include "api/creation.h"

#include <gmock/gmock.h>

#include "api/json_reader.h"
#include "tests/api/fixtures.h"

namespace tw::api {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Pair;

Creation read(const std::string& body) {
  return read_creation(body, test_context(), ~std::uint64_t{0});
}

std::string complaint_about(const std::string& body) {
  try {
    read(body);
  } catch (const BadRequest& error) {
    return error.what();
  }
  return "";
}

std::string match_with(const std::string& keys) {
  return "{" + keys + R"(, "players": [{"rtt_ms": {"paris": 12}}]})";
}

std::string player_with(const std::string& keys) {
  return R"({"players": [{"rtt_ms": {"paris": 12}}, {)" + keys + "}]}";
}

std::string repeated(const std::string& text, std::size_t times) {
  std::string all;
  for (std::size_t i = 0; i < times; ++i) all += text;
  return all;
}

TEST(Creation, ReadsEveryKey) {
  const Creation creation =
      read(R"({"reference": "lobby", "game": "skyline-brawl", "seed": 18446744073709551615,
    "setup": "score_limit=0", "pin": "london", "players": [
      {"name": "Zoë", "team": 1, "setup_base64": "+/8=", "rtt_ms": {"paris": 12.5, "london": 0, "atlantis": 3}}]})");
  const request::Create& request = creation.request;
  EXPECT_EQ(request.reference, "lobby");
  EXPECT_EQ(request.game, to_hex(creation.game->version()));
  EXPECT_EQ(request.seed, 18446744073709551615U);
  EXPECT_EQ(text_of(request.setup), "score_limit=0");
  EXPECT_EQ(request.pin, "london");
  ASSERT_EQ(request.players.size(), 1U);
  EXPECT_EQ(request.players[0].name, "Zoë");
  EXPECT_EQ(request.players[0].team, 1);
  EXPECT_THAT(request.players[0].setup, ElementsAre(0xfb, 0xff));
  EXPECT_THAT(request.players[0].rtt_ms, ElementsAre(Pair("london", 0), Pair("paris", 13)));
  EXPECT_THAT(creation.ignored_sites, ElementsAre("atlantis"));
}

TEST(Creation, DrawsASeedThatADoubleHoldsExactly) {
  EXPECT_EQ(read(kLobby).request.seed, (std::uint64_t{1} << 53) - 1);
}

TEST(Creation, TakesBodiesAsBackendsWriteThem) {
  EXPECT_EQ(complaint_about("\xEF\xBB\xBF" + kLobby + "\r\n"), "");
  EXPECT_EQ(complaint_about(match_with(R"("seed": null, "pin": null, "setup": null, "setup_base64": "")")),
            "");
  EXPECT_EQ(read(match_with(R"("seed": 42.0)")).request.seed, 42U);
  EXPECT_THAT(read(match_with(R"("setup_base64": "-_8")")).request.setup, ElementsAre(0xfb, 0xff));
}

TEST(Creation, ChoosesAGameByNameOrVersion) {
  tw_game other_build = brawl::table();
  other_build.tick_rate = 30;
  Context context = test_context();
  context.games.push_back(adopt_game(other_build).game);
  const auto chosen = [&](const std::string& game) {
    return read_creation(match_with(R"("game": ")" + game + '"'), context, 0).game;
  };
  EXPECT_EQ(chosen("skyline-brawl"), context.games[0]);
  EXPECT_EQ(chosen(to_hex(context.games[1]->version())), context.games[1]);
}

TEST(Creation, TakesTheBuildThatMoreSitesOfferUnlessTheBackendOrTheClientsNeedTheFirst) {
  tw_game table = brawl::table();
  table.tick_rate = 30;
  Context context = test_context();
  const auto first = context.games[0];
  const auto chosen = [&](const std::shared_ptr<const Game>& common, const std::string& game) {
    const auto mesh = std::make_shared<Mesh>(context.mesh);
    mesh->games = {first->version()};
    const auto view = std::make_shared<MeshView>(mesh, RelayId{1});
    for (RelayCondition& relay : view->relays)
      relay.games = std::make_shared<const std::vector<GameVersion>>(1, common->version());
    context.view = [view] { return std::shared_ptr<const MeshView>(view); };
    context.fetched = [&] { return GameList{common}; };
    return read_creation(match_with(R"("game": ")" + game + '"'), context, 0).game;
  };
  const auto common = adopt_game(table).game;
  EXPECT_EQ(chosen(common, "skyline-brawl"), common);
  EXPECT_EQ(chosen(common, to_hex(first->version())), first);
  tw_game other_clients = table;
  ++other_clients.dialect;
  EXPECT_EQ(chosen(adopt_game(other_clients).game, "skyline-brawl"), first);
  tw_game other_game = table;
  other_game.name = "chess";
  EXPECT_EQ(chosen(adopt_game(other_game).game, "skyline-brawl"), first);
}

TEST(Creation, NamesEachMistake) {
  const std::string player = R"({"rtt_ms": {"paris": 1}})";
  const std::vector<std::pair<std::string, std::string>> mistakes{
      {"", "the body is empty"},
      {"[]", "the body must be an object"},
      {match_with(R"("empty_timeout_s": 0)"), "empty_timeout_s must be an integer from 1 to 86400"},
      {player_with(R"("open": 1)"), "players[1].open must be true or false"},
      {player_with(R"("open": false)"), "players[1].rtt_ms must give"},
      {player_with(R"("open": true, "name": "nobody")"), "players[1].name is not for an open place"},
      {R"({"players": [{"open": true}]})", "players[0].rtt_ms is needed"},
      {"{\n\"seed\": 1,\n}", "line 3"},
      {kLobby + std::string(1, '\0') + "more", "NUL"},
      {match_with("\"reference\": \"caf\xE9\""), "UTF-8"},
      {match_with(R"("seed": 1e999)"), "overflow"},
      {match_with(R"("sead": 1)"), "sead is an unknown key"},
      {match_with(R"("seed": 1, "seed": 2)"), "\"seed\" is repeated"},
      {match_with(R"("seed": 1.5)"), "seed must be an integer from 0"},
      {match_with(R"("seed": "42")"),
       "seed must be an integer from 0 to 18446744073709551615, without quotes"},
      {match_with(R"("seed": -1)"), "seed must be an integer from 0"},
      {match_with(R"("seed": 18446744073709551616)"), "seed must be an integer from 0"},
      {match_with(R"("game": "chess")"), "\"chess\" is not hosted here; the games are skyline-brawl"},
      {match_with(R"("pin": "rome")"), "pin \"rome\" is not a site"},
      {match_with(R"("setup": {"map": 1})"), "setup must be text"},
      {match_with(R"("setup": "a", "setup_base64": "YQ")"), "cannot be given together"},
      {match_with(R"("setup_base64": "!")"), "setup_base64 must be the base64"},
      {match_with(R"("setup": ")" + std::string(4097, 'x') + '"'), "up to 4096 bytes"},
      {"{}", "players must be a list of 1 to 10"},
      {R"({"players": [)" + repeated(player + ",", 10) + player + "]}", "players must be a list of 1 to 10"},
      {R"({"players": [7]})", "players[0] must be an object"},
      {player_with(""), "players[1].rtt_ms must give round trips"},
      {player_with(R"("team": 32)"), "players[1].team must be an integer from 0 to 31"},
      {player_with(R"("rtt_ms": {"paris": "12"})"), "players[1].rtt_ms.paris must be a number"},
      {player_with(R"("rtt_ms": {"paris": 65536})"), "from 0 to 60000"},
      {player_with(R"("rtt_ms": {"Paris": 12})"), "players[1].rtt_ms names no site of this mesh"},
      {std::string(200'000, '['), "nests over 8 levels"},
      {"[" + repeated("{},", 80'000) + "{}]", "over 256 objects and lists"},
      {"[" + repeated("0,", 100'000) + "0]", "over 16384 values"},
  };
  for (const auto& [body, complaint] : mistakes) EXPECT_THAT(complaint_about(body), HasSubstr(complaint));
}

TEST(Creation, SurvivesMangledBodies) {
  const std::string good = match_with(R"("seed": 7, "setup_base64": "YWJj", "reference": "r")");
  const Context context = test_context();
  Random random(Secret{2});
  int refused = 0;
  for (int round = 0; round < 3000; ++round) {
    std::string body = good;
    body[random() % body.size()] =
        round % 2 == 0 ? good[random() % good.size()] : static_cast<char>(random());
    try {
      EXPECT_EQ(read_creation(body, context, 0).request.players.size(), 1U);
    } catch (const BadRequest&) {
      ++refused;
    }
  }
  EXPECT_GT(refused, 2000);
}

}  // namespace
}  // namespace tw::api
