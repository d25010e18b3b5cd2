#include "game/watchdog.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <map>
#include <mutex>
#include <thread>
#include <utility>

#include "base/check.h"

namespace tw {
namespace {

constexpr Duration kStuckAfter = 5s;

constinit std::atomic<bool> any_stuck = false;

/// A poke's value.
enum Sighting : int { kRunnable = 0x7477'0001, kAsleep };

/// Waiting for a lock or the like. Stopped, runnable and waiting for a page are other states.
bool is_asleep(pid_t thread_id) {
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/self/task/{}/stat", thread_id)), line);
  const std::size_t name_end = line.rfind(')');
  return name_end != std::string::npos && line.compare(name_end, 3, ") S") == 0;
}

Duration thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace

class Watchdog {
 public:
  /// Never destroyed: threads may call games while the process exits.
  static Watchdog& instance() {
    static auto* const watchdog = new Watchdog;
    return *watchdog;
  }

  pthread_t thread() { return thread_.native_handle(); }

  void watch(const WatchedThread& thread, std::function<void()> notify = {}, Duration limit = {},
             Duration reprieve = {}) {
    const std::scoped_lock lock(mutex_);
    watches_[&thread] = {.notify = std::move(notify), .limit = limit, .reprieve = reprieve};
  }

  void forget(const WatchedThread& thread) {
    const std::scoped_lock lock(mutex_);
    watches_.erase(&thread);
  }

 private:
  struct Watch {
    std::function<void()> notify;
    Duration limit{};
    Duration reprieve{};
    std::uint64_t last_call = WatchedThread::kNoCall;
    Duration seen_for{};
    std::uint64_t last_turn = 0;
    Duration still_for{};
  };

  /// Its thread is born deaf, so that it never takes a signal that the program is waiting for.
  Watchdog() {
    sigset_t all;
    sigset_t before;
    sigfillset(&all);
    TW_CHECK(pthread_sigmask(SIG_SETMASK, &all, &before) == 0);
    thread_ = std::thread([this] { patrol(); });
    TW_CHECK(pthread_sigmask(SIG_SETMASK, &before, nullptr) == 0);
  }

  void look_for_progress() {
    Duration longest{};
    for (auto& [thread, watch] : watches_) {
      const std::uint64_t turn = thread->turns_.load(std::memory_order_relaxed);
      const bool still = std::exchange(watch.last_turn, turn) == turn && turn != 0;
      watch.still_for = still ? watch.still_for + kWatchPeriod : Duration{};
      longest = std::max(longest, watch.still_for);
    }
    any_stuck.store(longest >= kStuckAfter, std::memory_order_relaxed);
  }

  [[noreturn]] void patrol() {
    pthread_setname_np(pthread_self(), "game-watchdog");
    for (;;) {
      std::this_thread::sleep_for(kWatchPeriod);
      const std::scoped_lock lock(mutex_);
      look_for_progress();
      for (auto& [thread, watch] : watches_) {
        const std::uint64_t call = thread->call_.load(std::memory_order_relaxed);
        const bool goes_on = std::exchange(watch.last_call, call) == call && call != WatchedThread::kNoCall;
        watch.seen_for = goes_on ? watch.seen_for + kWatchPeriod : Duration{};
        if (!goes_on) continue;
        const bool reprieved = thread->reprieved_call_.load(std::memory_order_relaxed) == call;
        if (watch.notify && watch.seen_for <= watch.limit + (reprieved ? watch.reprieve : Duration{}))
          watch.notify();
        const sigval sighting{.sival_int = is_asleep(thread->thread_id_) ? kAsleep : kRunnable};
        pthread_sigqueue(thread->thread_, kPokeSignal, sighting);
      }
    }
  }

  std::thread thread_;
  std::mutex mutex_;
  std::map<const WatchedThread*, Watch> watches_;
};

bool is_any_thread_stuck() {
  return any_stuck.load(std::memory_order_relaxed);
}

pthread_t watchdog_thread() {
  return Watchdog::instance().thread();
}

WatchedThread::WatchedThread() : thread_(pthread_self()), thread_id_(gettid()) {
  Watchdog::instance().watch(*this);
}

WatchedThread::~WatchedThread() {
  Watchdog::instance().forget(*this);
}

void WatchedThread::on_long_call(std::function<void()> notify, Duration limit, Duration reprieve) {
  Watchdog::instance().watch(*this, std::move(notify), limit, reprieve);
}

bool WatchedThread::is_poke(const siginfo_t& info) {
  return info.si_signo == kPokeSignal && info.si_code == SI_QUEUE && info.si_pid == getpid();
}

bool WatchedThread::found_asleep(const siginfo_t& poke) {
  return poke.si_value.sival_int == kAsleep;
}

/// The CPU clock alone could be fooled: a virtual machine that is paused may charge the whole pause to
/// whichever thread was running. But pokes that are not handled merge into one, so capping what each
/// may add means that only a thread which really runs, period after period, builds up a charge.
Duration WatchedThread::charge(const siginfo_t& poke) {
  const Duration cpu = thread_cpu_time();
  const Duration used = cpu - std::exchange(cpu_at_last_poke_, cpu);
  const std::uint64_t call = call_.load(std::memory_order_relaxed);
  if (std::exchange(charged_call_, call) != call || call == kNoCall) return charged_ = {};
  return charged_ += found_asleep(poke) ? kWatchPeriod : std::min(used, 2 * kWatchPeriod);
}

}  // namespace tw
