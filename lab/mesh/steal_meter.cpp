#include "lab/mesh/steal_meter.h"

#include <unistd.h>

#include <fstream>
#include <sstream>

#include "lab/mesh/confinement.h"

namespace tw::lab {

Duration stolen_from(std::istream& stat, const std::set<int>& cores) {
  constexpr int kStealColumn = 8;
  std::int64_t steps = 0;
  std::string line;
  std::getline(stat, line);  // The sum of them all.
  while (std::getline(stat, line) && line.starts_with("cpu")) {
    std::istringstream fields(line.substr(3));
    int core = 0;
    std::int64_t value = 0;
    fields >> core;
    for (int column = 0; column < kStealColumn; ++column) fields >> value;
    if (fields && cores.contains(core)) steps += value;
  }
  return steps * (Duration{1s} / sysconf(_SC_CLK_TCK));
}

StealMeter::StealMeter(const Venue& venue) : cores_(venue.relays_cores.begin(), venue.relays_cores.end()) {
  for (const int core : own_cores()) cores_.insert(core);
  for (const Venue::Host& host : venue.hosts) cores_.insert(host.cpus.begin(), host.cpus.end());
  stolen_before_ = stolen();
}

double StealMeter::pct() const {
  return 100 * to_seconds(stolen() - stolen_before_) /
         (to_seconds(net::now() - from_) * static_cast<double>(cores_.size()));
}

Duration StealMeter::stolen() const {
  std::ifstream stat("/proc/stat");
  return stolen_from(stat, cores_);
}

}  // namespace tw::lab
