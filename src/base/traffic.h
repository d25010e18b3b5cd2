#pragma once

#include <cstddef>
#include <cstdint>

namespace tw {

/// What IPv4 and UDP add to each datagram. Rates of links and lines count it.
inline constexpr std::size_t kPacketHeaderBytes = 28;

/// What bytes are for. A relay that is short of CPU or of link gives these up from the last to the first.
enum class Traffic : std::uint8_t {
  kLiveness,  ///< Never waits, and is always admitted.
  kLog,       ///< Records and their answers, votes, and a player's inputs and verdicts on its only path.
  kRepair,    ///< Records that a seat lacks, and has been sent before. Only a full link refuses them.
  kFrames,
  kBulk,   ///< Snapshots, checkpoints and spectators: it can wait.
  kSpare,  ///< Repeats, and copies on second paths: the receiver may have it already.
};

}  // namespace tw
