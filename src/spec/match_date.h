// When something happened in a match. Its log fixes the date, so every copy of its result has the same one.
#pragma once

#include <cstdint>
#include <optional>

#include "base/time.h"

namespace tw {

struct MatchDate {
  std::int64_t date_s = 0;  ///< Since 1970. 0 if there is none, as in results of 0.5 and earlier.
  bool agreed = false;      ///< Most sites stood behind it. If not, it is one relay's and may be far out.

  bool operator==(const MatchDate&) const = default;
  void fields(auto& io) { io(date_s, agreed); }
};

/// The best calendar that a relay has.
struct WallClock {
  std::optional<std::int64_t> offset_ms;  ///< From its monotonic clock.
  bool agreed = false;

  [[nodiscard]] MatchDate date_at(Instant when) const {
    return offset_ms ? MatchDate{(*offset_ms + to_ms(when.time_since_epoch())) / 1000, agreed} : MatchDate{};
  }
};

}  // namespace tw
