// When the trunk between two shards that share a match is dead, a third relay carries their messages.
#pragma once

#include <functional>
#include <map>

#include "shard/peers/messages.h"

namespace tw {

/// Each end finds its own way, and takes it only once a knock has come back by it and none by the trunk. So a
/// peer that is dead, paused or merely slow gets no courier. Nothing rests on the way that a message took.
class Couriers {
 public:
  explicit Couriers(Peer self) : self_(self) {}

  /// The shard to which a message for `to` is handed: its courier's, or else its own.
  [[nodiscard]] Peer next_hop(Peer to) const;
  [[nodiscard]] bool carries(Peer to) const { return next_hop(to) != to; }

  /// Sends a knock for the peer to this next hop.
  using Send = std::function<void(Peer hop, between::Knock)>;
  /// With each pulse to that peer.
  void review(const PeerHealth& peer, const MeshView& view, Instant now, const Send& send);
  /// A match stands still for want of that peer. So any relay is tried, however many peers that gives us.
  void widen_search_for(Peer to);
  /// `hop` is where it came from last.
  void hear_answer(Peer from, Peer hop, between::Knock answer, Instant arrival);
  /// Forgets the peers that no pulses go to any more.
  void expire(Instant now);

 private:
  struct Search {
    Instant since;  ///< When it began, or last lost a courier.
    Instant knocked_at = kLongAgo;
    std::uint8_t next_number = 0;
    std::uint8_t last_answer = 0;  ///< By the trunk, like the next two.
    int answers_in_a_row = 0;
    int unanswered = 0;
    std::size_t tried = 0;
    bool is_wide = false;
    std::size_t tried_afar = 0;
    std::optional<Peer> courier{};
    Instant courier_heard_at = kLongAgo;
  };

  Peer self_;
  std::map<Peer, Search> searches_;
};

}  // namespace tw
