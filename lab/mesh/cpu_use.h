// Where a relay's CPU time goes.
#pragma once

#include <sys/types.h>

#include "base/time.h"

namespace tw::lab {

/// By the scheduler's own count, but for the last two.
struct CpuUse {
  Duration total{};      ///< All the others are parts of it.
  Duration children{};   ///< Its child processes, where games run.
  Duration receivers{};  ///< The kernel's threads that receive for it.
  Duration shards{};     ///< Its match threads,
  Duration shards_sampled_in_user{};
  Duration shards_sampled_in_kernel{};

  void add(const CpuUse& other, int sign = 1);
  [[nodiscard]] Duration shards_in_user() const;
};

/// Fills only what concerns the process's match threads. Zeros if it has gone.
CpuUse use_of_shards(pid_t process);

}  // namespace tw::lab
