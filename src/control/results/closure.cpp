#include "control/results/closure.h"

namespace tw::control {

down::Closed closure_of(const MatchResult& result) {
  down::Closed closed = down::Closed::saved(result.reason, result.final_tick, result.outcome);
  const OrderHistory& orders = result.orders;
  // An order that the result has forgotten may have reissued any ticket.
  if (orders.count > orders.receipts.size()) closed.outcome.clear();

  closed.revoked_tickets.resize(result.players.size());
  for (PlayerIndex player = 0; player < static_cast<PlayerIndex>(result.players.size()); ++player) {
    auto revoked = static_cast<TicketNumber>(
        std::ranges::count(orders.former_players, player, &OrderHistory::Former::player));
    // A receipt names no player, but a reissue holds nothing else, so its content gives it away.
    for (const Receipt& receipt : orders.receipts) {
      if (receipt.content ==
          content_of({.key = receipt.key, .kind = BackendOrder::Kind::kReissue, .player = player}))
        ++revoked;
    }
    closed.revoked_tickets[player] = (orders.kicked >> player & 1) != 0 ? kTicketsPerPlayerMax : revoked;
  }
  return closed;
}

}  // namespace tw::control
