// How long other relays' frames have waited on their way here.
#pragma once

#include <unordered_map>

#include "shard/peers/messages.h"

namespace tw {

/// A lease is shorter than many a trunk, so a trunk's usual delay counts as part of the player's line. What a
/// frame takes beyond that comes off its lease. The clocks differ, so only the excess can be known.
class TrunkDelays {
 public:
  /// Until when a Down from that relay may be passed on to players.
  [[nodiscard]] Instant not_after(const MeshView& view, RelayId from, const between::Down& down,
                                  Instant arrival);

 private:
  struct Usual {
    Life life{};
    std::uint32_t offset_ms = 0;  ///< Our clock at a prompt frame's arrival, less the sender's as it left.
    Instant seen;
    Instant late_since = kNever;
    Instant last_arrival = kLongAgo;
  };

  std::unordered_map<RelayId, Usual> usual_;
};

}  // namespace tw
