// Joins, leaves and time-outs, and what a result says of each player.
#include <algorithm>
#include <nlohmann/json.hpp>

#include "audit/judge/case.h"

namespace audit {
namespace {

bool was_ordered(const Match& match, uint8_t player, std::initializer_list<uint8_t> kinds) {
  return std::ranges::any_of(match.orders, [&](const Order& order) {
    return order.player == player && std::ranges::count(kinds, order.kind) > 0;
  });
}

// The longest that any authority can have gone without hearing the player, by a time. A verdict shows that
// its input was heard at some moment between the two.
Time longest_silence(const Case& c, uint8_t player, Time by) {
  Time longest{};
  Time heard = c.match.creation.asked;
  for (const Fate& fate : c.fates) {
    if (fate.connection->player != player || fate.verdict == nullptr || fate.input->at > by) continue;
    longest = std::max(longest, fate.verdict->at - heard);
    heard = std::max(heard, fate.input->at);
  }
  return std::max(longest, by - heard);
}

bool has_cause(const Case& c, const Mark& mark) {
  if (mark.kind == TW_TIMED_OUT) {
    return was_ordered(c.match, mark.player, {TW_ORDER_REISSUE}) ||
           longest_silence(c, mark.player, c.first_confirmed(mark.tick)) >= kSilence;
  }
  return was_ordered(c.match, mark.player, {TW_ORDER_KICK, TW_ORDER_REPLACE}) ||
         std::ranges::any_of(c.match.connections, [&](const Connection& connection) {
           return connection.player == mark.player && connection.left != kNever;
         });
}

void check_figures(Case& c, const std::vector<Mark>& history) {
  const nlohmann::json players = nlohmann::json::parse(c.result->body).at("players");
  for (uint8_t player = 0; player < std::min<size_t>(kPlayers, players.size()); ++player) {
    if (was_ordered(c.match, player, {TW_ORDER_REPLACE})) continue;  // A newcomer's figures start from 0.
    const auto marks_of = [&](uint8_t kind) {
      return std::ranges::count_if(
          history, [&](const Mark& mark) { return mark.player == player && mark.kind == kind; });
    };
    const nlohmann::json& said = players[player].at("network");
    const int64_t applied = said.at("inputs").get<int64_t>() - said.at("refused_inputs").get<int64_t>();
    c.require("figures-follow-history",
              applied == marks_of(kInputMark) && said.at("joins") == marks_of(TW_JOINED), [&] {
                return fmt::format(
                    "player {} has {} inputs and {} joins in the history, and {} in the result", player,
                    marks_of(kInputMark), marks_of(TW_JOINED), said.dump());
              });
  }
}

}  // namespace

void check_presence(Case& c) {
  const std::vector<Mark> history = c.marks_since(c.newest.node, 0);
  for (const Mark& mark : history) {
    if (mark.kind != TW_LEFT && mark.kind != TW_TIMED_OUT) continue;
    c.require("nobody-leaves-without-cause", has_cause(c, mark), [&] {
      return fmt::format("player {} {} at tick {}", mark.player, mark.kind == TW_LEFT ? "left" : "timed out",
                         mark.tick);
    });
  }
  if (c.result != nullptr && c.newest.final && !c.cut_short) check_figures(c, history);
}

}  // namespace audit
