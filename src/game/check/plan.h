// How many matches of a game a mesh would admit. docs/sizing.md gives the same sums in words.
#pragma once

#include <cstddef>
#include <cstdint>

namespace tw::rehearsal {

/// What `game check` finds out about one match.
struct TickCost {
  double tick_rate = 0;
  std::size_t players = 0;
  std::size_t views = 1;  ///< That differ, in one tick.
  std::size_t state_bytes = 0;
  double step_us = 0;  ///< One step alone, with its state in the caches.
  double tick_us = 0;  ///< One step among other matches, with its hand-over, hash and views.
};

enum class PacketIo : std::uint8_t { kSockets, kXdp };

/// What admission would book for one tick, over the match's three seats.
[[nodiscard]] double booked_us(const TickCost& cost, PacketIo io);

/// On each thread of four equal sites, which run in real time and are filled at once.
[[nodiscard]] double matches_per_core(const TickCost& cost, PacketIo io);

}  // namespace tw::rehearsal
