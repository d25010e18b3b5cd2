#pragma once

#include <atomic>
#include <mutex>

#include "lab/scenario/interval.h"
#include "lab/scenario/strike.h"

namespace tw::lab {

/// What the threads that carry packets need to know of the trial's course.
class Weather {
 public:
  struct Outlook {
    std::uint64_t version = 0;
    std::vector<Strike> strikes;  ///< Those in force.
    bool timed = false;
  };

  void set(std::vector<Strike> strikes, bool timed) {
    const std::lock_guard lock(mutex_);
    outlook_ = {++version_, std::move(strikes), timed};
  }

  /// Brings a thread's own copy up to date, and says whether that changed it. Takes no lock if not.
  bool refresh(Outlook& copy) const {
    if (copy.version == version_) return false;
    const std::lock_guard lock(mutex_);
    copy = outlook_;
    return true;
  }

  /// A thread that holds packets up for too long is itself a fault in the network, which nobody planned.
  void note_lapse(Interval lapse) const {
    const std::lock_guard lock(mutex_);
    for (; !lapses_.empty() && lapses_.back().until >= lapse.from; lapses_.pop_back()) {
      lapse = {std::min(lapse.from, lapses_.back().from), std::max(lapse.until, lapses_.back().until)};
    }
    lapses_.push_back(lapse);
  }

  /// In order, and apart.
  [[nodiscard]] std::vector<Interval> lapses() const {
    const std::lock_guard lock(mutex_);
    return lapses_;
  }

 private:
  mutable std::mutex mutex_;
  std::atomic<std::uint64_t> version_ = 0;
  Outlook outlook_;
  mutable std::vector<Interval> lapses_;
};

}  // namespace tw::lab
