#include "relay/precedence.h"

#include <pthread.h>
#include <sched.h>

#include <algorithm>
#include <utility>

namespace tw {
namespace {

/// Low, so that the kernel's own real-time threads go first. The shard's games have the one below.
constexpr int kShardPriority = 2;

/// The longest work in real time, but for the turn that passes it.
constexpr Duration kBurstMax = 4ms;

/// Three of the control thread's longest sleeps, and well short of the silence for which a relay is down.
constexpr Duration kUnservedMax = 150ms;
constexpr Duration kRetryAfter = 5s;

/// With 0 it is an ordinary thread again, as nice as before.
bool set_priority(pthread_t thread, int priority) {
  const sched_param settings{priority};
  return pthread_setschedparam(thread, priority > 0 ? SCHED_FIFO : SCHED_OTHER, &settings) == 0;
}

}  // namespace

void Precedence::review(Instant now, Duration slept_in_all) {
  const Duration elapsed = now - std::exchange(reviewed_, now);
  const Duration slept = slept_in_all - std::exchange(slept_, slept_in_all);
  sleep_owed_ = std::clamp(sleep_owed_ + (elapsed - slept) - slept, Duration{}, 2 * kBurstMax);
  const bool starves = now > renewed_.load(std::memory_order_relaxed) + kUnservedMax;
  if (starves && std::exchange(allowed_, false)) next_try_ = now + kRetryAfter;
  if (held_) {
    if (starves || sleep_owed_ >= kBurstMax) held_ = !set_priority(pthread_self(), 0);
  } else if (!starves && sleep_owed_ == Duration{} && now >= next_try_) {
    allowed_ = held_ = set_priority(pthread_self(), kShardPriority);
    if (!held_) next_try_ = now + kRetryAfter;
  }
}

}  // namespace tw
