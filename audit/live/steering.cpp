#include "audit/live/steering.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

namespace audit {
namespace {

using nlohmann::json;

class Steering {
 public:
  Steering(Match& match, const Api& api, Desk& desk, std::stop_token stop)
      : match_(match), api_(api), desk_(desk), stop_(std::move(stop)), dice_(~match.seed) {}

  void run() {
    if (dice_.one_in(2)) {
      admit_spectator(0s);
      admit_spectator(1s * (1 + dice_.below(3)));
    }
    if (dice_.one_in(2)) return;
    while (rest(dice_.between(0ms, 700ms)) && give_order()) {
      if (dice_.one_in(2)) send(dice_.below(match_.orders.size()));
    }
    // By now there is usually only a result to remember it.
    if (!match_.orders.empty() && !rest(10s)) send(dice_.below(match_.orders.size()));
  }

 private:
  // Returns false if a stop cut it short.
  bool rest(Time length) const {
    for (const Time end = now() + length; now() < end && !stop_.stop_requested();)
      std::this_thread::sleep_for(10ms);
    return !stop_.stop_requested();
  }

  Answer post(const char* call, const json& body) {
    return api_.post(dice_.below(api_.relays()), fmt::format("/v1/matches/{}/{}", match_.id, call),
                     body.dump());
  }

  void admit_spectator(Time delay) {
    if (!rest(dice_.between(0ms, 500ms))) return;
    const Answer answer = post("spectator-tickets", {{"delay_s", delay / 1s}});
    if (answer.status == 201)
      desk_.leave(
          {.player = kSpectator, .ticket = json::parse(answer.body).at("tickets").at(0), .delay = delay});
  }

  const Answer& send(size_t index) {
    constexpr std::array kCalls = {"kick", "replace", "reissue", "command"};
    Order& order = match_.orders[index];
    json body = {{"order_id", fmt::format("order-{}", index)}};
    if (order.kind == TW_ORDER_REPLACE) body["name"] = body["setup"] = order.text;
    order.kind == TW_ORDER_COMMAND ? body["command"] = order.text : body["player"] = order.player;
    order.answers.push_back(post(kCalls.at(order.kind), body));
    order.answers.back().call = Call::kOrder;
    return order.answers.back();
  }

  // Player 0 is left alone, so that someone always watches the match.
  Order draw_order() {
    Order order{.kind = static_cast<uint8_t>(std::min<uint32_t>(dice_.below(6), TW_ORDER_COMMAND))};
    if (order.kind != TW_ORDER_COMMAND) order.player = static_cast<uint8_t>(1 + dice_.below(kPlayers - 1));
    order.ticket = revoked_.at(order.player);
    if (order.kind == TW_ORDER_REPLACE || order.kind == TW_ORDER_COMMAND)
      order.text = fmt::format("text {}", dice_.bits());
    return order;
  }

  // Returns whether it was applied.
  bool give_order() {
    const size_t index = match_.orders.size();
    const Order& order = match_.orders.emplace_back(draw_order());
    for (int status = 0; (status = send(index).status) == 0 || status >= 500;) {
      if (!rest(20ms)) return false;
    }
    if (order.answers.back().status != 200) return false;
    if (order.kind == TW_ORDER_COMMAND) return true;
    const json ticket = json::parse(order.answers.back().body).value("ticket", json());
    desk_.leave({.player = order.player,
                 .number = ++revoked_.at(order.player),
                 .ticket = ticket.is_string() ? ticket.get<std::string>() : ""});
    return true;
  }

  Match& match_;
  const Api& api_;
  Desk& desk_;
  std::stop_token stop_;
  Dice dice_;
  std::array<uint32_t, kPlayers> revoked_{};
};

}  // namespace

void steer_match(Match& match, const Api& api, Desk& desk, const std::stop_token& stop) {
  Steering(match, api, desk, stop).run();
}

void mark_revoked(Match& match) {
  for (const Order& order : match.orders) {
    if (order.kind == TW_ORDER_COMMAND || order.answers.back().status == 409) continue;
    for (Connection& connection : match.connections) {
      if (connection.player == order.player && connection.ticket == order.ticket)
        connection.revoked = order.answers.front().asked;
    }
  }
}

}  // namespace audit
