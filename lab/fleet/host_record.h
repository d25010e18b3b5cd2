// What a machine of a fleet knows of itself. Times are Unix times.
#pragma once

#include <array>
#include <map>
#include <string>

#include "lab/scenario/interval.h"
#include "lab/scenario/scenario.h"

namespace tw::lab::fleet {

struct CausedFault {
  std::size_t fault = 0;  ///< A position in Scenario::faults.
  RelayNumber relay = 0;
  Interval during;  ///< Its end means nothing if it was for good.
};

/// The warnings or errors of one kind in its relays' logs.
struct Complaint {
  std::uint64_t count = 0;
  std::string first;
};

/// Sending is the kernel's work, with interrupts. `disk` is idle time with a read or write under way.
inline constexpr std::array kCoreUses{"computing", "kernel", "disk", "stolen", "idle"};
using CoreTimes = std::array<std::int64_t, kCoreUses.size()>;

inline constexpr double kAwayShareDefault = 0.2;

struct HostRecord {
  std::string name;
  bool wired = false;  ///< Its players can reach no other machine.
  double away_share = 0;
  std::vector<CausedFault> faults;
  Intervals stalls;  ///< Those that were long enough to cost a frame.
  /// What its host took from the mean core in each second, from the warm-up to the end.
  std::map<std::int64_t, std::int64_t> stolen_ms;
  std::map<std::int64_t, CoreTimes> core_ms;  ///< Likewise, summed over its cores.
  /// For each of the HostMeter's figures, its rise in each second of the timed part.
  std::map<std::string, std::vector<std::int64_t>> seconds;
  std::map<std::string, Complaint> complaints;
};

}  // namespace tw::lab::fleet
