// Follows receiving_can_starve(), since threaded NAPI can be turned on at any time, and a card that is
// reconfigured may get new threads.
#pragma once

#include <atomic>
#include <thread>

#include "base/time.h"

namespace tw::net {

/// It looks from a thread of its own, because a look waits for whoever is configuring the network.
class ReceiverWatch {
 public:
  explicit ReceiverWatch(Duration period);

  [[nodiscard]] bool can_starve() const { return can_starve_; }

 private:
  std::atomic<bool> can_starve_;
  std::jthread thread_;
};

}  // namespace tw::net
