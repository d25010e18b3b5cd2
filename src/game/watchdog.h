// Tells a call that is stuck from one that is merely not being run.
//
// A watched thread numbers its calls, which costs two stores. The watchdog, one thread for the process,
// looks at the numbers every kWatchPeriod and pokes a thread with a signal if it is still in the same
// call. The verdict is the poked thread's own: it adds up the CPU time that it has really had.
#pragma once

#include <pthread.h>

#include <atomic>
#include <csignal>
#include <cstdint>
#include <functional>

#include "base/time.h"

namespace tw {

inline constexpr Duration kWatchPeriod = 10ms;

/// ThreadSanitizer holds back all but the signals of faults until the thread calls the C library, which
/// a stuck one never does. This is the one among them that no game raises.
inline constexpr int kPokeSignal = SIGSYS;

/// Whether a thread that notes its progress has made none for 5 s. Time in which the whole process was
/// stopped does not count.
[[nodiscard]] bool is_any_thread_stuck();

/// Starts it, if no thread has been watched yet.
pthread_t watchdog_thread();

/// Made, used and destroyed by the thread itself.
class WatchedThread {
 public:
  WatchedThread();
  WatchedThread(const WatchedThread&) = delete;
  WatchedThread& operator=(const WatchedThread&) = delete;
  ~WatchedThread();

  void begin_call() { call_.store(++calls_made_, std::memory_order_relaxed); }
  void end_call() { call_.store(kNoCall, std::memory_order_relaxed); }
  /// From the handler of kPokeSignal: the present call is overdue, and is being let finish something.
  void note_reprieve() { reprieved_call_.store(charged_call_, std::memory_order_relaxed); }
  void note_progress() {
    turns_.store(turns_.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
  }

  /// The watchdog calls `notify` on its own thread each time that it finds a call still going on, for no
  /// longer than `limit` of any one call, and `reprieve` more of one that has been given that. When this
  /// returns, it has finished with the one before.
  void on_long_call(std::function<void()> notify, Duration limit, Duration reprieve);

  /// These three are for the handler of kPokeSignal.
  [[nodiscard]] static bool is_poke(const siginfo_t& info);
  [[nodiscard]] static bool found_asleep(const siginfo_t& poke);
  /// Returns the time that the present call is known to have taken.
  Duration charge(const siginfo_t& poke);

 private:
  friend class Watchdog;
  static constexpr std::uint64_t kNoCall = 0;

  const pthread_t thread_;
  const pid_t thread_id_;
  std::atomic<std::uint64_t> call_ = kNoCall;
  std::atomic<std::uint64_t> reprieved_call_ = kNoCall;
  std::uint64_t calls_made_ = 0;
  std::atomic<std::uint64_t> turns_ = 0;

  // The signal handler's.
  std::uint64_t charged_call_ = kNoCall;
  Duration charged_{};
  Duration cpu_at_last_poke_{};
};

}  // namespace tw
