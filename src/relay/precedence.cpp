#include "relay/precedence.h"

#include <pthread.h>
#include <sched.h>

#include <algorithm>
#include <cmath>
#include <utility>

namespace tw {
namespace {

/// It rests for one part in so many, in pauses that make no frame late.
constexpr int kRestPart = 16;
constexpr Duration kPause = 250us;
/// Of sleep that it may owe the kernel. One that is quite deaf owes that after 4 ms of work.
constexpr int kPausesOwedMax = 8;

/// Three of the control thread's longest sleeps, and well short of the silence for which a relay is down.
constexpr Duration kUnservedMax = 150ms;
constexpr Duration kRetryAfter = 5s;

/// As a share of its time. Receiving is at most a quarter of the work, so the rests serve a quarter of that.
double sleep_needed(double deafness) {
  return std::max(0.0, std::lerp(-1.0 / 6, 0.5, deafness));
}

/// With 0 it is an ordinary thread again, as nice as before. One that the operator has raised further is left
/// so.
bool set_priority(int priority) {
  if (sched_param given{}; sched_getparam(0, &given) == 0 && given.sched_priority > Precedence::kPriority)
    return priority > 0;
  const sched_param settings{priority};
  return pthread_setschedparam(pthread_self(), priority > 0 ? SCHED_FIFO : SCHED_OTHER, &settings) == 0;
}

}  // namespace

void Precedence::slept(Instant from, Instant until) {
  slept_ += until - from;
  deafness_.slept(from, until, held_);
}

Duration Precedence::review(Instant now) {
  const Duration elapsed = now - std::exchange(reviewed_, now);
  const Duration slept = std::exchange(slept_, {});
  deafness_.note_kernel_work(kernel_work_.load(std::memory_order_relaxed));
  const auto kernels_part = std::chrono::duration_cast<Duration>(elapsed * sleep_needed(deafness_.share()));
  owed_to_kernel_ = std::clamp(owed_to_kernel_ + kernels_part - slept, Duration{}, kPausesOwedMax * kPause);
  const bool overdrawn = kernels_part > slept && owed_to_kernel_ == kPausesOwedMax * kPause;
  const bool is_clear = owed_to_kernel_ == Duration{} && !deafness_.is_total();
  if (now > renewed_.load(std::memory_order_relaxed) + kUnservedMax) {
    if (held_) next_try_ = now + kRetryAfter;
    held_ = held_ && !set_priority(0);
  } else if (held_ && (overdrawn || deafness_.is_total())) {
    held_ = !set_priority(0);
    next_look_ = now + kRetryAfter;
  } else if (!held_ && now >= next_try_ && (is_clear || (now >= next_look_ && slept > 2 * kPause))) {
    if (!is_clear) deafness_ = {};
    deafness_.slept(now, now, false);
    held_ = set_priority(kPriority);
    if (!held_) next_try_ = now + kRetryAfter;
  }
  if (!held_) return rest_owed_ = {};
  rest_owed_ = std::clamp(rest_owed_ + elapsed / kRestPart - slept, Duration{}, kRestPart * kPause);
  return rest_owed_ >= kPause ? rest_owed_ : Duration{};
}

}  // namespace tw
