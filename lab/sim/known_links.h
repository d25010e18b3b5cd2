// Which of a player's links a relay must still hold. It may close one that is idle, or one too many, and
// what comes up a closed link cannot be read, and so has not arrived.
#pragma once

#include <map>
#include <vector>

#include "lab/sim/network.h"
#include "protocol/link.h"

namespace tw::sim {

/// Every time is by the clock of the link's own relay.
class KnownLinks {
 public:
  void welcomed(Node relay, const Hello& link, Instant clock);
  void came_up(const Hello& link, Instant clock);
  void sent_down(Node relay, const Hello& link, Instant clock);

  /// Whether the relay held the link when a datagram came up it then. Ask once the relay has read that.
  /// The sender of unlinked inputs was never welcomed, and needs no holding.
  [[nodiscard]] bool was_held(const Hello& link, Instant arrival) const;

 private:
  struct State {
    Node relay = 0;
    Instant heard;
    Instant used = kLongAgo;
    bool proven = false;
    bool may_be_closed = false;  ///< Since it was last used.
  };

  std::map<const Hello*, State> links_;
  std::map<std::tuple<Node, MatchId, PlayerIndex>, std::vector<State*>> siblings_;
};

}  // namespace tw::sim
