// What a player owes for the ticks that it has kept open after they were played.
#pragma once

#include <algorithm>

#include "protocol/terms.h"

namespace tw {

/// Whoever sees a tick and may still send an input for it can undo what it saw. A stall looks just the same,
/// so each player has an allowance, which time alone restores. See journal/fair-window.md.
///
/// A tick that stays open to a player for `n` heads costs `n` units, and at most a window of them.
class Lateness {
 public:
  /// A player whose inputs are this late on average neither gains allowance nor loses any.
  static constexpr std::int64_t kSustainableMs = 4;
  /// The allowance is what is restored in this time.
  static constexpr std::int64_t kAllowanceSeconds = 10;

  /// What the newest `ticks` cost between them, if all are still without an input.
  static constexpr std::int64_t units_of_newest(std::int64_t ticks, std::uint32_t tick_rate) {
    const std::int64_t window = window_ticks(tick_rate);
    const std::int64_t open = std::clamp<std::int64_t>(ticks, 0, window);
    return open * (open + 1) / 2 + std::max<std::int64_t>(0, ticks - window) * window;
  }

  /// For `ticks` ticks, of which the first is `from`.
  void charge(Tick from, std::int64_t ticks, std::int64_t units, std::uint32_t tick_rate) {
    if (units == 0) return;
    const Tick end = from + ticks;
    const auto counted = static_cast<std::uint32_t>(std::min<std::int64_t>(ticks, window_ticks(tick_rate)));
    overdrawn_ticks_ = is_overdrawn(from, tick_rate) ? overdrawn_ticks_ + counted : 0;
    // A debt of twice the allowance outlasts any pause between two bouts, and is still soon repaid.
    repaid_at_ = from + std::min(owed(from, units, tick_rate), end - from + 2 * allowance(tick_rate));
  }

  [[nodiscard]] bool is_overdrawn(Tick now, std::uint32_t tick_rate) const {
    return repaid_at_ - now > allowance(tick_rate);
  }
  /// The same, if the ticks from `from` up to `now` were charged as they stand.
  [[nodiscard]] bool would_be_overdrawn(Tick from, Tick now, std::uint32_t tick_rate) const {
    const std::int64_t units = units_of_newest(now + 1 - from, tick_rate);
    return owed(from, units, tick_rate) - (now - from) > allowance(tick_rate);
  }
  /// It has gone on for a second's worth of ticks past its allowance. One stall, however long, is far less.
  [[nodiscard]] bool is_habitual(Tick now, std::uint32_t tick_rate) const {
    return is_overdrawn(now, tick_rate) && overdrawn_ticks_ >= tick_rate;
  }

  bool operator==(const Lateness&) const = default;
  void fields(auto& io) { io(repaid_at_, overdrawn_ticks_); }

 private:
  static constexpr std::int64_t allowance(std::uint32_t tick_rate) { return kAllowanceSeconds * tick_rate; }
  /// In ticks from `from`, with so many units more.
  [[nodiscard]] std::int64_t owed(Tick from, std::int64_t units, std::uint32_t tick_rate) const {
    const std::int64_t sustainable = kSustainableMs * tick_rate;
    const std::int64_t ticks_per_unit = (1000 + sustainable - 1) / sustainable;
    return std::max<std::int64_t>(0, repaid_at_ - from) + units * ticks_per_unit;
  }

  Tick repaid_at_;
  std::uint32_t overdrawn_ticks_ = 0;  ///< That it has kept open since it was last within its allowance.
};

static_assert(Lateness::kSustainableMs * TW_TICK_RATE_MAX < 1000,
              "or one tick's lateness could go on for ever");

}  // namespace tw
