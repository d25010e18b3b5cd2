#include "game_host/core_hold.h"

#include <unistd.h>

#include <utility>

#include "game_host/spawner.h"

namespace tw {

int CoreHold::take() {
  const int core = sched_getcpu();
  // Only somebody else can have moved a thread that was held.
  if (std::exchange(core_, core) != core)
    was_free_ =
        sched_getaffinity(0, sizeof allowed_, &allowed_) == 0 && CPU_COUNT(&allowed_) > 1 && pin(0, core);
  return core;
}

void CoreHold::release() {
  const int core = std::exchange(core_, -1);
  cpu_set_t cores;
  if (!std::exchange(was_free_, false) || sched_getaffinity(0, sizeof cores, &cores) != 0 ||
      CPU_COUNT(&cores) > 1 || !CPU_ISSET(core, &cores))
    return;
  // The whole process may have been confined to this very core.
  if (gettid() != getpid() && sched_getaffinity(getpid(), sizeof cores, &cores) == 0 &&
      CPU_ISSET(core, &cores))
    CPU_AND(&allowed_, &allowed_, &cores);
  sched_setaffinity(0, sizeof allowed_, &allowed_);
}

}  // namespace tw
