// Joins a shard's groups to its trunks, and to its one judge of other shards' health.
#pragma once

#include "group/group.h"
#include "group/liveness.h"
#include "mesh/placement.h"
#include "shard/egress.h"

namespace tw {

class ShardTransport final : public Transport {
 public:
  ShardTransport(Egress& egress, const std::shared_ptr<const MeshView>& view)
      : liveness(static_cast<std::uint32_t>(view->of(view->me()).life)), egress_(egress), view_(view) {}

  PeerHealth& peer(Peer peer) {
    PeerHealth* const known = liveness.find(peer);
    return known != nullptr ? *known : liveness.add(peer, round_trip_to(*view_, peer.relay));
  }
  PeerHealth& peer(RelayId relay, const MatchId& match) override {
    return peer(egress_.peer_for(relay, match));
  }

  bool admits(Peer to, Traffic traffic, std::size_t bytes) override {
    return egress_.admits(to, traffic, bytes);
  }
  void send(Peer to, SeatToken seat, Traffic traffic, const seat::Message& message,
            const Postage& postage) override {
    egress_.send(to, seat, traffic, message, postage);
  }

  /// Pulses come last, so that they ride on whatever else is going.
  void send_pulses(Instant now) {
    egress_.couriers.expire(now);
    const auto send = [&](Peer to, Pulse pulse) {
      egress_.couriers.review(peer(to), *view_, now, [this, to](Peer hop, between::Knock knock) {
        egress_.send_by(hop, to, Traffic::kLiveness, knock);
      });
      pulse.link_full = egress_.short_of_link;
      peer(to).note_own_link(pulse.link_full);
      egress_.send(to, Traffic::kLiveness, pulse);
    };
    liveness.send_pulses(now, send, [&](Peer to) { return egress_.trunks.outlook(to, now); });
  }

  /// Keeps a flow open in the firewalls between two standbys, which may take no new one when an election
  /// needs it. False if the trunk between them is dead.
  bool keep_in_touch(PeerHealth& fellow, Instant now) {
    if (fellow.take_turn_to_knock(now) && egress_.admits(fellow.peer(), Traffic::kSpare, 0)) {
      fellow.note_knock();
      if (fellow.is_idle()) egress_.send(fellow.peer(), Traffic::kSpare, between::Knock{});
    }
    return !fellow.ignores_knocks() && !egress_.couriers.carries(fellow.peer());
  }

  /// `hop` is the shard that it came from last.
  void hear(Peer from, Peer hop, between::Knock knock, Instant arrival) {
    if (knock.answers) return egress_.couriers.hear_answer(from, hop, knock, arrival);
    egress_.send_by(hop, from, Traffic::kLiveness, between::Knock{knock.number, true});
  }

  Liveness liveness;

 private:
  Egress& egress_;
  const std::shared_ptr<const MeshView>& view_;
};

}  // namespace tw
