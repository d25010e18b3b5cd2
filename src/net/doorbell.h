#pragma once

#include "base/time.h"
#include "net/descriptor.h"

namespace tw::net {

/// Lets any thread wake one that waits, without a lock. A ring with nobody waiting ends the next wait.
class Doorbell {
 public:
  Doorbell();

  void ring();
  /// Returns on a ring, at `deadline`, or once the descriptor `also` is readable.
  void wait(Instant deadline, int also = -1);

 private:
  Descriptor event_;
};

}  // namespace tw::net
