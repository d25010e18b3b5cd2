#pragma once

#include <cstdint>

namespace tw::spectate {

/// One shard's work for spectators.
struct Figures {
  std::uint64_t spectators = 0;  ///< These four are as of now, and the rest are totals.
  std::uint64_t showings = 0;
  std::uint64_t spool_bytes = 0;
  std::uint64_t spools_owed = 0;  ///< A delayed show has yet to come from each, so a drain waits.
  std::uint64_t datagrams_out = 0;
  std::uint64_t bytes_out = 0;
  std::uint64_t scenes_encoded = 0;
  std::uint64_t busy_us = 0;
  std::uint64_t shed = 0;
  std::uint64_t dropped =
      0;  ///< Datagrams and letters: forged, malformed, over a rate, or with no room to wait.
};

}  // namespace tw::spectate
