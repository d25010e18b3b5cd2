#include "lab/check/held_back.h"

#include <algorithm>

namespace tw::check {

HeldBack::HeldBack(const Facts& facts, PlayerIndex player)
    : window_(facts.window()),
      allowance_(kAllowanceSeconds * facts.tick_rate()),
      silence_costs_from_(facts.history.diaries.size() > 1
                              ? Tick{facts.tick_rate()} - (ahead_ticks_max(facts.tick_rate()) + window_)
                              : Tick{~0U}) {
  const std::int64_t ticks_per_unit = 1 + 1000 / (kSustainableMs * facts.tick_rate());
  Accepted last;
  bool follows_untimed = false;
  for (const InputFact& input : facts.inputs[player]) {
    const bool is_timed = input.accepted() || (input.verdict && input.verdict->fate == Fate::kTooLate);
    follows_untimed |= !is_timed;
    if (is_timed) last.taken_by = std::max(last.taken_by, input.arrival());
    if (!input.accepted()) continue;
    const Tick stamp = input.input.stamp;
    if (std::exchange(follows_untimed, false)) last.taken_by = std::max(last.taken_by, stamp + window_ + 1);
    for (Tick tick = std::min(stamp, std::max(last.stamp + 1, silence_costs_from_)); tick <= stamp; ++tick) {
      const Tick repaid_by =
          std::max(last.repaid_by, tick) + std::min(last.taken_by - tick, window_) * ticks_per_unit;
      last.repaid_by = std::min(repaid_by, tick + 1 + 2 * allowance_);
    }
    last.stamp = stamp;
    const auto& frame = input.judged_with ? input.judged_with : input.next_frame;
    last.told_in = frame ? std::optional(frame->epoch) : std::nullopt;
    accepted_.push_back(last);
  }
}

std::vector<HeldBack::Accepted>::const_iterator HeldBack::first_after(Tick tick) const {
  return std::ranges::upper_bound(accepted_, tick, {}, &Accepted::stamp);
}

/// With a wide margin, since an input may wait for an order or for room after it has come.
bool HeldBack::may_be_overdrawn(Tick head) const {
  const auto next = first_after(head + window_);
  if (next != accepted_.end()) return next->repaid_by - head > allowance_ / 2;
  return head >= silence_costs_from_ ||
         (!accepted_.empty() && accepted_.back().repaid_by - head > allowance_ / 2);
}

/// Once an input for a later tick has been taken, the player is shown at least that one. But a successor may
/// have had it before the frame's own authority did.
Tick HeldBack::made_by(Epoch epoch, Tick head) const {
  if (!may_be_overdrawn(head)) return head;
  const auto next = first_after(head);
  if (next == accepted_.end() || !next->told_in || *next->told_in > epoch) return head + window_;
  return std::clamp(next->taken_by - 1, head, head + window_);
}

}  // namespace tw::check
