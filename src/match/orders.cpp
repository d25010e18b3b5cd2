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

/// What an order about a place makes of its player's presence, if that is news to the game.
std::optional<Ledger::Presence> presence_after(Kind kind, Ledger::Presence before) {
  using Presence = Ledger::Presence;
  // One whose ticket is reissued is expected back.
  const Presence gone = kind == Kind::kReissue ? Presence::kTimedOut : Presence::kLeft;
  const bool is_news =
      before == Presence::kPresent || (before == Presence::kTimedOut && gone == Presence::kLeft);
  return is_news ? std::optional(gone) : std::nullopt;
}

}  // namespace

bool Referee::holds_back(const BackendOrder& order) const {
  const entry::Announced* const first = ledger_.orders().announced_for(order.player);
  return order.kind != Kind::kCommand && first != nullptr && first->order.key != order.key;
}

bool Referee::is_behind_order(PlayerIndex player, const Input& input, Instant arrival) const {
  const entry::Announced* const order = ledger_.orders().announced_for(player);
  return order != nullptr && input.stamp >= order->tick &&
         is_accepted(judge(player, input, within_window(input, arrival)).fate);
}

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

  const Tick tick = tick_for(order);
  ledger_.write(
      order.player,
      order.kind == Kind::kCommand ? Entry{entry::Ordered{tick, order}} : entry::Announced{tick, order},
      draft_.entries);
  return receipts.back();
}

Tick Referee::tick_for(const BackendOrder& order) const {
  const OrderBook& book = ledger_.orders();
  Tick tick = std::max(due_ + 1, book.empty() ? Tick{} : book.receipts.back().tick);
  if (order.kind != Kind::kCommand) {
    // After all that was accepted on the old ticket, so that the game never credits any of it to a newcomer.
    const Ledger::Player& entrant = ledger_.players()[order.player];
    tick = std::max(tick, std::max({entrant.last_stamp, entrant.presence_tick, entrant.command_tick}) + 1);
    for (Tick later = tick; later <= ledger_.last_used(); ++later) {
      const tw_tick open = ledger_.tick(later);
      if (std::ranges::count(std::span(open.inputs, open.input_count), order.player, &tw_input::player) != 0)
        tick = later + 1;
    }
  }
  return book.at(tick).size() < kOrdersPerTickMax ? tick : tick + 1;
}

/// Rollback::replay() has asked the same of the same state, and left the orders out if it was over.
Referee::Decision Referee::decide_orders() {
  const Tick tick = ledger_.sealed() + 1;
  const OrderBook& book = ledger_.orders();
  if (book.at(tick).empty()) return Decision::kStand;
  const std::optional<bool> over = rollback_.is_over(ledger_.sealed());
  if (!over) return Decision::kFailed;
  if (*over) {
    ledger_.write(0, entry::Overruled{tick}, draft_.entries);
    return Decision::kOverruled;
  }
  while (!book.announced.empty() && book.announced.front().tick == tick) {
    const BackendOrder order = book.announced.front().order;
    ledger_.write(order.player, entry::Enacted{}, draft_.entries);
    if (order.issues_ticket()) ledger_.write(order.player, entry::Issued{order.secret_mark}, draft_.entries);
    if (order.brings_newcomer() && !order.trips.empty())
      ledger_.write(order.player, entry::Located{order.trips}, draft_.entries);
    draft_.seated |= 1U << order.player;
    enacted_ |= 1U << order.player;
  }
  return Decision::kStand;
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

bool Ledger::apply_order(PlayerIndex player, Tick tick, const BackendOrder& order) {
  const bool in_order = orders_.empty() || orders_.receipts.back().tick <= tick;
  if (order.player != player || !in_order || orders_.receipts.size() >= kOrdersMax ||
      open_tick(tick) == nullptr)
    return false;

  const Player& entrant = players_[player];
  if (order.kind != Kind::kCommand) {
    const std::optional<Presence> gone = presence_after(order.kind, entrant.presence);
    if (orders_.announced_for(player) != nullptr || (gone && !list_presence(player, *gone, tick)))
      return false;
    orders_.announced.push_back({tick, order});
  }
  const auto ticket = static_cast<TicketNumber>(entrant.pass.ticket + (order.issues_ticket() ? 1 : 0));
  orders_.receipts.push_back({order.key, content_of(order), tick, ticket});
  orders_.open.push_back(game_order(order.kind, player, order.bytes));
  orders_.before.push_back({entrant.pass, entrant.presence == Presence::kLeft});
  return true;
}

bool Ledger::enact(PlayerIndex player) {
  if (orders_.announced.empty() || orders_.announced.front().order.player != player) return false;
  const auto& [tick, order] = orders_.announced.front();
  Player& entrant = players_[player];
  if (const std::optional<Presence> gone = presence_after(order.kind, entrant.presence)) {
    entrant.presence = *gone;
    entrant.figures.disconnects += gone == Presence::kTimedOut ? 1 : 0;
  }
  entrant.presence_tick = tick;
  entrant.pass.kicked = order.kind == Kind::kKick;
  if (order.issues_ticket()) ++entrant.pass.ticket;
  if (order.brings_newcomer()) {
    orders_.replacements.push_back(
        {player, tick, entrant.next_seq, order.name, std::exchange(entrant.figures, {})});
    if (order.kind == Kind::kFill) orders_.replacements.back().fill = order.key;
    gauges_[player] = {};
    entrant.lateness = {};
  }
  orders_.announced.erase(orders_.announced.begin());
  return true;
}

tw_tick Ledger::tick_without_orders(Tick number, std::vector<tw_presence>& presence) const {
  tw_tick given = tick(number);
  // A place with an announced order has no other presence from that order's tick on.
  const std::uint32_t places = orders_.places_announced_by(number);
  presence.assign(given.presence, given.presence + given.presence_count);
  std::erase_if(presence, [&](const tw_presence& one) { return (places >> one.player & 1) != 0; });
  given.presence = presence.data();
  given.presence_count = static_cast<std::uint32_t>(presence.size());
  given.order_count = 0;
  return given;
}

bool Ledger::overrule(Tick tick) {
  if (OpenTick* const open = open_tick(tick)) {
    std::vector<tw_presence> others;
    static_cast<void>(tick_without_orders(tick, others));
    open->presence = std::move(others);
    open->were_present &= ~orders_.places_announced_by(tick);
  }
  return orders_.drop(tick);
}

void Ledger::overrule_announced_after(Tick last) {
  while (!ignores_withdrawals_ && !orders_.announced.empty() && orders_.announced.back().tick > last)
    overrule(orders_.announced.back().tick);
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
