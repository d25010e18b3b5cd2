// Puts a match's events in order for the game, each once, whichever way they come.
#pragma once

#include <map>

#include "client/event_queue.h"
#include "client/receipts.h"

namespace tw::client {

class MatchEvents {
 public:
  explicit MatchEvents(Tick allowed = Tick{UINT32_MAX}) : allowed_(allowed) {}

  /// The game has been given every event before this, or a gap in its place.
  [[nodiscard]] EventNumber next() const { return next_; }

  /// No event before the batch can still come.
  void take(const down::EventBatch& batch, EventQueue& queue, Instant arrived) {
    first_to_come_ = std::max(first_to_come_, batch.begin);
    give_held(queue, arrived);
    queue.push_batch(batch, next_, arrived);
    give_held(queue, arrived);
  }

  void take(down::Events events, EventQueue& queue, Instant arrived) {
    // A relay that cannot reach the authority says that the rest is gone, though it may be coming by another
    // way.
    const bool is_belied =
        events.batch.events.empty() && arrived < receipts_.newest_at() + down::Closed::kLastFrameWait;
    if ((events.oldest && !is_belied) || events.batch.begin <= next_)
      return take(events.batch, queue, arrived);
    hold(std::move(events.batch));
  }

  void take(down::EventRun run, EventQueue& queue, Instant arrived) {
    first_to_come_ = std::max(first_to_come_, run.first);
    if (hold(std::move(run.batch))) receipts_.take(run.serial, arrived);
    give_held(queue, arrived);
  }

  /// For a spectator, whose events wait for a state that reflects them.
  void allow_through(Tick tick, EventQueue& queue, Instant arrived) {
    allowed_ = tick;
    give_held(queue, arrived);
  }

  [[nodiscard]] Receipts& receipts() { return receipts_; }
  [[nodiscard]] const Receipts& receipts() const { return receipts_; }

  /// Nothing more will come, and the match had so many.
  void finish(EventNumber count, EventQueue& queue, Instant now) {
    take(down::EventBatch{count, count}, queue, now);
  }

 private:
  /// Further ones are sent again. There is as much room again for those that fill the first hole.
  static constexpr std::size_t kAheadMax = 8192;

  bool hold(down::EventBatch batch) {
    if (ahead_.size() >= kAheadMax && batch.begin > ahead_.begin()->first) return false;
    if (ahead_.size() >= 2 * kAheadMax) return false;
    down::EventBatch& held = ahead_[batch.begin];
    if (batch.end > held.end) held = std::move(batch);
    return true;
  }

  void give_held(EventQueue& queue, Instant arrived) {
    for (; !ahead_.empty() && ahead_.begin()->first <= std::max(next_, first_to_come_);
         ahead_.erase(ahead_.begin())) {
      const down::EventBatch& batch = ahead_.begin()->second;
      if (!batch.events.empty() && batch.events.back().tick > allowed_) return;
      queue.push_batch(batch, next_, arrived);
    }
  }

  EventNumber next_;
  EventNumber first_to_come_;
  Tick allowed_;
  std::map<EventNumber, down::EventBatch> ahead_;  ///< Beyond a hole or `allowed_`, by their `begin`.
  Receipts receipts_;
};

}  // namespace tw::client
