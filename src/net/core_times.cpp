#include "net/core_times.h"

#include <fmt/format.h>
#include <unistd.h>

#include <fstream>
#include <sstream>
#include <string>

#include "net/clock.h"

namespace tw::net {

std::map<int, CoreTimes> read_core_times(std::istream& stat) {
  const Duration step = Duration{1s} / sysconf(_SC_CLK_TCK);
  std::map<int, CoreTimes> cores;
  std::string line;
  std::getline(stat, line);  // The sum of them all.
  while (std::getline(stat, line) && line.starts_with("cpu")) {
    std::istringstream fields(line.substr(3));
    int core = 0;
    std::int64_t user = 0;
    std::int64_t nice = 0;
    std::int64_t system = 0;
    std::int64_t idle = 0;
    std::int64_t iowait = 0;
    if (fields >> core >> user >> nice >> system >> idle >> iowait)
      cores[core] = {.idle = (idle + iowait) * step, .user = (user + nice) * step};
  }
  return cores;
}

CoreTimes share_of(const std::map<int, CoreTimes>& cores, std::span<const int> cpus, std::int64_t threads) {
  CoreTimes all{};
  for (const int cpu : cpus) {
    const auto core = cores.find(cpu);
    if (core == cores.end()) continue;
    all.idle += core->second.idle;
    all.user += core->second.user;
  }
  return {.idle = all.idle / threads, .user = all.user / threads};
}

Duration user_time_on(clockid_t clock) {
  // The low bits of a CPU clock's id say what it counts. The C library only gives out the one for all time.
  constexpr clockid_t kKindBits = 3;
  constexpr clockid_t kUserOnly = 1;
  timespec time{};
  clock_gettime((clock & ~kKindBits) | kUserOnly, &time);
  return to_duration(time);
}

Duration user_time_of(pthread_t thread) {
  clockid_t clock{};
  pthread_getcpuclockid(thread, &clock);
  return user_time_on(clock);
}

Duration cpu_time_of(std::span<const pid_t> threads) {
  Duration total{};
  for (const pid_t thread : threads) {
    std::int64_t ns = 0;
    if (!(std::ifstream(fmt::format("/proc/{0}/task/{0}/schedstat", thread)) >> ns)) {
      throw std::runtime_error(fmt::format("cannot read the CPU time of thread {}", thread));
    }
    total += Duration{ns};
  }
  return total;
}

}  // namespace tw::net
