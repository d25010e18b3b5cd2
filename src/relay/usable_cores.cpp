#include "relay/usable_cores.h"

#include <sched.h>

#include <algorithm>
#include <fstream>
#include <set>
#include <string>

namespace tw {
namespace {

double allowed_cpus() {
  cpu_set_t allowed;
  // It fails only on a machine with more CPUs than the set can hold.
  return sched_getaffinity(0, sizeof allowed, &allowed) == 0 ? CPU_COUNT(&allowed) : CPU_SETSIZE;
}

/// In the unified hierarchy, relative to its root.
std::filesystem::path control_group(const std::filesystem::path& root) {
  std::ifstream groups(root / "proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    if (line.starts_with("0::/")) return line.substr(4);
  }
  return {};
}

}  // namespace

double usable_cores(std::span<const int> pinned, const std::filesystem::path& root) {
  double cores =
      pinned.empty() ? allowed_cpus() : static_cast<double>(std::set(pinned.begin(), pinned.end()).size());
  for (std::filesystem::path group = control_group(root);; group = group.parent_path()) {
    std::ifstream limit(root / "sys/fs/cgroup" / group / "cpu.max");
    double quota = 0;  // Or "max".
    double period = 0;
    if (limit >> quota >> period && period > 0) cores = std::min(cores, quota / period);
    if (group.empty()) return cores;
  }
}

}  // namespace tw
