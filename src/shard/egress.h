// Everything that a shard sends, to players and to other shards.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "exchange/exchange.h"
#include "protocol/down.h"
#include "session/links.h"
#include "session/path.h"
#include "shard/peers/couriers.h"
#include "shard/peers/messages.h"
#include "trunk/budgets.h"
#include "trunk/trunks.h"

namespace tw {

inline bool is_route(ByteView message) {
  return holds<down::Route, down::Message>(message);
}

class Egress final : public Downlink {
 public:
  Egress(const MeshView& view, PortIndex port, const Secret& seed, ShardHost& host);

  void use(const MeshView& view);

  [[nodiscard]] Peer self() const { return self_; }
  /// The shard that serves the match at a relay.
  [[nodiscard]] Peer peer_for(RelayId relay, const MatchId& match) const;
  [[nodiscard]] bool is_self(RelayId relay, const MatchId& match) const {
    return relay == self_.relay && peer_for(relay, match) == self_;
  }

  /// Whether the trunk and the relay's link have room for so many bytes of this class now. Liveness and the
  /// log always have. A sender of any other class asks first, and skips or postpones what is refused.
  [[nodiscard]] bool admits(Peer to, Traffic traffic, std::size_t bytes);
  [[nodiscard]] bool admits(RelayId to, const MatchId& match, Traffic traffic, std::size_t bytes) {
    return admits(peer_for(to, match), traffic, bytes);
  }

  [[nodiscard]] bool admits_window(Peer to);

  /// Whether a match's frames may go, which have been due for so long.
  [[nodiscard]] bool admits_frames(Duration waited) const {
    return budgets.admits_frames(bytes_sent(), waited);
  }
  /// To players and on trunks, with IP and UDP headers.
  [[nodiscard]] std::uint64_t bytes_sent() const {
    return links.bytes_sent() + trunks.bytes_sent() +
           kPacketHeaderBytes * (links.datagrams_sent() + trunks.datagrams_sent());
  }

  /// These leave with the next flush, admitted or not, and are charged to their class.
  void send(Peer to, Traffic traffic, const between::Message& message);
  void send(RelayId to, const MatchId& match, Traffic traffic, const between::Message& message) {
    send(peer_for(to, match), traffic, message);
  }
  void send(Peer to, Traffic traffic, const between::Message& message, const Postage& postage);
  void send(Peer to, SeatToken seat, Traffic traffic, const seat::Message& message,
            Postage postage = Postage::pressing());
  void send(SeatId to, const MatchId& match, Traffic traffic, const seat::Message& message) {
    send(peer_for(to.relay, match), to.token, traffic, message);
  }

  /// The same by way of `hop`, which may be `to` itself, whatever courier that has.
  void send_by(Peer hop, Peer to, Traffic traffic, const between::Message& message);

  /// A message from one of our links, to a seat of its match.
  void send_up(RelayId to, Link& link, Traffic traffic, ByteView message, RelayId go_between = kNoRelay,
               Duration waited = {});
  void send(const Path& path, ByteView shared, ByteView own, Instant not_after) override;
  void finish(const MatchId& match) override;
  [[nodiscard]] bool is_open(const Path& path, const MatchId& match) const override {
    if (path.direct()) return true;
    // Inputs that come by such a trunk are stale, and so is their choice of it.
    const TrunkFigures trunk = trunks.figures(first_hop(path, match));
    return !trunk.stalled && trunk.queueing < kRewindWindow;
  }
  [[nodiscard]] Duration trunk_round_trip(const Path& path, const MatchId& match) const override {
    return path.direct() ? Duration{} : trunks.figures(first_hop(path, match)).round_trip;
  }
  /// What `source` has for the players behind `target`, to the shard that is next on the way. Frames go only
  /// if the trunk has room, and before their lease ends.
  void send_down(Peer next, RelayId source, Peer target, between::Down down, Instant not_after);

  Links links;
  Trunks trunks;
  Couriers couriers;
  Budgets budgets;
  /// The relay's link has a queue or loses datagrams, or was full a moment ago.
  bool congested = false;
  /// And it has not got over that yet, so no match should move here.
  bool short_of_link = false;
  /// It has had a long queue lately, and cannot carry even the thinnest frames.
  bool flooded = false;
  /// Each of those then goes to one in so many of its players, since a whole match's at once would overflow
  /// the queue.
  std::uint8_t frame_turns = 1;
  /// Probes have lately met the relay's allowance of datagrams, so a loss is no sign of a bad line.
  bool padded_to_allowance = false;
  /// By the matches' own account, which leaves IP and UDP headers out.
  std::uint64_t frame_bytes = 0;

 private:
  /// What is going to the players behind one shard.
  struct Bundle {
    Path way;  ///< That of any of them.
    std::vector<ByteView> shared;
    Bytes recipients;
    Bytes items;
    std::size_t admitted_bytes = 0;  ///< In the first of its way: what may yet go without asking the trunk.

    [[nodiscard]] std::size_t size() const { return recipients.size() + items.size(); }
  };

  /// A courier gets a Down as a go-between does, and so minds its lease.
  [[nodiscard]] Peer first_hop(const Path& path, const MatchId& match) const {
    return path.go_between != kNoRelay ? peer_for(path.go_between, match)
                                       : couriers.next_hop({path.via, path.port});
  }
  [[nodiscard]] bool trunk_has_room(const Path& path, const MatchId& match, Duration waited) override {
    return trunks.admits_frames(first_hop(path, match), waited);
  }
  void add_to_bundle(const Path& path, ByteView shared, ByteView own, Instant not_after);
  void send_admitted(Peer next, RelayId source, Peer target, between::Down down, Instant not_after);
  void send_encoded(Peer hop, Peer to, Traffic traffic, ByteView message, Postage postage = {});

  std::shared_ptr<const Mesh> mesh_;
  absl::flat_hash_map<RelayId, const Relay*> relays_;  ///< Its own search misses the cache at every step.
  Peer self_;
  ShardHost& host_;
  std::vector<Bundle> bundles_;  ///< Those past bundle_count_ are spare.
  std::size_t bundle_count_ = 0;
  Instant bundles_not_after_ = kNever;
  Encoder encoder_;
  Encoder wrapper_;
};

}  // namespace tw
