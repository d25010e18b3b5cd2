// Ends a leaking game's process before memory runs out, since the kernel may then end a whole container.
#pragma once

#include <sys/types.h>

#include <functional>
#include <thread>

#include "base/time.h"

namespace tw {

/// In bytes.
struct FreeMemory {
  std::uint64_t limit = ~std::uint64_t{0};
  std::uint64_t left = limit;
};

/// Nobody is blamed: the match is restored in a new process, as after any kill.
class LeakWatch {
 public:
  /// A child whose game keeps memory between calls. No other can leak.
  class Child {
   public:
    /// `end` kills it, and is called on another thread.
    Child(pid_t process, std::function<void()> end);
    Child(const Child&) = delete;
    ~Child();

   private:
    std::uint64_t number_ = 0;
  };

  /// It calls `measure` on a thread of its own, the more often the less is left.
  explicit LeakWatch(std::function<FreeMemory()> measure);

  /// Ends the children that have grown most, until each of the rest could grow so much again, and all of them
  /// could go on for another second.
  static void look(const FreeMemory& memory);

 private:
  std::jthread thread_;
};

}  // namespace tw
