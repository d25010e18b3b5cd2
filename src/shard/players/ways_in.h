// Keeps an entry relay's drain from cutting off a player who has no other way in.
//
// Each entry relay tells the authority which clients keep a link to it. One that drains asks, for each of its
// links, whether the client has another, and stays until all have, or have gone. The authority forgets a way
// as it is asked about it, so of two relays that drain together, one stays.
//
// The authority in turn says which way each player uses, so an entry relay knows whose players it would
// inherit.
#pragma once

#include "shard/match_table.h"

namespace tw {

/// A little over the period of a client's keepalives.
inline constexpr Duration kLinkFresh = 6500ms;

class WaysIn {
 public:
  WaysIn(ShardContext& context, MatchTable& matches) : context_(context), matches_(matches) {}

  /// At an entry relay: a client has shown that it keeps this link.
  void report(const Link& link);
  /// The ways in that an entry relay tells its clients of: its own present address unless it drains, and
  /// those of relays that could take its place or another's.
  [[nodiscard]] std::vector<down::SeatAddress> to_offer(const MatchId& match, RelayId authority) const;
  /// Each turn of a drain. Sets ShardContext::last_ways_in.
  void review_drain(const Moment& moment);
  /// Each other turn. Sets ShardContext::linked.
  void count_links(const Moment& moment);
  void hear(const between::InUse& in_use);
  void hear(const between::Spared& spared, Instant arrival);
  /// The link's match is over, or its ticket revoked.
  static void spare(Link& link, Instant now) { link.spared_at = now; }

  /// At the authority.
  void hear(Peer from, const between::Way& way, Instant arrival);

 private:
  [[nodiscard]] Link* link_of(const between::Way& way) const;

  ShardContext& context_;
  MatchTable& matches_;
  Instant reviewed_at_ = kLongAgo;
  Instant counted_at_ = kLongAgo;
};

}  // namespace tw
