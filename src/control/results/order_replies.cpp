#include "control/results/order_replies.h"

#include "control/admission/lobby.h"

namespace tw::control {

Reply reply_to(const BackendOrder& order, const MatchId& match, const report::Obeyed& obeyed,
               const MeshView& view) {
  const auto* const receipt = std::get_if<Receipt>(&obeyed.outcome);
  if (receipt == nullptr) return reply::Refused{std::get<OrderRefusal>(obeyed.outcome)};
  const PlayerIndex player = obeyed.terms.player;
  reply::Applied applied{.tick = receipt->tick, .player = player};
  if (!order.issues_ticket()) return applied;

  const Mesh& mesh = *view.mesh;
  const Secret& secret = secret_with(obeyed.terms.secret_mark, match, mesh);
  Ticket& ticket = applied.ticket.emplace(Ticket{.match = match,
                                                 .player = player,
                                                 .key = player_key(secret, match, player, receipt->ticket),
                                                 .team = obeyed.terms.team,
                                                 .player_count = obeyed.terms.player_count,
                                                 .tick_rate = obeyed.terms.tick_rate,
                                                 .view_bytes = obeyed.terms.view_bytes,
                                                 .build = obeyed.terms.build});
  for (const RelayId seat : obeyed.seats) list_in(ticket, mesh.find(seat), mesh);
  ticket.seat_count = static_cast<std::uint8_t>(ticket.relays.size());
  if (!obeyed.seats.empty())
    list_detours(ticket, order.trips, obeyed.terms.allowed_sites, obeyed.seats.front(), view);
  list_fallbacks(ticket, view);
  return applied;
}

Reply reply_to(const BackendOrder& order, const MatchResult& result, const ReceiptSearch& search) {
  const std::optional<Receipt>& saved = search.receipt();
  if (!saved) {
    if (const std::optional<DeclinedOrder>& known = search.refusal())
      return reply::Refused{known->answer_to(order)};
    if (order.only_as_repeat) return reply::Refused{OrderRefusal::kNoRepeat};
    return reply::Refused{order.names_place_beyond(result.players.size()) ? OrderRefusal::kNoSuchPlayer
                                                                          : OrderRefusal::kMatchOver};
  }
  const Fills& fills = result.fills;
  if (saved->content != content_of(order)) return reply::Refused{OrderRefusal::kKeyReused};
  const auto fill = std::ranges::find(fills.made, order.key, &Fills::Fill::key);
  return reply::Applied{.tick = saved->tick,
                        .player = fill != fills.made.end() ? fill->player : order.player};
}

}  // namespace tw::control
