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

/// While the control thread is this late, which its longest sleep does not explain, the shard rests for more.
constexpr Duration kControlLate = 65ms;
constexpr int kRestPartForControl = 4;
/// Three of the control thread's longest sleeps, and well short of the silence for which a relay is down.
constexpr Duration kUnservedMax = 150ms;
constexpr Duration kRetryAfter = 5s;

/// Of a core. Receivers with less to do finish in each pause, even if other threads share it.
constexpr double kKernelWorkMax = 0.01;
/// So one short batch of other deferred work is not taken for receiving.
constexpr double kKernelWorkSmoothing = 0.25;
constexpr Duration kLookPeriod = 100ms;

bool is_raised_by_operator() {
  sched_param given{};
  return sched_getparam(0, &given) == 0 && given.sched_priority > Precedence::kPriority;
}

/// With 0 it is an ordinary thread again, as nice as before. One that the operator has raised further is left
/// so.
bool set_priority(int priority) {
  if (is_raised_by_operator()) return priority > 0;
  const sched_param settings{priority};
  return pthread_setschedparam(pthread_self(), priority > 0 ? SCHED_FIFO : SCHED_OTHER, &settings) == 0;
}

}  // namespace

void Precedence::note_kernel_work(std::optional<double> cores) {
  kernel_work_ = cores && kernel_work_ ? std::lerp(*kernel_work_, *cores, kKernelWorkSmoothing) : cores;
  const double most = kernel_is_idle_.load(std::memory_order_relaxed) ? kKernelWorkMax : kKernelWorkMax / 2;
  kernel_is_idle_.store(kernel_work_ && *kernel_work_ < most, std::memory_order_relaxed);
}

Duration Precedence::review(Instant now) {
  const Duration elapsed = now - std::exchange(reviewed_, now);
  const Duration slept = std::exchange(slept_, {});
  const bool kernel_is_idle = kernel_is_idle_.load(std::memory_order_relaxed);
  const Instant renewed = renewed_.load(std::memory_order_relaxed);
  if (now > renewed + kUnservedMax) {
    if (held_) next_try_ = now + kRetryAfter;
    held_ = held_ && !set_priority(0);
  } else if (now >= next_try_ && !kernel_is_idle) {
    held_ = held_ ? !set_priority(0) : is_raised_by_operator();
    next_try_ = now + kLookPeriod;
  } else if (now >= next_try_ && !held_) {
    held_ = set_priority(kPriority);
    if (!held_) next_try_ = now + kRetryAfter;
  }
  if (!held_) return rest_owed_ = {};
  const int part = now > renewed + kControlLate ? kRestPartForControl : kRestPart;
  rest_owed_ = std::clamp(rest_owed_ + elapsed / part - slept, Duration{}, kRestPart * kPause);
  return rest_owed_ >= kPause ? rest_owed_ : Duration{};
}

}  // namespace tw
