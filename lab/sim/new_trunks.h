// Which trunks are so new that their receiver may yet have to greet their sender. Until that has taken a
// round trip it cannot tell their datagrams from recordings, so it may refuse them, and they have not
// arrived.
#pragma once

#include <map>

#include "lab/sim/network.h"

namespace tw::sim {

/// A trunk is new again whenever either end restarts, or its mesh file has lacked the other.
class NewTrunks {
 public:
  struct Crossing {
    Instant sender_started;
    Instant receiver_started;
    /// Nothing while a fault may keep a greeting from coming back.
    std::optional<Duration> round_trip;
  };

  /// To be told of every datagram that comes off a trunk. Returns whether that is still new.
  bool use(const Datagram& datagram, const Crossing& crossing, Instant now);
  /// Those to it and from it.
  void renew(Node relay);

 private:
  struct Age {
    Instant sender_started = kLongAgo;
    Instant receiver_started = kLongAgo;
    Instant used_at = kLongAgo;
    Duration in_use{};  ///< Without a fault.
    bool is_new = true;
  };

  /// By sender, receiver and their ports.
  std::map<std::tuple<Node, Node, std::uint16_t, std::uint16_t>, Age> ages_;
};

}  // namespace tw::sim
