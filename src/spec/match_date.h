// When something happened in a match. Its log fixes the date, so every copy of its result has the same one.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <type_traits>

#include "base/time.h"

namespace tw {

struct MatchDate {
  std::int64_t date_s = 0;  ///< Since 1970. 0 if there is none, as in results of 0.5 and earlier.
  bool agreed = false;      ///< Most sites stood behind it. If not, it is one relay's and may be far out.
  /// If it is not agreed: a date, no later, that had passed by most sites' word. 0 if the relay knew of none.
  std::int64_t passed_s = 0;
  /// Another calendar, as likely to be right, was far from it. It is safe for expiry, but is shown to nobody.
  bool disputed = false;

  bool operator==(const MatchDate&) const = default;
  /// Stored results fix these bytes.
  void fields(auto& io) {
    constexpr unsigned kAgreed = 1;
    constexpr unsigned kPassed = 2;
    constexpr unsigned kDisputed = 4;
    unsigned kind = agreed ? kAgreed : passed_s != 0 ? kPassed : 0;
    auto flags = static_cast<std::uint8_t>(kind | (disputed ? kDisputed : 0));
    io(date_s, flags);
    kind = flags & ~kDisputed;
    if constexpr (std::remove_reference_t<decltype(io)>::kReading)
      *this = {date_s, kind == kAgreed, 0, kind != flags};
    if (kind == kPassed) io(passed_s);
    io.require(kind <= kAgreed || (kind == kPassed && passed_s != 0));
  }
};

/// The best calendar that a relay has.
struct WallClock {
  std::optional<std::int64_t> offset_ms;  ///< From its monotonic clock.
  bool agreed = false;
  std::int64_t passed_s = 0;  ///< As in MatchDate.
  bool disputed = false;      ///< Likewise.

  [[nodiscard]] MatchDate date_at(Instant when) const {
    if (!offset_ms) return {};
    const std::int64_t date_s = (*offset_ms + to_ms(when.time_since_epoch())) / 1000;
    return {date_s, agreed, agreed ? 0 : std::min(passed_s, date_s), disputed};
  }
};

}  // namespace tw
