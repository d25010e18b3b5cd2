#pragma once

#include "base/time.h"
#include "store/recordings_file.h"

namespace tw::sim {

/// A simulated machine's recordings: the production tables, in memory.
class MemoryRecordings {
 public:
  recording::TaskDone execute(std::span<const recording::Task> tasks, Instant now = {}) {
    time.clock_us = std::max(time.clock_us, to_us(now.time_since_epoch()));
    if (unreadable) {
      recording::TaskDone refused{.usage = usage};
      refused.usage.trouble = "the disk cannot be read";
      std::ranges::transform(tasks, std::back_inserter(refused.answers), recording::refusal_of);
      return refused;
    }
    if (!file_) file_.emplace(path, usage);
    return {file_->execute(tasks, time), usage};
  }

  void wipe() {
    file_.reset();
    usage.recordings = 0;
  }

  /// As at a restart. It needs a real `path`.
  void reopen() {
    file_.reset();
    time.calendar_offset_us.reset();
  }

  std::filesystem::path path = ":memory:";
  recording::TaskTime time;
  Duration extra_latency{};
  bool unreadable = false;
  recording::Usage usage{.allowed_bytes = 1U << 30};

 private:
  std::optional<RecordingsFile> file_;
};

}  // namespace tw::sim
