// Whether a relay is past its limits, so that it should hand matches off, and for how long it takes none
// back.
#pragma once

#include <bitset>
#include <vector>

#include "exchange/exchange.h"

namespace tw::control {

class Strain {
 public:
  explicit Strain(std::size_t threads) : lanes_(threads) {}

  /// `use` is the thread's smoothed share of its core or of its link, whichever is greater.
  void note(std::size_t lane, double use, const report::Load& load, Instant now);

  [[nodiscard]] Shedding shedding(Instant now) const;
  /// No running match should move here.
  [[nodiscard]] bool is_pressed(Instant now) const;

 private:
  struct Lane {
    double use = 0;
    Instant link_short_since = kLongAgo;
    Instant link_short_at = kLongAgo;
    Instant slowed_at = kLongAgo;
    Instant overloaded_since = kNever;
  };

  [[nodiscard]] bool keeps_stalling() const;
  void note_shedding(Instant now);
  void note_stall(bool stalled, Instant now);

  std::vector<Lane> lanes_;
  std::bitset<20> stalls_;  ///< Which of the last seconds had one, the present second first.
  std::int64_t second_ = 0;
  Instant shed_at_ = kLongAgo;
  Duration wait_{};  ///< After that, before it takes running matches again.
};

}  // namespace tw::control
