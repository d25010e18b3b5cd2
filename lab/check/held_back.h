// A player who keeps coming late is shown an older head than the others. Its verdicts say how much older, at
// most.
#pragma once

#include "lab/check/facts.h"

namespace tw::check {

/// As docs/fairness.md gives them.
inline constexpr std::int64_t kSustainableMs = 4;
inline constexpr std::int64_t kAllowanceSeconds = 10;

class HeldBack {
 public:
  /// By the player's inputs so far.
  HeldBack(const Facts& facts, PlayerIndex player);

  /// The newest head that the match can have had when it made that player a frame with this one.
  [[nodiscard]] Tick made_by(Epoch epoch, Tick head) const;

 private:
  struct Accepted {
    Tick stamp;
    Tick taken_by;   ///< It and all before it had come before this tick was due.
    Tick repaid_by;  ///< The player's debt, at the most.
    std::optional<Epoch> told_in;
  };

  [[nodiscard]] std::vector<Accepted>::const_iterator first_after(Tick tick) const;
  [[nodiscard]] bool may_be_overdrawn(Tick head) const;

  std::int64_t window_;
  std::int64_t allowance_;
  /// A tick without an input costs nothing until another player has sent a second's worth.
  Tick silence_costs_from_;
  std::vector<Accepted> accepted_;
};

}  // namespace tw::check
