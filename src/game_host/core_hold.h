#pragma once

#include <sched.h>

namespace tw {

/// Keeps the calling thread on the core that it has, and later gives it back those that it had before.
class CoreHold {
 public:
  /// Returns the core. It makes no system call if that is held already.
  int take();
  /// Does not undo what an operator has done to the thread meanwhile.
  void release();

 private:
  int core_ = -1;
  bool was_free_ = false;
  cpu_set_t allowed_{};
};

}  // namespace tw
