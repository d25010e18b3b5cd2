// Everything that a shard sends, to players and to other shards.
#pragma once

#include <vector>

#include "session/links.h"
#include "session/path.h"
#include "shard/messages.h"
#include "trunk/trunks.h"

namespace tw {

class Post final : public Downlink {
 public:
  Post(std::shared_ptr<const Mesh> mesh, Peer self, const Secret& seed, Outlet& outlet);

  void set_mesh(std::shared_ptr<const Mesh> mesh);

  /// To the shard that serves the match at another relay.
  void send(RelayId to, const MatchId& match, const between::Message& message);

  void send(SeatId to, const MatchId& match, const seat::Message& message);

  void send(const Path& path, ByteView shared, ByteView own, Instant not_after) override;
  void finish(const MatchId& match) override;

  /// The other end of finish(). False if it is malformed.
  [[nodiscard]] bool deliver(const between::Down& down);

  Links links;
  Trunks trunks;
  /// Each datagram to or from a player is an occasion to fetch a little of the next match.
  Lookahead lookahead;

 private:
  /// What is going to the players behind one relay.
  struct Bundle {
    RelayId via{};
    std::vector<ByteView> shared;
    Bytes items;
  };

  void send_encoded(RelayId to, const MatchId& match, ByteView message);

  std::shared_ptr<const Mesh> mesh_;
  std::vector<Bundle> bundles_;  ///< Those past bundle_count_ are spare.
  std::size_t bundle_count_ = 0;
  std::vector<ByteView> delivered_shared_;
  Encoder encoder_;
};

}  // namespace tw
