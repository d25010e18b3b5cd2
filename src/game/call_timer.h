// Tells a call that is stuck from one that is merely not being run.
#pragma once

#include <sys/types.h>

#include <ctime>
#include <optional>

#include "base/time.h"

namespace tw {

/// By a signal or a debugger, or dead with nobody to say so.
[[nodiscard]] bool is_stopped(pid_t process);

/// Follows a thread that calls games from outside, by looking at it now and then.
class CallTimer {
 public:
  /// Of the present call, or of the present pause between two, since it was first seen.
  struct Times {
    Duration seen{};
    Duration
        charged{};  ///< Running or asleep, but for the kernel's mapping of files' pages at their first touch.
    Duration stopped{};  ///< See is_stopped().
  };

  /// If it `has_process` to itself, the clock is that process's, and the other threads work for the call.
  CallTimer(pid_t thread, clockid_t cpu_clock, bool has_process = false);

  /// `count` is the thread's CallProgress::count.
  const Times& look(std::uint32_t count);
  void reset() { count_.reset(); }

 private:
  /// The most that it can have taken to map the pages of files that are new since the last call.
  Duration take_mapping_time();

  pid_t thread_;
  clockid_t cpu_clock_;
  bool has_process_;
  std::int64_t file_pages_;  ///< The most that it has had, so that a hang is excused only so much.
  std::optional<std::uint32_t> count_;
  Duration looked_at_{};
  Duration cpu_{};
  Times times_;
};

/// Zero for the clock of a process that is gone.
[[nodiscard]] Duration read_clock(clockid_t clock = CLOCK_MONOTONIC);

}  // namespace tw
