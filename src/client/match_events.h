// Puts a match's events in order for the game, each once, whichever way they come.
#pragma once

#include <map>

#include "client/event_queue.h"

namespace tw::client {

class MatchEvents {
 public:
  /// The game has been given every event before this, or a gap in its place.
  [[nodiscard]] EventNumber next() const { return next_; }

  /// No event before the batch can still come.
  void take(const down::EventBatch& batch, EventQueue& queue, Instant arrived) {
    const auto give_held = [&] {
      for (; !ahead_.empty() && ahead_.begin()->first <= std::max(next_, batch.begin);
           ahead_.erase(ahead_.begin()))
        queue.push_batch(ahead_.begin()->second, next_, arrived);
    };
    give_held();
    queue.push_batch(batch, next_, arrived);
    give_held();
  }

  void take(down::Events events, EventQueue& queue, Instant arrived) {
    if (events.oldest || events.batch.begin <= next_) return take(events.batch, queue, arrived);
    if (ahead_.size() == kAheadMax) return;
    down::EventBatch& held = ahead_[events.batch.begin];
    if (events.batch.end > held.end) held = std::move(events.batch);
  }

  /// Nothing more will come, and the match had so many.
  void finish(EventNumber count, EventQueue& queue, Instant now) {
    for (const auto& [begin, batch] : std::exchange(ahead_, {})) queue.push_batch(batch, next_, now);
    queue.push_batch({count, count}, next_, now);
  }

 private:
  /// Further ones are sent again.
  static constexpr std::size_t kAheadMax = 8192;

  EventNumber next_;
  std::map<EventNumber, down::EventBatch> ahead_;  ///< Beyond a hole, by their `begin`.
};

}  // namespace tw::client
