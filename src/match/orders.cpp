// The backend's orders: how the referee judges one, and what it does to a ledger.

#include "match/referee.h"

namespace tw {
namespace {

using Kind = BackendOrder::Kind;

/// A game with a heap is lent a tick's orders, and more than these would not fit the room that it must leave.
constexpr std::size_t kOrdersPerTickMax = 15;
static_assert(kOrdersMax / kOrdersPerTickMax < Ledger::kOpenTicksMax / 2);

std::optional<OrderRefusal> refusal_of(const BackendOrder& order, const Ledger& ledger) {
  const OrderBook& book = ledger.orders();
  if (ledger.ending()) return OrderRefusal::kMatchOver;
  if (order.player >= ledger.players().size()) return OrderRefusal::kNoSuchPlayer;
  if (book.receipts.size() >= (order.kind == Kind::kCommand ? kOrdersBeforeLastCommand : kOrdersMax))
    return OrderRefusal::kTooManyOrders;
  if (order.kind == Kind::kReplace && book.replacements.size() >= kReplacementsMax)
    return OrderRefusal::kTooManyReplacements;
  if (order.issues_ticket() && ledger.players()[order.player].pass.ticket + 1 >= kTicketsPerPlayerMax)
    return OrderRefusal::kTooManyTickets;
  return std::nullopt;
}

}  // namespace

OrderOutcome Referee::obey(const BackendOrder& order) {
  const std::vector<Receipt>& receipts = ledger_.orders().receipts;
  if (const auto known = std::ranges::find(receipts, order.key, &Receipt::key); known != receipts.end()) {
    if (known->content != content_of(order)) return OrderRefusal::kKeyReused;
    return *known;
  }
  if (const std::optional<OrderRefusal> refusal = refusal_of(order, ledger_)) return *refusal;

  Tick tick = std::max(due_ + 1, receipts.empty() ? Tick{} : receipts.back().tick);
  if (order.kind != Kind::kCommand) {
    // After all that was accepted on the old ticket, so that the game never credits any of it to a newcomer.
    const Ledger::Player& entrant = ledger_.players()[order.player];
    tick = std::max({tick, next_presence_tick(order.player), entrant.command_tick + 1});
    for (Tick later = tick; later <= ledger_.last_used(); ++later) {
      const tw_tick open = ledger_.tick(later);
      const auto joins = [&](const tw_presence& one) {
        return one.player == order.player && one.kind == TW_JOINED;
      };
      if (std::ranges::count(std::span(open.inputs, open.input_count), order.player, &tw_input::player) !=
              0 ||
          std::ranges::any_of(std::span(open.presence, open.presence_count), joins))
        tick = later + 1;
    }
    draft_.seated |= 1U << order.player;
  }
  if (ledger_.orders().at(tick).size() >= kOrdersPerTickMax) ++tick;
  ledger_.write(order.player, entry::Ordered{tick, order}, draft_.entries);
  if (order.issues_ticket()) ledger_.write(order.player, entry::Issued{order.secret_mark}, draft_.entries);
  return receipts.back();
}

bool Ledger::apply_order(PlayerIndex player, const entry::Ordered& ordered) {
  const auto& [tick, order] = ordered;
  const bool in_order = orders_.empty() || orders_.receipts.back().tick <= tick;
  if (order.player != player || !in_order || orders_.receipts.size() >= kOrdersMax ||
      open_tick(tick) == nullptr)
    return false;

  Player& entrant = players_[player];
  orders_.before.push_back({entrant.pass, entrant.presence == Presence::kLeft});
  if (order.kind != Kind::kCommand) {
    entrant.presence_tick = tick;
    // One whose ticket is reissued is expected back.
    const Presence gone = order.kind == Kind::kReissue ? Presence::kTimedOut : Presence::kLeft;
    const bool news = entrant.presence == Presence::kPresent ||
                      (entrant.presence == Presence::kTimedOut && gone == Presence::kLeft);
    if (news && !apply_presence(player, gone, tick)) return false;
    entrant.pass.kicked = order.kind == Kind::kKick;
  }
  if (order.issues_ticket()) ++entrant.pass.ticket;
  if (order.kind == Kind::kReplace) {
    orders_.replacements.push_back(
        {player, tick, entrant.next_seq, order.name, std::exchange(entrant.figures, {})});
    entrant.metered = {};
  }

  orders_.receipts.push_back({order.key, content_of(order), tick, entrant.pass.ticket});
  orders_.open.push_back(game_order(order.kind, player, order.bytes));
  return true;
}

void Ledger::withdraw_orders(Tick final_tick) {
  while (!orders_.open.empty() && orders_.receipts.back().tick > final_tick) {
    Player& entrant = players_[orders_.open.back().player];
    const auto kind = static_cast<Kind>(orders_.open.back().kind);
    if (kind != Kind::kCommand) {
      entrant.pass = orders_.before.back().pass;
      // Its client's next datagram joins it again.
      if (entrant.presence == Presence::kLeft && !orders_.before.back().left)
        entrant.presence = Presence::kTimedOut;
    }
    if (kind == Kind::kReplace && !orders_.replacements.empty()) {
      entrant.figures = orders_.replacements.back().figures;
      orders_.replacements.pop_back();
    }
    orders_.receipts.pop_back();
    orders_.open.pop_back();
    orders_.before.pop_back();
  }
}

Ledger::Tenure Ledger::tenure(PlayerIndex player) const {
  if (players_[player].pass.empty()) return {};
  Tenure tenure;
  for (const OrderBook::Replacement& replacement : orders_.replacements) {
    if (replacement.player == player) tenure = {replacement.tick, replacement.first_seq};
  }
  return tenure;
}

}  // namespace tw
