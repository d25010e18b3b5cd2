// What a machine of a fleet knows of itself. Times are Unix times.
#pragma once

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

struct HostRecord {
  std::string name;
  std::vector<CausedFault> faults;
  Intervals stalls;  ///< Those that were long enough to cost a frame.
  /// What its host took from the mean core in each second, from the warm-up to the end.
  std::map<std::int64_t, std::int64_t> stolen_ms;
  /// For each of the HostMeter's figures, its rise in each second of the timed part.
  std::map<std::string, std::vector<std::int64_t>> seconds;
  std::map<std::string, Complaint> complaints;
};

}  // namespace tw::lab::fleet
