// Finds out where a match is, or how it ended, and tells the players who ask.
#pragma once

#include "shard/players/ways_in.h"

namespace tw {

class Directions {
 public:
  Directions(ShardContext& context, MatchTable& matches, WaysIn& ways_in, const Moment& moment)
      : context_(context), matches_(matches), ways_in_(ways_in), moment_(moment) {}

  void answer_where(Link& link, const up::Where& where, Instant now);
  /// As a seat, for a link that ends at another shard.
  void answer_where(LocalMatch& local, const Origin& origin, const up::Where& where);

  /// Asks the seats and the homes, as far as what they said has gone stale.
  void keep_track(Link& link, bool urgently, Instant now);
  /// Asks the homes.
  void seek(LocalMatch& local, Instant now);
  /// Passes on what they answered.
  void relay_sighting(const order::Sighting& sighting);

  /// To every link of a match that has a seat here.
  void tell_route(LocalMatch& local);
  void tell(Link& link, const down::Route& route);

 private:
  [[nodiscard]] static down::Route renewed_route(LocalMatch& seated, Instant now);
  [[nodiscard]] down::Route with_stand_ins(const MatchId& match, const down::Route& route) const;
  void renew_stand_ins(Link& link, const down::Route& route);
  void stand_for_seats(LocalMatch& saved);

  ShardContext& context_;
  MatchTable& matches_;
  WaysIn& ways_in_;
  const Moment& moment_;
  Bytes encoded_;
};

}  // namespace tw
