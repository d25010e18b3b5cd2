#pragma once

#include <chrono>
#include <cstdint>

namespace tw {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;

/// One machine's boot-time clock, which keeps counting through a pause or a suspend. It has no now():
/// logic is told the time. Instants of different machines are never compared.
struct BootClock {
  using duration = Duration;
};
using Instant = std::chrono::time_point<BootClock>;

/// Both leave room to add or subtract any duration that we use.
inline constexpr Instant kNever{Duration::max() / 4};
inline constexpr Instant kLongAgo{Duration::min() / 4};

constexpr double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

constexpr std::int64_t to_ms(Duration duration) {
  return std::chrono::duration_cast<std::chrono::milliseconds>(duration).count();
}

constexpr std::int64_t to_us(Duration duration) {
  return std::chrono::duration_cast<std::chrono::microseconds>(duration).count();
}

}  // namespace tw
