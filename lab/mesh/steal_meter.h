#pragma once

#include <istream>
#include <set>

#include "lab/mesh/venue.h"
#include "net/clock.h"

namespace tw::lab {

/// A timed run is void if the host took more of its cores than this.
inline constexpr double kHostStealPctMax = 1;

/// What the text of /proc/stat says that a virtual machine's host has taken of those cores.
Duration stolen_from(std::istream& stat, const std::set<int>& cores);

/// Measures from when it is made, over the calling thread's cores and the venue's.
class StealMeter {
 public:
  explicit StealMeter(const Venue& venue);

  [[nodiscard]] double pct() const;

 private:
  [[nodiscard]] Duration stolen() const;

  std::set<int> cores_;
  Instant from_ = net::now();
  Duration stolen_before_{};
};

}  // namespace tw::lab
