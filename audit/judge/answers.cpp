// The first half of promise 5, and what the API promises a backend.
#include <algorithm>
#include <nlohmann/json.hpp>

#include "audit/judge/case.h"

namespace audit {
namespace {

using nlohmann::json;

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
    const bool may_be_replaced = std::ranges::any_of(c.match.orders, [&](const Order& order) {
      return order.kind == TW_ORDER_REPLACE && order.player == i;  // Then the orders' checks say who it is.
    });
    roster_is_right &= (may_be_replaced || players[i].at("name") == fmt::format("player {}", i)) &&
                       players[i].at("team") == i % 2;
  }
  c.require("result-names-its-match",
            roster_is_right && result.at("match") == c.match.id &&
                result.at("reference") == c.match.reference && result.at("seed") == c.match.seed &&
                result.at("game") == json::parse(c.match.creation.body).at("game"),
            evidence);

  const uint32_t final_tick = result.at("final_tick");
  // A game that was cut short writes no outcome. The cause of a crash is in its place, and is not for
  // players.
  const bool crashed = result.at("reason") == "game_fault";
  const bool has_no_right_state = result.at("reason") == "nondeterministic";
  c.require("result-follows-history",
            final_tick > c.newest.tick
                ? !c.newest.final
                : final_tick == c.newest.tick && (c.newest.final || has_no_right_state) &&
                      (c.cut_short || result.at("outcome") == outcome_due(c, final_tick)),
            evidence);
  const auto check_closing = [&](const Connection& connection) {
    const Closing& closing = connection.closing;
    if (closing.at == kNever || closing.cause != TW_CLOSE_SAVED) return;
    c.require("players-get-the-same-result",
              closing.final_tick == final_tick &&
                  closing.outcome == (crashed ? "" : result.at("outcome_text").get<std::string>()),
              [&] {
                return fmt::format("player {} got {} at tick {}; {}", connection.player, closing.outcome,
                                   closing.final_tick, evidence());
              });
  };
  std::ranges::for_each(c.match.connections, check_closing);
  std::ranges::for_each(c.match.spectators, check_closing);
}

void check_answer(Case& c, const Answer& answer) {
  const std::string state = state_in(answer);
  const bool was_saved = c.saved_at < answer.asked;
  const auto evidence = [&] {
    return describe(answer) +
           (was_saved ? fmt::format("; it was called saved at {:.3f} s", seconds(c.saved_at)) : "");
  };
  constexpr std::array kDocumented = {0, 200, 202, 404, 409, 410, 503};
  c.require("status-is-documented", std::ranges::count(kDocumented, answer.status) == 1, evidence);

  if (state == "result_expired") return;  // That is for the checks of retention.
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

// A newer release may add keys to a reply.
bool differ_only_by_new_keys(const Answer& one, const Answer& other) {
  const auto [shorter, longer] =
      std::minmax(one.body, other.body, [](const auto& a, const auto& b) { return a.size() < b.size(); });
  return std::ranges::all_of(json::diff(json::parse(shorter), json::parse(longer)), [](const json& change) {
    return change.at("op") == "add" && !change.at("path").get<std::string>().ends_with('-');
  });
}

// Its result was saved before its standbys were seated, so it needs none.
bool broke_as_it_was_born(const Case& c) {
  if (c.result == nullptr) return false;
  const json result = json::parse(c.result->body);
  const Time played = Time(1s) * result.at("final_tick").get<uint32_t>() / kTickRate;
  const bool seen_unfinished = std::ranges::any_of(c.match.answers, [](const Answer& answer) {
    return answer.call == Call::kResult && answer.status == 409;
  });
  return result.at("reason") == "game_fault" && played < c.match.creation.answered - c.match.creation.asked &&
         !seen_unfinished && !json::parse(c.match.creation.body).at("whole").get<bool>();
}

// A fault takes one site at most, and a stall of the machine may seem to take all.
size_t sites_out_at_most(const Case& c, Span span) {
  size_t out = 0;
  for (const Episode& episode : c.episodes) {
    if (episode.began <= span.ended && span.began <= episode.ended)
      out += episode.stall ? c.record.sites : episode.faults;
  }
  return out;
}

}  // namespace

void check_creation(Case& c) {
  const Answer& creation = c.match.creation;
  const auto evidence = [&] { return describe(creation); };
  const Span lately{creation.asked - 2s, creation.answered};
  const bool calm = !c.overlaps_episode(lately, is_any);
  const bool names_a_dropped_site =
      creation.status == 400 && creation.body.find("not a site of this mesh") != std::string::npos &&
      c.overlaps_episode({creation.asked, creation.answered},
                         [](const Episode& episode) { return episode.drains > 0 && episode.loses_disk; });
  c.require("creation-succeeds",
            creation.status == 201 || names_a_dropped_site ||
                (!calm && (creation.status == 0 || creation.status == 503)),
            evidence);
  if (creation.status != 201) return c.count("creations that failed in a fault or a stall");
  c.count("matches");
  const json seats = json::parse(creation.body).at("seats");
  std::set<std::string> sites;
  std::set<std::string> relays;
  for (const json& seat : seats) {
    sites.insert(seat.at("site").get<std::string>());
    relays.insert(seat.at("relay").get<std::string>());
  }
  const size_t least = broke_as_it_was_born(c) ? 1 : calm ? c.seats() : c.match.sites.size() == 3 ? 1 : 2;
  const size_t allowed = c.match.sites.empty() ? c.record.sites : c.match.sites.size();
  const bool may_share = !calm && !json::parse(creation.body).at("whole").get<bool>() &&
                         relays.size() == seats.size() &&
                         sites.size() + sites_out_at_most(c, lately) >= allowed;
  c.require(
      "seats-on-distinct-sites", (may_share || sites.size() == seats.size()) && sites.size() >= least,
      [&] { return fmt::format("created at {:.3f} s with {}", seconds(creation.answered), seats.dump()); });
}

void check_answers(Case& c) {
  const Answer* result = c.result;
  for (const Answer& answer : c.match.answers) {
    check_answer(c, answer);
    if (answer.call != Call::kResult || answer.status != 200) continue;
    c.require("result-never-changes",
              answer.body == result->body ||
                  (c.record.upgraded_at > 0s && differ_only_by_new_keys(answer, *result)),
              [&] { return describe(*result) + ", and " + describe(answer); });
  }
  c.count("API answers", c.match.answers.size());
  c.count(result != nullptr ? "results" : "matches without a result");
  if (result != nullptr) check_content(c, json::parse(result->body));
}

}  // namespace audit
