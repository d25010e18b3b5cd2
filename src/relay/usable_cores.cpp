#include "relay/usable_cores.h"

#include <sched.h>

#include <algorithm>
#include <fstream>
#include <set>

#include "relay/control_groups.h"

namespace tw {
namespace {

double allowed_cpus() {
  cpu_set_t allowed;
  // It fails only on a machine with more CPUs than the set can hold.
  return sched_getaffinity(0, sizeof allowed, &allowed) == 0 ? CPU_COUNT(&allowed) : CPU_SETSIZE;
}

}  // namespace

double usable_cores(std::span<const int> pinned, const std::filesystem::path& root) {
  double cores =
      pinned.empty() ? allowed_cpus() : static_cast<double>(std::set(pinned.begin(), pinned.end()).size());
  for (const std::filesystem::path& group : control_groups(root)) {
    std::ifstream limit(group / "cpu.max");
    double quota = 0;  // Or "max".
    double period = 0;
    if (limit >> quota >> period && period > 0) cores = std::min(cores, quota / period);
  }
  return cores;
}

}  // namespace tw
