// The backend's orders: how the referee judges one, and what it does to a ledger.

#include "match/open_places.h"
#include "match/referee.h"

namespace tw {
namespace {

using Kind = BackendOrder::Kind;

/// A game with a heap is lent a tick's orders, and more than these would not fit the room that it must leave.
constexpr std::size_t kOrdersPerTickMax = 15;
static_assert(kOrdersMax / kOrdersPerTickMax < Ledger::kOpenTicksMax / 2);

std::size_t refusals_over_places(const OrderBook& book) {
  return static_cast<std::size_t>(std::ranges::count_if(book.declined, [](const DeclinedOrder& declined) {
    return declined.why == OrderRefusal::kNoOpenPlace || declined.why == OrderRefusal::kPlaceUnfilled;
  }));
}

/// Each of these stays true for the rest of the match.
std::optional<OrderRefusal> refusal_by_limit(const BackendOrder& order, const Ledger& ledger) {
  const OrderBook& book = ledger.orders();
  if (book.receipts.size() >= (order.kind == Kind::kCommand ? kOrdersBeforeLastCommand : kOrdersMax))
    return OrderRefusal::kTooManyOrders;
  if (order.kind != Kind::kFill) return limit_met_by(order, order.player, ledger);
  // With no more fills, an unfilled place stays so, and no further refusal needs logging.
  if (refusals_over_places(book) >= kLoggedRefusalsMax) return OrderRefusal::kTooManyRefusals;
  return std::nullopt;
}

/// A later kick or fill may take the grounds of these away.
std::optional<OrderRefusal> passing_refusal(const BackendOrder& order, const Ledger& ledger) {
  if (order.kind == Kind::kFill) {
    if (!can_fill(order, order.player, ledger)) return OrderRefusal::kNoOpenPlace;
  } else if (order.kind != Kind::kCommand && ledger.orders().is_unfilled(order.player)) {
    return OrderRefusal::kPlaceUnfilled;
  }
  return std::nullopt;
}

}  // namespace

OrderOutcome Referee::obey(const BackendOrder& order) {
  const std::vector<Receipt>& receipts = ledger_.orders().receipts;
  if (const auto known = std::ranges::find(receipts, order.key, &Receipt::key); known != receipts.end()) {
    if (known->content != content_of(order)) return OrderRefusal::kKeyReused;
    return *known;
  }
  const std::vector<entry::Declined>& declined = ledger_.orders().declined;
  if (const auto known = std::ranges::find(declined, order.key, &entry::Declined::key);
      known != declined.end())
    return known->answer_to(order);
  if (order.only_as_repeat) return OrderRefusal::kNoRepeat;
  if (order.names_place_beyond(ledger_.players().size())) return OrderRefusal::kNoSuchPlayer;
  if (ledger_.ending()) return OrderRefusal::kMatchOver;
  const auto decline = [&](OrderRefusal why, std::size_t of_its_kind) {
    if (of_its_kind < kLoggedRefusalsMax)
      ledger_.write(0, entry::Declined{order.key, content_of(order), why}, draft_.entries);
    return why;
  };
  if (const std::optional<OrderRefusal> refusal = refusal_by_limit(order, ledger_))
    return decline(*refusal, declined.size() - refusals_over_places(ledger_.orders()));
  if (const std::optional<OrderRefusal> refusal = passing_refusal(order, ledger_))
    return decline(*refusal, refusals_over_places(ledger_.orders()));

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
  if (order.brings_newcomer() && !order.trips.empty())
    ledger_.write(order.player, entry::Located{order.trips}, draft_.entries);
  return receipts.back();
}

/// Rollback::replay() has asked the same of the same states, and left these commands out.
bool Referee::overrule_late_commands(Tick seal) {
  for (Tick tick = ledger_.sealed() + 1; tick <= seal && !ledger_.orders().open.empty(); ++tick) {
    if (!ledger_.orders().has_commands(tick)) continue;
    const std::optional<bool> over = rollback_.is_over(tick - 1);
    if (!over) return false;
    if (*over) ledger_.write(0, entry::Overruled{tick}, draft_.entries);
  }
  return true;
}

std::optional<OrderOutcome> Referee::answer_for(const OrderOutcome& outcome) const {
  const auto* const receipt = std::get_if<Receipt>(&outcome);
  if (!has_confirmed(receipt != nullptr ? receipt->tick : Tick{})) return std::nullopt;
  if (receipt == nullptr) return outcome;
  const auto is_it = [&](const Receipt& kept) {
    return kept.tick == receipt->tick && kept.key == receipt->key;
  };
  if (std::ranges::none_of(ledger_.orders().receipts, is_it)) return OrderRefusal::kMatchOver;
  return outcome;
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
  if (order.brings_newcomer()) {
    orders_.replacements.push_back(
        {player, tick, entrant.next_seq, order.name, std::exchange(entrant.figures, {})});
    if (order.kind == Kind::kFill) orders_.replacements.back().fill = order.key;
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

}  // namespace tw
