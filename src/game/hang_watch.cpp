#include "game/hang_watch.h"

#include <pthread.h>
#include <unistd.h>

#include "game/call_timer.h"

namespace tw {

HangWatch::HangWatch() {
  count_calls_in(&progress_);
  clockid_t clock{};
  pthread_getcpuclockid(pthread_self(), &clock);
  watcher_ = std::jthread([this, clock, caller = gettid()](const std::stop_token& stop) {
    for (CallTimer timer(caller, clock); !stop.stop_requested();
         std::this_thread::sleep_for(kGameCallTimeMax / 10)) {
      const std::uint32_t count = progress_.count;
      if (count % 2 == 0 || timer.look(count).charged < kGameCallTimeMax) continue;
      if (progress_.overdue.exchange(count) != count) tgkill(getpid(), caller, kOverdueSignal);
    }
  });
}

HangWatch::~HangWatch() {
  count_calls_in(nullptr);
}

}  // namespace tw
