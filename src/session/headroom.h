// Whether a player's path has room to spare, though its frames' controller limits it.
#pragma once

#include <utility>

#include "congestion/controller.h"
#include "protocol/down.h"

namespace tw {

/// Loss or an outage makes a wide path seem full. One that really is either queues or lets few frames
/// through, so a sender that relies on this stops as soon as it has filled the path.
class Headroom {
 public:
  /// On each tick while it matters. `acknowledged` is the newest frame that the client is known to have.
  void watch(const congestion::Controller& path, FrameNumber acknowledged, Instant now) {
    if (path.queue_delay() > kQueueMax) queued_at_ = now;
    if (std::exchange(acknowledged_, acknowledged) != acknowledged) ++frames_;
    if (now < counting_since_ + kCountedFor) return;
    frames_flow_ = now < counting_since_ + 2 * kCountedFor && frames_ >= kFramesMin;
    frames_ = 0;
    counting_since_ = now;
  }
  [[nodiscard]] bool shows(Instant now) const { return frames_flow_ && now > queued_at_ + kQueueStands; }

 private:
  /// A thin line with a shallow buffer shows little more than this. So does a wide one with jitter.
  static constexpr Duration kQueueMax = 5ms;
  static constexpr Duration kQueueStands = 3s;
  static constexpr Duration kCountedFor = 500ms;
  static constexpr int kFramesMin = 5;

  Instant queued_at_ = kLongAgo;
  Instant counting_since_ = kLongAgo;
  FrameNumber acknowledged_;
  int frames_ = 0;  ///< That were acknowledged since then.
  bool frames_flow_ = false;
};

}  // namespace tw
