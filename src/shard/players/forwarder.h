// Carries messages between this shard's links and an authority that is elsewhere.
#pragma once

#include "shard/peers/trunk_delays.h"
#include "shard/players/directions.h"

namespace tw {

class Forwarder {
 public:
  Forwarder(ShardContext& context, MatchTable& matches, Directions& directions, const Moment& moment)
      : context_(context), matches_(matches), directions_(directions), moment_(moment) {}

  /// `bytes` are the message as it came.
  void pass_on(Link& link, const up::Message& message, ByteView bytes, Instant now);
  void receive_down(RelayId from, RelayId go_between, const between::Down& down, Instant arrival);

 private:
  [[nodiscard]] bool may_pass_on(Link& link, RelayId authority, const up::Message& message, std::size_t bytes,
                                 Instant arrival);
  void copy_to_standbys(Link& link, ByteView inputs, Instant now);

  ShardContext& context_;
  MatchTable& matches_;
  Directions& directions_;
  const Moment& moment_;
  TrunkDelays trunk_delays_;
  std::vector<ByteView> shared_parts_;
};

}  // namespace tw
