// The newest lines of the relay's activity, numbered from its start.
#pragma once

#include <deque>

#include "control/requests.h"

namespace tw::control {

class Feed {
 public:
  static constexpr std::size_t kEntriesMax = 128 * 1024;

  void add(const report::Activity& activity) {
    if (entries_.size() == kEntriesMax) {
      entries_.pop_front();
      ++first_;
    }
    entries_.push_back(activity);
  }

  [[nodiscard]] reply::Feed read(const request::Feed& request, Instant now) const {
    const std::uint64_t end = first_ + entries_.size();
    // A cursor past the end is from an earlier run.
    const std::uint64_t cursor = request.cursor > end ? 0 : request.cursor;
    const std::uint64_t from = std::max(cursor, first_);
    const std::uint64_t to = std::min(end, from + request.limit);
    const auto at = [&](std::uint64_t number) {
      return entries_.begin() + static_cast<std::ptrdiff_t>(number - first_);
    };
    return {.now = now, .next = to, .missed = from - cursor, .entries = {at(from), at(to)}};
  }

 private:
  std::deque<report::Activity> entries_;
  std::uint64_t first_ = 0;
};

}  // namespace tw::control
