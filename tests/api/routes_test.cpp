#include "api/routes.h"

#include <gmock/gmock.h>

#include <regex>
#include <set>

#include "api/metrics.h"
#include "tests/api/fixtures.h"
#include "tests/base/scratch.h"

namespace tw::api {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::Not;
using testing::Pair;

HttpRequest call(std::string method, std::string path, const std::string& token = kOperator,
                 std::string body = "") {
  return {.method = std::move(method),
          .path = std::move(path),
          .authorization = "Bearer " + token,
          .body = std::move(body)};
}

/// The response when the relay, if it is asked, says `reply`.
HttpResponse respond(const HttpRequest& request, const Reply& reply = reply::Unavailable{}) {
  const Context context = test_context();
  const auto outcome = route(request, context, 0);
  const auto* question = std::get_if<Question>(&outcome);
  return question != nullptr ? question->render(reply, context) : std::get<HttpResponse>(outcome);
}

Json json_of(const HttpResponse& response) {
  return Json::parse(response.body);
}

/// "404 no_such_match", or "200 saved".
std::string gist(const HttpResponse& response) {
  const Json body = json_of(response);
  return std::to_string(response.status) + " " +
         (body.contains("error") ? body["error"]["code"] : body["state"]).get<std::string>();
}

reply::Status busy_status() {
  reply::Status status{.self = {RelayId{1}, "paris-1", "paris"}, .ready = true};
  status.shards = {{.busy = 0.25, .leading = 3}, {.busy = 0.5, .leading = 4}};
  for (report::Load& shard : status.shards) {
    shard.counters = {.ticks = 10, .ticks_by_steps = {0, 9, 1}, .bad_datagrams = 2};
  }
  status.counters.bad_datagrams = 1;
  status.peers = {{.seat = {RelayId{2}, "london-1", "london"}, .up = true, .rtt = 8500us, .room = 5},
                  {.seat = {RelayId{3}, "london-2", "london"}, .room = 9}};
  return status;
}

TEST(Routes, EachCallNeedsItsScope) {
  const std::vector<std::string> tokens{"wrong", kReader, kMatchmaker, kOperator};
  const std::string pinned = R"({"pin": "paris", )" + kLobby.substr(1);
  const std::vector<std::pair<HttpRequest, std::size_t>> least_tokens{
      {call("GET", "/readyz"), 0},
      {call("GET", "/v1/status"), 1},
      {call("GET", "/v1/activity"), 1},
      {call("GET", "/metrics"), 1},
      {call("GET", "/v1/matches/" + kMatch), 1},
      {call("GET", "/v1/matches/" + kMatch + "/result"), 1},
      {call("POST", "/v1/matches/" + kMatch + "/end"), 2},
      {call("POST", "/v1/ping-tickets"), 2},
      {call("POST", "/v1/matches", "", kLobby), 2},
      {call("POST", "/v1/matches", "", pinned), 3},
      {call("POST", "/v1/drain"), 3},
      {call("GET", "/v1/relays/london-1"), 1},
      {call("POST", "/v1/relays/london-1/drain"), 3},
  };
  for (auto [request, least] : least_tokens) {
    for (std::size_t rank = 0; rank < tokens.size(); ++rank) {
      request.authorization = "Bearer " + tokens[rank];
      const char* refusal = rank == 0 ? "401 unauthorized" : "403 forbidden";
      EXPECT_EQ(gist(respond(request)), rank >= least ? "503 unavailable" : refusal) << request.path << rank;
    }
  }
}

TEST(Routes, ServesTheConsolesFilesToAnyoneUnderAStrictPolicy) {
  for (const char* path : {"/", "/console/main.js", "/shared/base.css"}) {
    const HttpResponse page = respond(call("GET", path, ""));
    EXPECT_EQ(page.status, 200) << path;
    EXPECT_THAT(page.headers, Contains(Pair("Content-Security-Policy", HasSubstr("default-src 'none'"))));
  }
  EXPECT_EQ(gist(respond(call("GET", "/play/main.js"))), "404 not_found");
  EXPECT_EQ(gist(respond(call("GET", "/v1/relays/rome-1"))), "404 no_such_relay");
}

TEST(Routes, OnlyTheWholeTokenOpens) {
  const Keyring keyring(test_mesh_file());
  EXPECT_EQ(keyring.scope_of("bearer  reader-token "), Scope::kRead);
  for (const char* header : {"", "Bearer", "Bearer ", "reader-token", "Basic reader-token",
                             "Bearer reader-toke", "Bearer reader-tokens", "Bearer READER-TOKEN"}) {
    EXPECT_EQ(keyring.scope_of(header), std::nullopt) << header;
  }
}

TEST(Routes, RefusesWhatItDoesNotKnow) {
  EXPECT_EQ(gist(respond(call("GET", "/v1/nothing\xFF"))), "404 not_found");
  EXPECT_EQ(gist(respond(call("GET", "/v1/matches/"))), "404 not_found");
  EXPECT_EQ(gist(respond(call("GET", "/v1/matches/ID"))), "400 invalid_request");
  EXPECT_EQ(gist(respond(call("GET", "/v1/drain"))), "405 method_not_allowed");
  EXPECT_EQ(respond(call("HEAD", "/healthz", "")).status, 200);
  HttpRequest feed = call("GET", "/v1/activity");
  for (const auto& [name, value] :
       {std::pair{"after", "1"}, {"cursor", "-1"}, {"cursor", "1x"}, {"limit", "10001"}}) {
    feed.query = {{name, value}};
    EXPECT_THAT(respond(feed).body, HasSubstr(name));
    EXPECT_EQ(gist(respond(feed)), "400 invalid_request");
  }
}

TEST(Routes, GivesEachReplyItsStatus) {
  const HttpRequest create = call("POST", "/v1/matches", kOperator, kLobby);
  const HttpRequest look_up = call("GET", "/v1/matches/" + kMatch);
  const HttpRequest end = call("POST", look_up.path + "/end");
  const HttpRequest result = call("GET", look_up.path + "/result");
  EXPECT_EQ(gist(respond(create, reply::Invalid{"no such map", true})), "422 rejected");
  EXPECT_EQ(gist(respond(create, reply::Invalid{"no such site"})), "400 invalid_request");
  EXPECT_EQ(gist(respond(create, reply::Full{})), "503 no_room");
  EXPECT_THAT(respond(create, reply::Full{2500ms}).headers, Contains(Pair("Retry-After", "3")));
  EXPECT_EQ(gist(respond(look_up, reply::Live{})), "200 running");
  EXPECT_EQ(gist(respond(look_up, reply::Saved{})), "200 saved");
  EXPECT_EQ(gist(respond(look_up, reply::PresumedLost{})), "200 presumed_lost");
  EXPECT_EQ(gist(respond(look_up, reply::NoSuchMatch{})), "404 no_such_match");
  EXPECT_EQ(gist(respond(end, reply::Ending{})), "202 ending");
  EXPECT_EQ(gist(respond(end, reply::Saved{})), "200 saved");
  EXPECT_EQ(gist(respond(result, reply::Running{})), "409 not_finished");
  EXPECT_EQ(gist(respond(result, reply::PresumedLost{})), "410 presumed_lost");
  EXPECT_EQ(gist(respond(result, reply::Unavailable{})), "503 unavailable");
}

TEST(Routes, AnswersOptionsOnlyAsAHealthCheck) {
  EXPECT_EQ(respond(call("OPTIONS", "/healthz", "")).status, 200);
  EXPECT_EQ(respond(call("OPTIONS", "/readyz", ""), reply::Status{.ready = true}).status, 200);
  EXPECT_EQ(respond(call("OPTIONS", "/readyz", ""), reply::Status{}).status, 503);
  for (const char* const path : {"/", "/v1/status", "/v1/drain"})
    EXPECT_EQ(respond(call("OPTIONS", path)).status, 405) << path;
}

TEST(Routes, IsReadyOnlyBetweenStartingAndDraining) {
  EXPECT_EQ(respond(call("GET", "/readyz"), reply::Status{}).status, 503);
  EXPECT_EQ(respond(call("GET", "/readyz"), reply::Status{.ready = true}).status, 200);
  EXPECT_EQ(respond(call("GET", "/readyz"), reply::Status{.ready = true, .draining = true}).status, 503);
}

TEST(Routes, AResultIsJsonWhateverTheGameWrote) {
  const auto read = [](const std::string& outcome) {
    const MatchResult result{.reference = "\"}<b>\n", .reason = EndReason::kGameFault, .outcome = outcome};
    return json_of(respond(call("GET", "/v1/matches/" + kMatch + "/result"), reply::Saved{result}));
  };
  EXPECT_EQ(read(R"({"winner": 1})")["outcome"]["winner"], 1);
  EXPECT_EQ(read("")["reference"], "\"}<b>\n");
  EXPECT_EQ(read("")["reason"], "game_fault");
  EXPECT_EQ(read("won\xFF")["outcome_text"], "won\xEF\xBF\xBD");
  for (const std::string& text : {std::string(), std::string("}, \"x\": 1"), std::string("1e999"),
                                  std::string(2000, '[') + std::string(2000, ']')}) {
    EXPECT_TRUE(read(text)["outcome"].is_null());
  }
}

TEST(Routes, F853AResultShowsNoDateThatWasInDispute) {
  const MatchResult result{.ended = {1'790'000'000, true}, .begun = {1'789'999'700, true, 0, true}};
  const reply::Saved saved{decode<MatchResult>(encode(result)).value()};
  const Json body = json_of(respond(call("GET", "/v1/matches/" + kMatch + "/result"), saved));
  EXPECT_TRUE(body.at("started_at_s").is_null());
  EXPECT_EQ(body.at("ended_at_s"), 1'790'000'000);
}

TEST(Routes, StatusSumsTheThreads) {
  const Json status = json_of(respond(call("GET", "/v1/status"), busy_status()));
  EXPECT_EQ(status["leading"], 7);
  EXPECT_EQ(status["counters"]["ticks"], 20);
  EXPECT_EQ(status["counters"]["bad_datagrams"], 5);
  EXPECT_EQ(status["counters"]["ticks_by_steps"][1], 18);
  EXPECT_EQ(status["peers"][0]["rtt_ms"], 8.5);
  EXPECT_TRUE(status["peers"][1]["rtt_ms"].is_null());
}

TEST(Routes, MetricsSumPeersBySite) {
  const std::string text = respond(call("GET", "/metrics"), busy_status()).body;
  for (const char* line :
       {"ticks_total 20", "ready 1", R"(thread_busy_ratio{thread="2"} 0.5)",
        R"(steps_per_tick_bucket{le="1"} 18)", R"(steps_per_tick_bucket{le="+Inf"} 20)",
        "steps_per_tick_sum 22", R"(site_relays_down{peer_site="london"} 1)",
        R"(site_room{peer_site="london"} 5)", R"(site_rtt_seconds{peer_site="london"} 0.0085)"}) {
    EXPECT_THAT(text, HasSubstr("\ntidewater_" + std::string(line) + "\n"));
  }
  EXPECT_THAT(text, Not(HasSubstr("london-1")));
}

TEST(Routes, MetricsGiveNoRoomForASiteOfEntryRelays) {
  Context context = test_context();
  context.mesh.relays = {{.id = RelayId{2}, .entry = true}, {.id = RelayId{3}, .entry = true}};
  const std::string text = metrics_text(busy_status(), context);
  EXPECT_THAT(text, Not(HasSubstr("site_room{")));
  EXPECT_THAT(text, HasSubstr(R"(site_relays_down{peer_site="london"} 1)"));
  context.mesh.relays[1].entry = false;
  EXPECT_THAT(metrics_text(busy_status(), context), HasSubstr(R"(site_room{peer_site="london"})"));
}

TEST(Routes, TheStatusAndTheMetricsShowAnAilingRelay) {
  reply::Status status = busy_status();
  EXPECT_EQ(json_of(respond(call("GET", "/v1/status"), status))["ailing"], "");
  status.ailment = status.peers[0].ailment = Ailment::kStalls;
  const Json json = json_of(respond(call("GET", "/v1/status"), status));
  EXPECT_EQ(json["ailing"], "stalls");
  EXPECT_EQ(json["peers"][0]["ailing"], "stalls");
  const std::string text = respond(call("GET", "/metrics"), status).body;
  EXPECT_THAT(text, HasSubstr("\ntidewater_ailing 1"));
  EXPECT_THAT(text, HasSubstr(R"(site_relays_ailing{peer_site="london"} 1)"));
}

TEST(Routes, MetricsTellMeshFilesApart) {
  Context context = test_context();
  context.mesh_file = "00ff";
  EXPECT_THAT(metrics_text(busy_status(), context), HasSubstr(R"(mesh_file_info{fingerprint="00ff"} 1)"));
}

TEST(Routes, AlertsAndTheDashboardUseOnlyMetricsThatExist) {
  const std::string metrics = respond(call("GET", "/metrics"), busy_status()).body;
  const std::regex metric("tidewater_[a-z_]+");
  for (const char* file : {"/alerts.yml", "/dashboard.json"}) {
    const std::string text = contents(std::string(DEPLOY_FOLDER) + file);
    const std::set<std::string> names(std::sregex_token_iterator(text.begin(), text.end(), metric), {});
    EXPECT_GT(names.size(), 10U) << file;
    for (const std::string& name : names) EXPECT_THAT(metrics, testing::ContainsRegex("\n" + name + "[ {]"));
  }
}

TEST(Routes, TheFeedNamesRelaysAndCountsInMicroseconds) {
  using Kind = report::Activity::Kind;
  const MatchId match = *parse_match_id(kMatch);
  const reply::Feed feed{.next = 12,
                         .missed = 3,
                         .entries = {{Kind::kTookOver, Instant{5ms}, match, Epoch{2}, RelayId{2}},
                                     {.kind = Kind::kTally, .ticks = 120, .late_ticks = 1}}};
  const Json json = json_of(respond(call("GET", "/v1/activity"), feed));
  EXPECT_EQ(json["next_cursor"], 12);
  EXPECT_EQ(json["missed"], 3);
  EXPECT_EQ(
      json["events"][0],
      Json({{"kind", "took_over"}, {"at_us", 5000}, {"match", kMatch}, {"epoch", 2}, {"other", "london-1"}}));
  EXPECT_EQ(json["events"][1]["late_ticks"], 1);
  EXPECT_EQ(json_of(respond(call("GET", "/v1/activity"), reply::Feed{}))["events"], Json::array());
}

}  // namespace
}  // namespace tw::api
