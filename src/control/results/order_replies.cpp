#include "control/results/order_replies.h"

#include "control/admission/lobby.h"

namespace tw::control {

Reply reply_to(const BackendOrder& order, const MatchId& match, const report::Obeyed& obeyed,
               const Context& context) {
  const auto* const receipt = std::get_if<Receipt>(&obeyed.outcome);
  if (receipt == nullptr) return reply::Refused{std::get<OrderRefusal>(obeyed.outcome)};
  reply::Applied applied{receipt->tick};
  if (!order.issues_ticket()) return applied;

  const Mesh& mesh = *context.mesh;
  Ticket& ticket =
      applied.ticket.emplace(Ticket{.match = match,
                                    .player = order.player,
                                    .key = player_key(mesh.secret, match, order.player, receipt->ticket),
                                    .team = obeyed.terms.team,
                                    .player_count = obeyed.terms.player_count,
                                    .tick_rate = obeyed.terms.tick_rate,
                                    .view_bytes = obeyed.terms.view_bytes});
  for (const RelayId seat : obeyed.seats) list_in(ticket, mesh.find(seat), mesh);
  ticket.seat_count = static_cast<std::uint8_t>(ticket.relays.size());
  list_fallbacks(ticket, context);
  return applied;
}

Reply reply_to(const BackendOrder& order, const MatchResult& result) {
  const std::vector<Receipt>& receipts = result.orders.receipts;
  if (const auto known = std::ranges::find(receipts, order.key, &Receipt::key); known != receipts.end()) {
    if (known->content != content_of(order)) return reply::Refused{OrderRefusal::kKeyReused};
    return reply::Applied{known->tick};
  }
  if (result.orders.count == receipts.size()) return reply::Refused{OrderRefusal::kMatchOver};
  return reply::Refused{OrderRefusal::kMatchOver, true};
}

}  // namespace tw::control
