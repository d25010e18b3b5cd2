// How a ledger charges players for the ticks that they keep open. It follows from the log alone, so a
// successor carries on with the same debts.

#include "match/ledger.h"

namespace tw {

/// In a game whose players send an input only now and then, a tick without one says nothing.
bool Ledger::others_send_every_tick(PlayerIndex player) const {
  int majority = 0;
  for (PlayerIndex other = 0; other < player_count(); ++other) {
    const Player& entrant = players_[other];
    if (other == player || entrant.presence != Presence::kPresent) continue;
    const std::int64_t inputs = entrant.figures.inputs;
    majority += inputs >= tick_rate_ && 2 * inputs > head_ - entrant.presence_tick ? 1 : -1;
  }
  return majority > 0;
}

/// Around a change of authority everybody is late.
Tick Ledger::first_chargeable(PlayerIndex player) const {
  return std::max(players_[player].last_stamp, resumed_by_) + 1;
}

/// It had the choice of an input for those, though it made no use of it.
void Ledger::charge_ticks_passed_over(PlayerIndex player, Tick end) {
  const Tick from = first_chargeable(player);
  end = std::min(end, head_ + 1);
  if (from >= end || players_[player].presence != Presence::kPresent || !others_send_every_tick(player))
    return;
  const auto units_from = [&](Tick tick) { return Lateness::units_of_newest(head_ + 1 - tick, tick_rate_); };
  players_[player].lateness.charge(from, end - from, units_from(from) - units_from(end), tick_rate_);
}

/// By the head too, since an input that came in time and waited behind a missing one kept its tick open.
[[gnu::noinline]] void Ledger::charge_input(PlayerIndex player, Tick stamp, Verdict verdict) {
  charge_ticks_passed_over(player, stamp);
  if (stamp <= resumed_by_) return;
  const std::int64_t units = std::max<std::int64_t>(head_ + 1 - stamp, verdict.late_ticks);
  players_[player].lateness.charge(stamp, 1, std::min<std::int64_t>(units, window_ticks(tick_rate_)),
                                   tick_rate_);
}

bool Ledger::is_overdrawn(PlayerIndex player) const {
  const Player& entrant = players_[player];
  if (entrant.presence != Presence::kPresent) return false;
  const Tick from = first_chargeable(player);
  return entrant.lateness.is_overdrawn(head_, tick_rate_) ||
         (from <= head_ && entrant.lateness.would_be_overdrawn(from, head_, tick_rate_) &&
          others_send_every_tick(player));
}

bool Ledger::keeps_ticks_open(PlayerIndex player) const {
  const Player& entrant = players_[player];
  // One that is merely cut off would have timed out by then.
  const bool is_idle = head_ - entrant.last_stamp > (kPlayerTimeout + 1s) * tick_rate_ / 1s;
  return is_overdrawn(player) && (is_idle || entrant.lateness.is_habitual(head_, tick_rate_));
}

}  // namespace tw
