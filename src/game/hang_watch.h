#pragma once

#include <thread>

#include "game/guard.h"

namespace tw {

/// For tools. While one lives, a call that its thread makes into a game fails once it has hung.
class HangWatch {
 public:
  HangWatch();
  ~HangWatch();

 private:
  CallProgress progress_;
  std::jthread watcher_;
};

}  // namespace tw
