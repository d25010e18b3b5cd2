#include "control/results/closure.h"

namespace tw::control {
namespace {

/// For a result that has no settlement. It may have forgotten further reissues.
std::vector<TicketNumber> revoked_by(const OrderHistory& orders, std::size_t player_count) {
  std::vector<TicketNumber> tickets;
  for (PlayerIndex player = 0; player < static_cast<PlayerIndex>(player_count); ++player) {
    auto revoked = static_cast<TicketNumber>(
        std::ranges::count(orders.former_players, player, &OrderHistory::Former::player));
    // A receipt names no player, but a reissue holds nothing else, so its content gives it away.
    for (const Receipt& receipt : orders.receipts) {
      if (receipt.content ==
          content_of({.key = receipt.key, .kind = BackendOrder::Kind::kReissue, .player = player}))
        ++revoked;
    }
    tickets.push_back((orders.kicked >> player & 1) != 0 ? kTicketsPerPlayerMax : revoked);
  }
  return tickets;
}

}  // namespace

down::Closed closure_of(const MatchResult& result) {
  down::Closed closed = down::Closed::saved(result.reason, result.final_tick, result.outcome);
  closed.settlement = result.settlement;
  closed.revoked_tickets = result.settlement.revoked_tickets;
  if (result.settlement.empty()) {
    closed.revoked_tickets = revoked_by(result.orders, result.players.size());
    closed.tickets_in_doubt = result.orders.count > result.orders.receipts.size();
  }
  return closed;
}

}  // namespace tw::control
