// The backend's orders.
#include <algorithm>
#include <nlohmann/json.hpp>

#include "audit/judge/case.h"

namespace audit {
namespace {

using nlohmann::json;

uint32_t tick_in(const Answer& receipt) {
  return json::parse(receipt.body).at("tick");
}

const Answer* receipt_of(const Order& order) {
  const auto found = std::ranges::find(order.answers, 200, &Answer::status);
  return found == order.answers.end() ? nullptr : &*found;
}

bool is_mark_of(const Mark& mark, const Order& order) {
  return mark.kind == kOrderMark + order.kind && mark.player == order.player &&
         mark.bytes_hash ==
             hash_of_input(reinterpret_cast<const uint8_t*>(order.text.data()), order.text.size());
}

std::string key_in(const Answer& receipt) {
  const json ticket = json::parse(receipt.body).value("ticket", json());
  return ticket.is_string() ? ticket.get<std::string>().substr(0, kTicketKeyEnd) : "";
}

void check_repeats(Case& c, const Order& order) {
  const Answer* receipt = receipt_of(order);
  for (const Answer& answer : order.answers) {
    const bool says_nothing =
        answer.status == 0 || answer.status == 503 || answer.status == 504 ||
        ((answer.status == 404 || answer.status == 410) && c.may_be_lost(answer.answered));
    c.require(
        "order-keeps-its-answer",
        says_nothing || (receipt == nullptr ? code_of(answer) == "match_over"
                                            : answer.status == 200 && tick_in(answer) == tick_in(*receipt)),
        [&] { return describe(answer) + (receipt != nullptr ? ", and " + describe(*receipt) : ""); });
    if (answer.status != 200 || &answer == receipt || key_in(answer).empty()) continue;
    const Span& swap = c.record.secret_swap;
    if (swap.began < answer.answered && receipt->asked < swap.ended)
      c.count("keys that were given again across the swap of the secret");
    c.require("order-keeps-its-key", key_in(answer) == key_in(*receipt), [&] {
      return fmt::format("a repeat at {:.3f} s had another key for player {}", seconds(answer.asked),
                         order.player);
    });
  }
}

// Only the last order can lack a receipt, and then it may be in the history unless it was refused.
void check_history(Case& c, const std::vector<Mark>& marks) {
  const std::vector<Order>& orders = c.match.orders;
  for (size_t i = 0; i < std::max(orders.size(), marks.size()); ++i) {
    const Answer* receipt = i < orders.size() ? receipt_of(orders[i]) : nullptr;
    const bool holds = i >= marks.size() ? receipt == nullptr || !c.has_settled(tick_in(*receipt))
                                         : i < orders.size() && is_mark_of(marks[i], orders[i]) &&
                                               (receipt != nullptr ? tick_in(*receipt) == marks[i].tick
                                                                   : orders[i].answers.back().status != 409);
    c.require("order-is-applied-once", holds, [&] {
      return fmt::format("order {} of {} has tick {} in a history of {} orders and {} ticks; {}", i,
                         orders.size(), i < marks.size() ? marks[i].tick : 0, marks.size(), c.newest.tick,
                         i < orders.size() ? describe(orders[i].answers.back()) : "nobody gave it");
    });
  }
}

// Tracer is over once it has its quota of marks.
void check_game_was_on(Case& c, const Mark& order) {
  const uint32_t marks_before = c.match.nodes[c.confirmed_node_at(order.tick - 1)].depth;
  c.require("order-precedes-the-end", marks_before < c.match.quota, [&] {
    return fmt::format("tick {} has an order, after {} marks of {}", order.tick, marks_before, c.match.quota);
  });
}

void check_revocation(Case& c, const Order& order, const Answer& receipt) {
  const auto is_revoked = [&](const Connection& connection) {
    return connection.player == order.player && connection.ticket == order.ticket;
  };
  for (const Connection& connection : c.match.connections) {
    if (!is_revoked(connection)) continue;
    const bool got_in = connection.opened > receipt.answered && connection.joined != kNever;
    const bool was_shown =
        !connection.frames.empty() && c.made_after(connection.frames.back().node) > receipt.answered;
    c.require("revoked-stays-revoked", !got_in && !was_shown, [&] {
      return fmt::format("player {}, opened at {:.3f} s, {} after {}", connection.player,
                         seconds(connection.opened), got_in ? "joined" : "got a frame that was made",
                         describe(receipt));
    });
    const bool was_told = connection.closing.at != kNever && connection.closing.cause == TW_CLOSE_SAVED;
    c.require("revoked-gets-no-result", !was_told, [&] {
      return fmt::format("player {} was told the result at {:.3f} s, after {}", connection.player,
                         seconds(connection.closing.at), describe(receipt));
    });
  }
  const uint32_t tick = tick_in(receipt);
  for (const Mark& mark : c.marks_since(c.newest.node, 0)) {
    const Fate* fate = mark.kind == kInputMark && mark.player == order.player ? c.fate_of(mark) : nullptr;
    if (fate == nullptr) continue;
    c.require("order-parts-the-tickets",
              fate->connection->ticket <= order.ticket
                  ? mark.tick < tick && fate->input->at < receipt.answered
                  : mark.tick >= tick,
              [&] {
                return fmt::format("tick {} has {} from ticket {}; {}", mark.tick, fate->describe(),
                                   fate->connection->ticket, describe(receipt));
              });
  }
}

// The first `applied` orders are those in the history.
void check_roster(Case& c, size_t applied) {
  json players = json::array();
  json former = json::array();
  for (uint32_t i = 0; i < kPlayers; ++i)
    players.push_back({{"name", fmt::format("player {}", i)}, {"kicked", false}});
  for (const Order& order : std::span(c.match.orders).first(std::min(applied, c.match.orders.size()))) {
    if (order.kind == TW_ORDER_COMMAND) continue;
    json& player = players.at(order.player);
    player["kicked"] = order.kind == TW_ORDER_KICK;
    if (order.kind == TW_ORDER_REPLACE) former.push_back(std::exchange(player["name"], order.text));
  }
  const json result = json::parse(c.result->body);
  json said_players = json::array();
  json said_former = json::array();
  for (const json& player : result.at("players"))
    said_players.push_back({{"name", player.at("name")}, {"kicked", player.at("kicked")}});
  for (const json& player : result.at("former_players")) said_former.push_back(player.at("name"));
  c.require("result-follows-orders", said_players == players && said_former == former, [&] {
    return fmt::format("it has {} and {}, not {} and {}", said_players.dump(), said_former.dump(),
                       players.dump(), former.dump());
  });
}

// Of an order with no receipt. A request with any other answer did nothing, and a 409 is final.
bool may_have_been_undecided(const Order& order, const Fate& fate) {
  const auto may_have_logged = [&](const Answer& answer) {
    return (answer.status == 0 || answer.status == 504 || answer.status == 409) &&
           answer.asked <= fate.verdict->at;
  };
  const auto had_refused = [&](const Answer& answer) {
    return answer.status == 409 && answer.answered <= fate.input->at;
  };
  return std::ranges::any_of(order.answers, may_have_logged) &&
         std::ranges::none_of(order.answers, had_refused);
}

}  // namespace

bool would_move_past_an_order(const Case& c, const Fate& fate) {
  return std::ranges::any_of(c.match.orders, [&](const Order& order) {
    if (order.kind == TW_ORDER_COMMAND || order.player != fate.connection->player ||
        order.ticket != fate.connection->ticket || order.answers.front().asked > fate.verdict->at)
      return false;
    const Answer* receipt = receipt_of(order);
    if (receipt != nullptr) return fate.input->stamp + fate.verdict->late_ticks >= tick_in(*receipt);
    return may_have_been_undecided(order, fate);
  });
}

void check_orders(Case& c) {
  std::vector<Mark> marks = c.marks_since(c.newest.node, 0);
  std::erase_if(marks, [](const Mark& mark) { return mark.kind < kOrderMark; });
  std::ranges::reverse(marks);
  check_history(c, marks);
  for (const Mark& mark : marks) check_game_was_on(c, mark);
  for (const Order& order : c.match.orders) {
    check_repeats(c, order);
    const Answer* receipt = receipt_of(order);
    if (receipt == nullptr) continue;
    c.count(receipt == &order.answers.front() ? "orders applied" : "orders applied after a retry");
    if (order.kind != TW_ORDER_COMMAND) check_revocation(c, order, *receipt);
  }
  if (c.match.orders.empty() || c.result == nullptr) return;
  if (!c.cut_short && c.newest.final) check_roster(c, marks.size());
  // A broken game may leave no state that shows its last orders, but it has stepped all that got a receipt.
  if (c.cut_short && receipt_of(c.match.orders.back()) != nullptr) check_roster(c, c.match.orders.size());
}

}  // namespace audit
