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
  double bit_s = 0;        ///< 0 for no limit.
  Duration buffer{};       ///< How long a full queue takes to drain.
  double datagrams_s = 0;  ///< Only for a relay's line: both ways together. 0 for no limit.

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

  /// Likewise for the allowance of datagrams, which has been spent up to `spent_until`. As on clouds, what
  /// has not been used lately may be used at once, so without a buffer it drops and never delays.
  [[nodiscard]] std::optional<Instant> allow(Instant& spent_until, Instant now) const {
    constexpr Duration kSaved = 10ms;
    constexpr int kSavedDatagramsMin = 64;
    if (datagrams_s == 0) return now;
    const Duration each{std::llrint(1e9 / datagrams_s)};
    const Instant turn = std::max(spent_until, now - std::max(kSaved, kSavedDatagramsMin * each)) + each;
    if (turn - now > buffer) return std::nullopt;
    spent_until = turn;
    return std::max(turn, now);
  }
};

}  // namespace tw::lab
