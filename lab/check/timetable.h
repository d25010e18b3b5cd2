// The earliest that each frame can have been published, by cause and effect alone.
//
// A verdict says before which tick's due time its input arrived, and the input was submitted before that. No
// head is published until it is due. So a later head cannot have left sooner than that submission, plus the
// ticks between, however long any datagram took.
#pragma once

#include "lab/check/facts.h"

namespace tw::check {

class Timetable {
 public:
  explicit Timetable(const Facts& facts);

  /// kLongAgo if no verdict of its epoch says.
  [[nodiscard]] Instant earliest(const Sight& frame) const;

 private:
  [[nodiscard]] Duration least_length_of(Tick ticks) const;

  std::uint32_t tick_rate_;
  /// The earliest that the epoch's tick 0 can be reckoned to have been due, by the verdicts up to that tick.
  std::map<Position, Instant> origins_;
};

}  // namespace tw::check
