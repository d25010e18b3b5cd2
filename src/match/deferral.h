// Which late inputs are logged but not yet simulated, and when they must be.
#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "protocol/terms.h"

namespace tw {

/// A player who is always late would cost a long replay in every tick. So one such replay follows another
/// only after kPeriod, unless promise 4 cannot wait, and the head is stepped without those inputs in between.
///
/// A state always holds a prefix of each player's inputs, and no verdict is told ahead of it.
class Deferral {
 public:
  static constexpr Duration kPeriod = 50ms;
  /// An input that costs no more steps than this is never deferred.
  static constexpr std::int64_t kCheapSteps = 2;

  explicit Deferral(std::uint32_t tick_rate)
      : window_ticks_(window_ticks(tick_rate)), period_ticks_(period_ticks(tick_rate)) {}

  static constexpr std::int64_t period_ticks(std::uint32_t tick_rate) {
    return to_ms(kPeriod) * tick_rate / 1000;
  }

  /// Whether an input that has been accepted for `tick` is left to release(). One for a tick past `planned`
  /// never is, since the replay that is due will step it.
  bool holds(PlayerIndex player, InputSeq seq, Tick tick, Tick head, Tick planned) {
    const std::uint32_t bit = 1U << player;
    if (head + 1 - tick <= kCheapSteps || tick > planned) {
      overtaken_ = overtaken_ || (players_ & bit) != 0;
      return false;
    }
    if ((players_ & bit) == 0) first_seq_[player] = seq;
    first_tick_ = players_ == 0 ? tick : std::min(first_tick_, tick);
    players_ |= bit;
    return true;
  }

  /// The earliest tick of the inputs held, if they are to be simulated on the way to `head`.
  std::optional<Tick> release(Tick head, bool at_once) {
    if (players_ == 0) return std::nullopt;
    const bool leaves_window = first_tick_ + window_ticks_ < head;
    if (!at_once && !overtaken_ && !leaves_window && head < next_replay_) return std::nullopt;
    players_ = 0;
    overtaken_ = false;
    next_replay_ = head + period_ticks_;
    return first_tick_;
  }

  /// The newest tick up to `tick` whose state lacks no input.
  [[nodiscard]] Tick complete_through(Tick tick) const {
    return players_ == 0 ? tick : std::min(tick, first_tick_ - 1);
  }

  [[nodiscard]] bool empty() const { return players_ == 0; }
  [[nodiscard]] std::optional<InputSeq> first_held(PlayerIndex player) const {
    return (players_ >> player & 1) != 0 ? std::optional(first_seq_[player]) : std::nullopt;
  }

 private:
  std::uint32_t window_ticks_;
  std::int64_t period_ticks_;
  std::uint32_t players_ = 0;  ///< One bit for each with an input held. The `first_` fields are about those.
  bool overtaken_ = false;     ///< One of them has a later input that is not held.
  Tick next_replay_;
  Tick first_tick_;
  std::array<InputSeq, TW_PLAYERS_MAX> first_seq_{};
};

}  // namespace tw
