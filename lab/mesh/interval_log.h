#pragma once

#include <mutex>
#include <vector>

#include "lab/scenario/interval.h"

namespace tw::lab {

/// Gathers, from any thread, the times in which something was so. Each is noted as it ends.
class IntervalLog {
 public:
  void note(Interval added) {
    const std::lock_guard lock(mutex_);
    Intervals later;
    for (; !intervals_.empty() && intervals_.back().until >= added.from; intervals_.pop_back()) {
      const Interval& last = intervals_.back();
      if (last.from > added.until) {
        later.push_back(last);
      } else {
        added = {std::min(added.from, last.from), std::max(added.until, last.until)};
      }
    }
    intervals_.push_back(added);
    intervals_.insert(intervals_.end(), later.rbegin(), later.rend());
  }

  [[nodiscard]] Intervals all() const {
    const std::lock_guard lock(mutex_);
    return intervals_;
  }

 private:
  mutable std::mutex mutex_;
  Intervals intervals_;
};

}  // namespace tw::lab
