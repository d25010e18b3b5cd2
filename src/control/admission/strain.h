// Whether a relay is past its limits, so that it should hand matches off, and for how long it takes none
// back.
#pragma once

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
  /// The share of its worst thread's recent periods in which the machine stopped that thread.
  [[nodiscard]] double stalls() const;

 private:
  struct Lane {
    double room = 1;  ///< Until it is pressed.
    double stalls = 0;
    Instant link_short_since = kLongAgo;
    Instant link_short_at = kLongAgo;
    Instant slowed_at = kLongAgo;
    Instant overloaded_since = kNever;
  };

  void note_shedding(Instant now);

  std::vector<Lane> lanes_;
  Instant shed_at_ = kLongAgo;
  Duration wait_{};  ///< After that, before it takes running matches again.
};

}  // namespace tw::control
