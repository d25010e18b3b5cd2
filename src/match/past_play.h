// The ticks before a match's checkpoint, for a game that keeps more outside its state than a Primer restores.
#pragma once

#include <memory>

#include "game/calls.h"
#include "game/game_host.h"

namespace tw {

/// Nobody can tell what such a game has put in its process, but stepping the same ticks puts it there again.
/// It is empty for a game that keeps the rules, and never leaves its relay. Copies share most of their bytes.
class PastPlay {
 public:
  /// From the next add() on.
  void keep() { is_kept_ = true; }
  [[nodiscard]] bool is_kept() const { return is_kept_; }
  /// Those ticks lead from state `from` to state `to`, where the next add() begins. Beyond kPastBytesMax it
  /// starts afresh, as if the state had just come from another relay.
  void add(StateNumber from, const std::shared_ptr<const Bytes>& state, ByteView ticks, StateNumber to);

  /// Neighbours should not wait while it is stepped again.
  [[nodiscard]] bool is_long() const { return last_ - first_ > kShortTicksMax; }
  /// A rehearsal may be cut short, or lack the beginning. One that has only just become long is not.
  [[nodiscard]] bool may_be_rehearsed_in_part() const {
    return has_restarted_ || last_ - first_ > 2 * kShortTicksMax;
  }

  [[nodiscard]] bool is_empty() const { return !first_state_; }
  [[nodiscard]] bool has_restarted() const { return has_restarted_; }

  /// Leaves the slot with no states.
  void rehearse_in(GameHost::Slot& slot, const call::Prime& first) const;

 private:
  static constexpr StateNumber kShortTicksMax = 256;

  struct Stretch {
    StateNumber last = 0;
    Bytes packed_ticks;
  };

  bool is_kept_ = false;
  bool has_restarted_ = false;
  StateNumber first_ = 0;
  StateNumber last_ = 0;
  std::size_t bytes_ = 0;
  std::shared_ptr<const Bytes> first_state_;
  std::vector<std::shared_ptr<const Stretch>> stretches_;
  std::shared_ptr<const Bytes> ticks_;  ///< After the last stretch.
};

}  // namespace tw
