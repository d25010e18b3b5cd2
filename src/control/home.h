// This relay as a home: it remembers where matches are, keeps their results, and tells those who ask.
#pragma once

#include <map>
#include <set>

#include "control/repair.h"

namespace tw::control {

/// A match whose homes have heard nothing for this long is presumed lost.
inline constexpr Duration kLostAfter = 3 * report::kRefreshPeriod;

class Home {
 public:
  /// Near this many, the matches that are presumed lost are forgotten early.
  static constexpr std::size_t kEntriesMax = 500'000;

  Home(Context& context, const Repair& repair) : context_(context), repair_(repair) {}

  void on(RelayId from, const Announce& announce);
  void on(RelayId from, Keep keep);
  void on(RelayId from, const Settled& settled);
  void on(RelayId from, const Ask& ask);
  void beat();

 private:
  struct Entry {
    Whereabouts whereabouts;
    Instant refreshed_at;
  };

  /// That a result which is not on our disk was never meant to be. In rising order.
  enum class Certainty : std::uint8_t { kNone, kButForHomes, kFull };

  [[nodiscard]] Certainty certainty(const Ask& ask) const;
  [[nodiscard]] bool is_home_of(const MatchId& match) const;
  [[nodiscard]] Tell recall(const Ask& ask) const;

  Context& context_;
  const Repair& repair_;
  std::map<MatchId, Entry>
      entries_;  ///< One leaves only when its result is on the disk, or long after it was lost.
  std::set<std::pair<MatchId, RelayId>> writing_;  ///< So that repeats do not bury a slow disk.
  Instant swept_at_ = kLongAgo;
};

}  // namespace tw::control
