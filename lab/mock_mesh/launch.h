// A launch on a mock mesh: 48 sites, one of them with five times the mean load, which then fails and returns.
#pragma once

#include "lab/mock_mesh/cell_bounds.h"
#include "lab/scenario/scenario.h"

namespace tw::lab {

struct Launch {
  std::size_t relays = 1000;
  std::size_t matches = 120'000;
  std::string hot_site = "frankfurt";
  /// The hot site has this many times the relays of another.
  std::size_t hot_site_size = 4;
  unsigned threads = 1;  ///< Of each relay.
  unsigned seats = 3;
  double pinned_share = 0;    ///< Of the matches, to their players' city.
  double confined_share = 0;  ///< With `sites`, to the nearest that make a group and one more.
  /// What one thread could lead, with no standbys.
  double matches_per_thread = 600;
  std::uint64_t seed = 1;
  bool joined = false;  ///< Each site lists one relay, and the rest join.
  /// If not empty, these are the sites instead, and each is asked for matches by its size.
  std::vector<MockMesh::SitePlan> fleet{};
};

struct LaunchFigures {
  Duration ready_after{};
  Duration caught_up_after{};
  /// For each relay and second, with no matches. Time is that of the logic, without the kernel's.
  double idle_datagrams = 0;
  double idle_bytes = 0;
  double idle_cpu_share = 0;
  double loaded_cpu_share = 0;

  std::size_t refused = 0;
  std::size_t spilled = 0;
  /// The most that a relay of the hot site led, over their mean.
  double imbalance = 0;
  /// The greatest share of its thread that any relay was asked for. Over 1, it would be toppled.
  double demand_before = 0;
  double demand_peak = 0;
  std::string peak_story;     ///< Which relay that was, and what it held before and then.
  Duration overloaded_for{};  ///< After the failure, while any relay was asked for more than it has.

  Duration noticed_by_all{};
  std::size_t heir_sites = 0;
  std::size_t lost = 0;
  Duration whole_after{};
  /// Of the hot site's matches, ten seconds after it returned.
  double share_back = 0;
  double handoffs_each = 0;
  double demand_peak_on_return = 0;

  CellBounds bounds_before;
  CellBounds bounds_without;  ///< Just before the site returns.
  CellBounds bounds_after;    ///< The worst, through the failure and the return.
  /// Matches that changed hands meanwhile, in cells that it did not strike.
  std::size_t moved_elsewhere = 0;
};

/// Its relays that hold seats.
std::vector<MockMesh::SitePlan> fleet_of(const Scenario& scenario);
std::vector<MockMesh::SitePlan> plan_for(const Launch& launch);
LaunchFigures rehearse(const Launch& launch, Geography geography);

}  // namespace tw::lab
