// At an entry relay, keeps each match's inputs in its inbox until its Timetable says that they must go.
#pragma once

#include <queue>

#include "shard/players/ingress.h"

namespace tw {

class Convoys {
 public:
  Convoys(ShardContext& context, MatchTable& matches, Ingress& ingress)
      : context_(context), matches_(matches), ingress_(ingress) {}

  /// At the authority.
  void answer(Peer from, const between::Sounding& sounding, Instant arrival);
  void hear(RelayId from, const between::Tempo& tempo, Instant arrival);
  /// Passes on what is due. The trunks' flush should follow.
  void depart(Instant now);

 private:
  using Departure = std::pair<Instant, MatchId>;

  void plan(LocalMatch& local, Instant now);

  ShardContext& context_;
  MatchTable& matches_;
  Ingress& ingress_;
  std::priority_queue<Departure, std::vector<Departure>, std::greater<>> departures_;
  std::vector<LocalMatch*> due_;
  Footprint footprint_;
};

}  // namespace tw
