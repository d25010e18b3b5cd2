// The newest lines of the relay's activity, numbered from its start.
#pragma once

#include <deque>

#include "control/requests.h"

namespace tw::control {

class ActivityLog {
 public:
  static constexpr std::size_t kEntriesMax = 128 * 1024;
  static constexpr std::size_t kNotableMax = 8 * 1024;

  void add(const report::Activity& activity) {
    if (entries_.size() == kEntriesMax) {
      entries_.pop_front();
      ++first_;
    }
    entries_.push_back(activity);

    using enum report::Activity::Kind;
    if (activity.kind == kTally || activity.kind == kBorn || activity.kind == kWhole) return;
    if (notable_.size() == kNotableMax) notable_.pop_front();
    notable_.push_back(activity);
  }

  /// The latest failovers and troubles, of one match or of all.
  [[nodiscard]] std::vector<Inspection::Event> notable(const std::optional<MatchId>& match,
                                                       Instant now) const {
    std::vector<Inspection::Event> events;
    for (auto at = notable_.rbegin(); at != notable_.rend() && events.size() < Inspection::kEventsMax; ++at) {
      if (match && at->match != *match) continue;
      const auto age_ms = static_cast<std::uint64_t>(to_ms(std::max(now - at->at, Duration{})));
      events.push_back({static_cast<std::uint8_t>(at->kind), age_ms, at->match, at->epoch, at->other});
    }
    return events;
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
  std::deque<report::Activity> notable_;  ///< Kept apart, because tallies soon push them out of the rest.
  std::uint64_t first_ = 0;
};

}  // namespace tw::control
