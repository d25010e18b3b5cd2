// What a simulated shard pays for its traffic, where a run is about load. Elsewhere that takes no time.
#pragma once

#include "base/bytes.h"
#include "base/time.h"
#include "protocol/link.h"

namespace tw::sim {

struct Prices {
  Duration up{};          ///< A datagram from a player, with all that follows from it but the game's steps.
  Duration down{};        ///< One to a player.
  Duration trunk{};       ///< One between relays, at each end,
  Duration trunk_byte{};  ///< and each of its bytes.

  [[nodiscard]] Duration of_trunks(std::size_t bytes) const {
    return trunk + trunk_byte * static_cast<std::int64_t>(bytes);
  }
  [[nodiscard]] Duration of_reading(ByteView datagram) const {
    const bool is_trunks = !datagram.empty() && DatagramType{datagram[0]} == DatagramType::kTrunk;
    return is_trunks ? of_trunks(datagram.size()) : up;
  }
};

}  // namespace tw::sim
