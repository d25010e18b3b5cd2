#include "relay/usable_cores.h"

#include <sched.h>

#include <algorithm>
#include <fstream>
#include <set>

#include "relay/control_groups.h"

namespace tw {

std::vector<int> allowed_cpus() {
  cpu_set_t allowed{};
  sched_getaffinity(0, sizeof allowed, &allowed);
  std::vector<int> cpus;
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &allowed)) cpus.push_back(cpu);
  }
  return cpus;
}

double usable_cores(std::span<const int> pinned, const std::filesystem::path& root) {
  const std::size_t count =
      pinned.empty() ? allowed_cpus().size() : std::set(pinned.begin(), pinned.end()).size();
  auto cores = static_cast<double>(count != 0 ? count : CPU_SETSIZE);
  for (const std::filesystem::path& group : control_groups(root)) {
    std::ifstream limit(group / "cpu.max");
    double quota = 0;  // Or "max".
    double period = 0;
    if (limit >> quota >> period && period > 0) cores = std::min(cores, quota / period);
  }
  return cores;
}

}  // namespace tw
