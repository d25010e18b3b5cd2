#include "game/sleeps.h"

#include <unistd.h>

#include <cerrno>
#include <ctime>

#include "game/guard.h"

namespace tw {
namespace {

int unbroken_clock_nanosleep(clockid_t clock, int flags, const timespec* time, timespec* left) {
  if (!is_in_call()) return clock_nanosleep(clock, flags, time, left);
  timespec rest = *time;  // An absolute time is left as it is.
  for (;;) {
    const unsigned pokes = pokes_taken();
    const int error = clock_nanosleep(clock, flags, &rest, &rest);
    if (error != EINTR) return error;
    if (pokes_taken() == pokes) break;
  }
  if (left != nullptr && (flags & TIMER_ABSTIME) == 0) *left = rest;
  return EINTR;
}

int unbroken_nanosleep(const timespec* span, timespec* left) {
  const int error = unbroken_clock_nanosleep(CLOCK_REALTIME, 0, span, left);
  if (error == 0) return 0;
  errno = error;
  return -1;
}

int unbroken_usleep(useconds_t microseconds) {
  const timespec span{.tv_sec = microseconds / 1'000'000, .tv_nsec = microseconds % 1'000'000 * 1000L};
  return unbroken_nanosleep(&span, nullptr);
}

unsigned unbroken_sleep(unsigned seconds) {
  timespec span{.tv_sec = seconds};
  return unbroken_nanosleep(&span, &span) == 0 ? 0 : static_cast<unsigned>(span.tv_sec);
}

}  // namespace

Substitutes unbroken_sleeps() {
  return {{"clock_nanosleep", reinterpret_cast<void*>(unbroken_clock_nanosleep)},
          {"nanosleep", reinterpret_cast<void*>(unbroken_nanosleep)},
          {"usleep", reinterpret_cast<void*>(unbroken_usleep)},
          {"sleep", reinterpret_cast<void*>(unbroken_sleep)}};
}

}  // namespace tw
