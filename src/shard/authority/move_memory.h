// Keeps a match from being passed around: trouble that has come along with it was not its relay's.
#pragma once

#include "group/moves.h"
#include "group/timing.h"
#include "shard/spell.h"

namespace tw {

class MoveMemory {
 public:
  explicit MoveMemory(const Moves& inherited) : moves_(inherited) {}

  /// Notes whether there is any sign of this trouble, and says whether the match may move for it. After one
  /// such move it must first go away, for twice as long each time.
  [[nodiscard]] bool allows(Trouble trouble, bool shows, Instant now) {
    Moves::Record& record = moves_.of(trouble);
    const Duration calm = calm_[static_cast<std::size_t>(trouble)].note(!shows, now);
    if (calm >= doubled(timing::kSeatWaitMax, record.count)) record.in_vain = false;
    if (calm >= timing::kMovesRemembered) record = {};
    return !record.in_vain;
  }
  void note_move(Trouble trouble) {
    Moves::Record& record = moves_.of(trouble);
    record = {static_cast<std::uint8_t>(std::min(record.count + 1, kCountMax)), true};
  }

  /// How long the match keeps away from the relay that it has just fled.
  [[nodiscard]] static Duration avoidance(const Moves& moves) {
    return doubled(timing::kAvoidTroubled,
                   std::ranges::max(moves.by_trouble, {}, &Moves::Record::count).count);
  }
  [[nodiscard]] const Moves& moves() const { return moves_; }

 private:
  static constexpr int kCountMax = 6;

  static Duration doubled(Duration first, int count) {
    return first * (1 << (std::clamp(count, 1, kCountMax) - 1));
  }

  Moves moves_;
  std::array<Spell, kTroubles> calm_;
};

}  // namespace tw
