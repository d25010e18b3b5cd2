// What the client library promises about match events and about closing.
#include <algorithm>
#include <nlohmann/json.hpp>

#include "audit/judge/case.h"

namespace audit {
namespace {

// Tick, kind, and the player or the digest.
using Content = std::tuple<uint32_t, uint8_t, uint64_t>;

Content content_of(const Event& event) {
  return {event.tick, event.kind, event.kind == TW_MATCH_GAME_EVENT ? event.digest : event.player};
}

// The tick at which the ticket's holder replaced another player, or 0.
uint32_t held_from(const Case& c, const Connection& connection) {
  uint32_t tick = 0;
  for (const Order& order : c.match.orders) {
    if (order.kind != TW_ORDER_REPLACE || order.player != connection.player ||
        order.ticket >= connection.ticket)
      continue;
    const auto applied = std::ranges::find(order.answers, 200, &Answer::status);
    if (applied != order.answers.end()) tick = nlohmann::json::parse(applied->body).at("tick");
  }
  return tick;
}

// What the history says that this player is to hear, in order. What was for its predecessor alone is not.
std::vector<Content> events_due(const Case& c, const Connection& connection) {
  const uint32_t own_from = held_from(c, connection);
  std::vector<Mark> marks = c.marks_since(c.newest.node, 0);
  std::vector<Content> due;
  for (uint32_t tick = 1; tick <= c.newest.tick; ++tick) {
    for (; !marks.empty() && marks.back().tick <= tick; marks.pop_back()) {
      if (marks.back().kind < kInputMark) due.emplace_back(tick, marks.back().kind, marks.back().player);
    }
    if (announces_to(tick, tick < own_from ? kSpectator : connection.player)) {
      due.emplace_back(tick, TW_MATCH_GAME_EVENT, c.match.nodes[c.confirmed_node_at(tick)].digest);
    }
  }
  return due;
}

void check_stream(Case& c, const Connection& connection, std::map<uint32_t, Content>& by_number) {
  const std::vector<Content> due = events_due(c, connection);
  auto next = due.begin();
  for (const Event& event : connection.events) {
    if (event.tick > c.newest.tick && !c.newest.final) return;
    const auto evidence = [&] {
      return fmt::format("player {} got event {} of kind {} for tick {}; next due was one for tick {}",
                         connection.player, event.number, event.kind, event.tick,
                         next == due.end() ? 0 : std::get<0>(*next));
    };
    const Content content = content_of(event);
    c.require("event-keeps-its-number", by_number.emplace(event.number, content).first->second == content,
              evidence);
    const auto found = event.after_gap ? std::find(next, due.end(), content) : next;
    if (!c.require("events-once-in-order", found != due.end() && *found == content, evidence)) return;
    next = found + 1;
  }
  if (!closed_as_saved(connection)) return;
  // A client that is playing does without the last state and events only once frames have stopped for 2 s.
  const bool served_to_the_end = connection.left == kNever && connection.revoked == kNever &&
                                 !connection.frames.empty() &&
                                 connection.closing.at < connection.frames.back().at + 1900ms;
  c.require("no-event-is-missing", next == due.end() || (connection.in_gap && !served_to_the_end), [&] {
    return fmt::format("player {} closed without the events from tick {}", connection.player,
                       std::get<0>(*next));
  });
  if (!served_to_the_end) return;
  c.require("last-state-is-final", saw_the_final_state(connection), [&] {
    return fmt::format("player {} closed at {:.3f} s on a result for tick {}, and saw no state marked final",
                       connection.player, seconds(connection.closing.at), connection.closing.final_tick);
  });
}

bool cause_is_true(const Case& c, const Connection& connection) {
  switch (connection.closing.cause) {
    case TW_CLOSE_SAVED:
      return true;  // It is compared with the API's result.
    case TW_CLOSE_LEFT:
    case TW_CLOSE_REPLACED:
      return connection.left <= connection.closing.at;
    case TW_CLOSE_REVOKED:
      return connection.revoked <= connection.closing.at;
    default:
      return c.may_be_lost(connection.closing.at);
  }
}

}  // namespace

void check_events(Case& c) {
  std::map<uint32_t, Content> by_number;
  const auto check = [&](const Connection& connection) {
    c.count(connection.player == kSpectator ? "spectators" : "clients");
    c.require("client-keeps-its-contract", connection.oddities.empty(),
              [&] { return fmt::format("player {}: {}", connection.player, connection.oddities.front()); });
    check_stream(c, connection, by_number);
    if (connection.closing.at == kNever) return;
    c.require("close-cause-is-true", cause_is_true(c, connection), [&] {
      return fmt::format("player {}, opened at {:.3f} s, closed with cause {} at {:.3f} s", connection.player,
                         seconds(connection.opened), connection.closing.cause,
                         seconds(connection.closing.at));
    });
  };
  std::ranges::for_each(c.match.connections, check);
  std::ranges::for_each(c.match.spectators, check);
}

}  // namespace audit
