// How much of a relay's memory its seats may book.
#pragma once

#include <algorithm>
#include <cstdint>

namespace tw {

/// In bytes, for the relay and its child processes together.
struct Memory {
  std::uint64_t limit = 0;  ///< What they use, and what they could still get.
  std::uint64_t used = 0;
  std::uint64_t set_aside = 0;  ///< The most that allocators keep ready beyond what is asked of them.

  /// For all threads together, whose seats are `booked` at so much now. Seats use less than their books, so
  /// `used` decides only when something else has grown, such as a game's leak.
  [[nodiscard]] std::uint64_t for_seats(std::size_t threads, std::uint64_t booked) const {
    // The rest is for spectators, recordings, requests, the kernel's buffers and the allocator's waste.
    constexpr double kBookedMax = 0.8;
    constexpr double kUsedMax = 0.9;
    constexpr double kIdleProcess = 32 << 20;
    constexpr double kIdleThread = 12 << 20;

    const auto all = static_cast<double>(limit);
    const double by_books = kBookedMax * (all - static_cast<double>(set_aside)) - kIdleProcess -
                            kIdleThread * static_cast<double>(threads);
    const double by_use = static_cast<double>(booked) + kUsedMax * all - static_cast<double>(used);
    return static_cast<std::uint64_t>(std::max(0.0, std::min(by_books, by_use)));
  }
};

}  // namespace tw
