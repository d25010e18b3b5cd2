#include "relay/precedence.h"

#include <pthread.h>
#include <sched.h>

#include <algorithm>
#include <utility>

namespace tw {
namespace {

/// Low, so that the kernel's own real-time threads go first. The shard's games have the one below.
constexpr int kShardPriority = 2;

/// It rests for one part in so many, in pauses that make no frame late.
constexpr int kRestPart = 16;
constexpr Duration kPause = 250us;

/// Three of the control thread's longest sleeps, and well short of the silence for which a relay is down.
constexpr Duration kUnservedMax = 150ms;
constexpr Duration kRetryAfter = 5s;

/// With 0 it is an ordinary thread again, as nice as before.
bool set_priority(pthread_t thread, int priority) {
  const sched_param settings{priority};
  return pthread_setschedparam(thread, priority > 0 ? SCHED_FIFO : SCHED_OTHER, &settings) == 0;
}

}  // namespace

Duration Precedence::review(Instant now, Duration slept) {
  const Duration elapsed = now - std::exchange(reviewed_, now);
  const bool starves = now > renewed_.load(std::memory_order_relaxed) + kUnservedMax;
  if (held_ && starves) {
    held_ = !set_priority(pthread_self(), 0);
    next_try_ = now + kRetryAfter;
  } else if (!held_ && !starves && now >= next_try_) {
    held_ = set_priority(pthread_self(), kShardPriority);
    next_try_ = now + kRetryAfter;
  }
  if (!held_) return rest_owed_ = {};
  rest_owed_ = std::max(rest_owed_ + elapsed / kRestPart - slept, Duration{});
  return rest_owed_ >= kPause ? std::min(std::exchange(rest_owed_, {}), kRestPart * kPause) : Duration{};
}

}  // namespace tw
