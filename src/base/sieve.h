// Which datagrams a swamped thread has dropped before it reads them.
#pragma once

#include <algorithm>
#include <cmath>

#include "base/bytes.h"

namespace tw {

/// Drops a share of one kind of datagram, evenly by each sender's own count. If a third or more are kept, no
/// sender loses more than two in a row.
struct Sieve {
  static constexpr std::uint32_t kCounts = 256;

  std::uint8_t kind = 0;         ///< The first byte.
  std::uint32_t count_at = 0;    ///< The offset of the count's lowest byte.
  std::uint32_t kept = kCounts;  ///< Of every kCounts.

  [[nodiscard]] static std::uint32_t kept_after(double dropped_share) {
    return static_cast<std::uint32_t>(std::lround((1 - std::clamp(dropped_share, 0.0, 1.0)) * kCounts));
  }
  [[nodiscard]] bool drops(ByteView datagram) const {
    if (kept == kCounts || datagram.empty() || datagram[0] != kind) return false;
    return datagram.size() <= count_at || datagram[count_at] * kept % kCounts >= kept;
  }
};

}  // namespace tw
