#pragma once

#include <algorithm>
#include <cmath>
#include <optional>

#include "base/time.h"
#include "base/traffic.h"

namespace tw::lab {

/// A rate, behind a queue that drops at its tail. The queue's whole state is the time at which it will be
/// empty, which the caller keeps.
struct Bottleneck {
  double bit_s = 0;   ///< 0 for no limit.
  Duration buffer{};  ///< How long a full queue takes to drain.

  [[nodiscard]] bool limits() const { return bit_s > 0; }

  [[nodiscard]] Duration time_for(double bytes) const { return Duration{std::llrint(bytes * 8e9 / bit_s)}; }

  /// When the datagram has left, which is the queue's next `empty_at`, or nothing if it is dropped. An empty
  /// queue takes a datagram of any size.
  [[nodiscard]] std::optional<Instant> pass(Instant empty_at, Instant now, std::size_t payload_bytes) const {
    const Instant left =
        std::max(empty_at, now) + time_for(static_cast<double>(payload_bytes + kPacketHeaderBytes));
    if (empty_at > now && left - now > buffer) return std::nullopt;
    return left;
  }
};

}  // namespace tw::lab
