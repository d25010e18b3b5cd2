// Opens players' links, and closes those that have fallen silent.
#pragma once

#include "base/fair_share.h"
#include "shard/match_table.h"

namespace tw {

class Handshakes {
 public:
  Handshakes(ShardContext& context, MatchTable& matches, const Moment& moment, std::uint64_t salt);

  void receive_hello(ByteView datagram, const Address& from, Instant arrival);
  /// Looks at a few more links.
  void sweep(Instant heard_until);

 private:
  struct Proof {
    Secret key{};
    TicketNumber ticket = 0;
  };

  [[nodiscard]] std::optional<Proof> prove(const Hello& hello, ByteView datagram, const Address& from,
                                           bool is_doubted, Instant now);
  [[nodiscard]] bool may_search(const Address& from, Instant now);

  ShardContext& context_;
  MatchTable& matches_;
  const Moment& moment_;
  FairLimit handshakes_;
  FairLimit searches_;
};

}  // namespace tw
