#pragma once

#include <deque>

#include "lab/fleet/fleet.h"
#include "lab/mesh/stall_meter.h"
#include "lab/mesh/watcher.h"

namespace tw::lab::fleet {

/// Reads the activity feeds of the relays that a part meters.
class Feeds {
 public:
  Feeds(const Scenario& scenario, const MeshFile& mesh, const PartShare& share);

  /// Adds what happened within `timed` to the tally.
  /// `created` are the part's own matches so far.
  void poll(const Interval& timed, std::span<const MatchId> created, Tally& tally);
  /// When some core of this machine stood still for long enough to matter to a player, in Unix time.
  [[nodiscard]] Intervals long_host_stalls() const;

 private:
  void follow(const Activity& event, Instant now);
  void count_own(Instant now, std::span<const MatchId> created, Course& course);

  const MeshFile& mesh_;
  Duration unix_offset_ = unix_offset();
  std::set<RelayNumber> local_;
  /// By relay on another machine: how far our clock is ahead of its, at the most.
  std::map<RelayNumber, Duration> lags_;
  std::optional<StallMeter> stall_meter_;
  std::unordered_map<MatchId, Instant> led_;  ///< When each was last heard to be led here.
  Watcher::Mail mail_;
  std::deque<Watcher> watchers_;
};

/// Whether the address is one of this machine's.
bool is_local(const Address& address);

}  // namespace tw::lab::fleet
