// Finds matches for players whose own seats do not answer, and tells the shards that asked.
#pragma once

#include <map>
#include <set>

#include "control/results/inquiries.h"

namespace tw::control {

class PlayerSearches {
 public:
  /// A share of the inquiries, so that a crowd of players cannot lock the backend out.
  static constexpr std::size_t kOpenMax = Inquiries::kOpenMax / 2;

  PlayerSearches(Context& context, Inquiries& inquiries) : context_(context), inquiries_(inquiries) {}

  /// Answered by order::Sighting.
  void start(const MatchId& match, PortIndex shard);
  void beat();

 private:
  void conclude(const MatchId& match, const Inquiries::Finding& found);

  Context& context_;
  Inquiries& inquiries_;
  std::map<MatchId, std::set<PortIndex>> open_;  ///< The shards that asked.
  std::map<MatchId, Instant> sought_at_;  ///< When a shard last asked for each match, if that was lately.
  Instant swept_at_ = kLongAgo;
};

}  // namespace tw::control
