#pragma once

#include <span>

#include "base/time.h"
#include "net/descriptor.h"

namespace tw::net {

/// Lets any thread wake one that waits, without a lock. A ring with nobody waiting ends the next wait.
class Doorbell {
 public:
  Doorbell();

  void ring();
  /// Returns on a ring, at `deadline`, or once the descriptor `also` is readable.
  void wait(Instant deadline, int also = -1) { wait(deadline, std::span(&also, 1)); }
  /// Likewise for up to three descriptors.
  void wait(Instant deadline, std::span<const int> also);

 private:
  Descriptor event_;
};

}  // namespace tw::net
