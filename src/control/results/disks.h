// What each relay last said of its disk, and so whether the mesh could save the result of one more match.
#pragma once

#include <map>

#include "control/results/homes.h"

namespace tw::control {

class Disks {
 public:
  enum class State : std::uint8_t {
    kWell,
    kRefilling,  ///< Repair is bringing results in bulk.
    kLow,        ///< It has room only for the matches that are running.
    kMislaid,    ///< See Custody::has_mislaid_the_past(). A result would be left behind on it in turn.
    kFailing,
    kLast = kFailing
  };

  /// Of ourselves too. Returns whether it is news.
  bool hear(RelayId relay, State state);
  void mesh_changed() { blocked_.reset(); }

  [[nodiscard]] State of(RelayId relay) const;
  /// For the results of new matches.
  [[nodiscard]] bool has_room(RelayId relay) const { return of(relay) < State::kLow; }
  /// If some slot has too few homes that can take new results: one of those that cannot.
  [[nodiscard]] RelayId blocking(const Homes& homes);

 private:
  std::map<RelayId, State> unwell_;
  std::optional<RelayId> blocked_;  ///< The last answer of blocking(), until anything changes.
};

}  // namespace tw::control
