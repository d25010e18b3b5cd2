#pragma once

#include <algorithm>
#include <optional>

#include "match/entries.h"

namespace tw {

/// What the authority measures of one player's network.
class ConnectionMeter {
 public:
  void count_datagram(std::int32_t lost) {
    ++received_;
    lost_ += lost;
  }

  /// Nothing until a round trip has been timed.
  [[nodiscard]] std::optional<entry::Measured> reading(Duration round_trip) const {
    if (round_trip == Duration{}) return std::nullopt;
    const std::int64_t lost = std::max<std::int64_t>(lost_, 0);
    return entry::Measured{
        static_cast<std::uint32_t>(to_ms(round_trip)),
        static_cast<std::uint32_t>(1000 * lost / std::max<std::int64_t>(1, received_ + lost))};
  }

 private:
  std::int64_t received_ = 0;
  std::int64_t lost_ = 0;
};

}  // namespace tw
