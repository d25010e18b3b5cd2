// The first half of promise 5, and what the API promises a backend.
#include <algorithm>
#include <nlohmann/json.hpp>

#include "audit/judge/case.h"

namespace audit {
namespace {

using nlohmann::json;

std::string describe(const Answer& answer) {
  constexpr std::array kCalls = {"create", "look up", "end", "result"};
  std::string body = answer.body.substr(0, 200);
  std::erase(body, '\n');
  return fmt::format("'{}' at site-{} from {:.3f} to {:.3f} s gave {} {}",
                     kCalls.at(static_cast<size_t>(answer.call)), static_cast<char>('a' + answer.relay),
                     seconds(answer.asked), seconds(answer.answered), answer.status, body);
}

std::string state_in(const Answer& answer) {
  if (answer.status == 410) return "presumed_lost";
  if (answer.call == Call::kResult) return answer.status == 200 ? "saved" : "";
  return answer.status / 100 == 2 ? json::parse(answer.body).value("state", "") : "";
}

void check_creation(Case& c) {
  const Answer& creation = c.match.creation;
  const auto evidence = [&] { return describe(creation); };
  const bool calm =
      !c.overlaps_episode({creation.asked - 2s, creation.answered}, [](const Episode&) { return true; });
  c.require("creation-succeeds",
            creation.status == 201 || (!calm && (creation.status == 0 || creation.status == 503)), evidence);
  if (creation.status != 201) return c.count("creations that failed in a fault or a stall");
  c.count("matches");
  const json seats = json::parse(creation.body).at("seats");
  std::set<std::string> sites;
  for (const json& seat : seats) sites.insert(seat.at("site").get<std::string>());
  c.require(
      "seats-on-distinct-sites", sites.size() == seats.size() && sites.size() >= (calm ? c.record.seats : 2),
      [&] { return fmt::format("created at {:.3f} s with {}", seconds(creation.answered), seats.dump()); });
}

// What Tracer must have written, by the history.
json outcome_due(const Case& c, uint32_t final_tick) {
  uint32_t tick = 0;
  while (tick < final_tick && c.match.nodes[c.confirmed_node_at(tick)].depth < c.match.quota) ++tick;
  const Node& node = c.match.nodes[c.confirmed_node_at(tick)];
  return {{"tick", tick}, {"marks", node.depth}, {"digest", std::to_string(node.digest)}};
}

void check_content(Case& c, const json& result) {
  const auto evidence = [&] {
    return fmt::format("{}; the newest confirmed tick is {}", result.dump(), c.newest.tick);
  };
  const json& players = result.at("players");
  bool roster_is_right = players.size() == kPlayers;
  for (uint32_t i = 0; i < players.size(); ++i) {
    roster_is_right &= players[i].at("name") == fmt::format("player {}", i) && players[i].at("team") == i % 2;
  }
  c.require("result-names-its-match",
            roster_is_right && result.at("match") == c.match.id &&
                result.at("reference") == c.match.reference && result.at("seed") == c.match.seed &&
                result.at("game") == json::parse(c.match.creation.body).at("game"),
            evidence);

  const bool was_ended = std::ranges::count(c.match.answers, Call::kEnd, &Answer::call) > 0;
  c.require("end-reason-is-true",
            result.at("reason") == "finished" ? result.at("outcome").at("marks") >= c.match.quota
                                              : result.at("reason") == "ended_by_backend" && was_ended,
            evidence);

  const uint32_t final_tick = result.at("final_tick");
  c.require("result-follows-history",
            final_tick > c.newest.tick
                ? !c.newest.final
                : final_tick == c.newest.tick && result.at("outcome") == outcome_due(c, final_tick),
            evidence);
  for (const Connection& connection : c.match.connections) {
    const Closing& closing = connection.closing;
    if (closing.at == kNever || closing.cause != TW_CLOSE_SAVED) continue;
    c.require("players-get-the-same-result",
              closing.final_tick == final_tick && result.at("outcome_text") == closing.outcome, [&] {
                return fmt::format("player {} got {} at tick {}; {}", connection.player, closing.outcome,
                                   closing.final_tick, evidence());
              });
  }
}

Time first_called_saved(const Match& match) {
  Time first = kNever;
  for (const Answer& answer : match.answers) {
    if (state_in(answer) == "saved") first = std::min(first, answer.answered);
  }
  for (const Connection& connection : match.connections) {
    if (connection.closing.cause == TW_CLOSE_SAVED) first = std::min(first, connection.closing.at);
  }
  return first;
}

void check_answer(Case& c, const Answer& answer, Time saved_at) {
  const std::string state = state_in(answer);
  const bool was_saved = saved_at < answer.asked;
  const auto evidence = [&] {
    return describe(answer) +
           (was_saved ? fmt::format("; it was called saved at {:.3f} s", seconds(saved_at)) : "");
  };
  constexpr std::array kDocumented = {0, 200, 202, 404, 409, 410, 503};
  c.require("status-is-documented", std::ranges::count(kDocumented, answer.status) == 1, evidence);

  const bool denied = answer.status == 404 || state == "presumed_lost";
  if (was_saved) {
    c.require("saved-is-never-denied", !denied, evidence);
    if (answer.last_word) c.require("saved-is-read-back", answer.status == 200, evidence);
  } else if (!c.may_be_lost(answer.answered)) {
    c.require("live-match-is-never-denied", !denied, evidence);
    if (answer.last_word) c.require("every-match-is-saved", answer.status == 200, evidence);
  } else if (answer.last_word) {
    c.require("lost-match-is-reported", answer.status == 200 || denied, evidence);
  }
}

}  // namespace

void check_answers(Case& c) {
  check_creation(c);
  if (c.match.id.empty()) return;
  const Time saved_at = first_called_saved(c.match);
  const Answer* result = nullptr;
  for (const Answer& answer : c.match.answers) {
    check_answer(c, answer, saved_at);
    if (answer.call != Call::kResult || answer.status != 200) continue;
    if (result == nullptr) result = &answer;
    c.require("result-never-changes", answer.body == result->body,
              [&] { return describe(*result) + ", and " + describe(answer); });
  }
  c.count("API answers", c.match.answers.size());
  c.count(result != nullptr ? "results" : "matches without a result");
  if (result != nullptr) check_content(c, json::parse(result->body));
}

}  // namespace audit
