// The work of the kernel's ordinary threads that receive packets. See journal/F420-deaf-or-unspoken-to.md.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <map>
#include <optional>
#include <span>

#include "base/time.h"

namespace tw {

/// Those are what a shard in real time can starve. Interrupts, and threads in real time, it cannot.
class KernelReceivers {
 public:
  explicit KernelReceivers(std::filesystem::path proc = "/proc") : proc_(std::move(proc)) {}

  /// In cores, since the last call, by those that may run on any of `cpus`. Nothing if that is not known, as
  /// in a container, which hides the kernel's threads.
  [[nodiscard]] std::optional<double> take_work(std::span<const int> cpus, Instant now);
  /// Then their work will never be known.
  [[nodiscard]] bool are_hidden();

 private:
  struct Thread {
    bool receives = false;
    std::optional<Duration> ran;
  };

  void list_threads();

  std::filesystem::path proc_;
  std::map<pid_t, Thread> threads_;
  unsigned calls_ = 0;
  Instant taken_ = kLongAgo;
};

}  // namespace tw
