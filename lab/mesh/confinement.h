#pragma once

#include <sched.h>

#include <vector>

#include "net/descriptor.h"

namespace tw::lab {

/// Those that the calling thread may run on.
inline std::vector<int> own_cores() {
  cpu_set_t allowed{};
  sched_getaffinity(0, sizeof allowed, &allowed);
  std::vector<int> cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &allowed)) cores.push_back(core);
  }
  return cores;
}

/// While it lasts, the calling thread keeps to those cores, if any are given. What it starts does so for
/// good.
class Confinement {
 public:
  explicit Confinement(const std::vector<int>& cores) {
    sched_getaffinity(0, sizeof before_, &before_);
    cpu_set_t only{};
    for (const int core : cores) CPU_SET(core, &only);
    if (!cores.empty()) net::checked(sched_setaffinity(0, sizeof only, &only), "cannot keep to those cores");
  }
  ~Confinement() { sched_setaffinity(0, sizeof before_, &before_); }
  Confinement(const Confinement&) = delete;
  Confinement& operator=(const Confinement&) = delete;

 private:
  cpu_set_t before_{};
};

}  // namespace tw::lab
