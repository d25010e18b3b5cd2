// Says why a call into a game failed: a crash, an exception, exit() or a hang, and where.
//
// It protects nothing. A relay's games run in processes of their own (game/child), which end at the first
// fault. In a tool the failed call is left by a jump, so that the tool can report it.
#pragma once

#include <atomic>
#include <csignal>
#include <cstdint>
#include <string>

#include "base/time.h"

namespace tw {

/// A call has hung when it has run, or slept, for this long. Time in which it was stopped or waiting for a
/// core does not count.
inline constexpr Duration kGameCallTimeMax = 50ms;
#ifdef TW_THREAD_SANITIZER  // It holds back all but the signals of faults while a game spins.
inline constexpr int kOverdueSignal = SIGSYS;
#else
inline constexpr int kOverdueSignal = SIGXCPU;
#endif
inline constexpr std::size_t kCauseBytesMax = 400;

/// What a thread that calls games shares with whoever times its calls.
struct CallProgress {
  std::atomic<std::uint32_t> count = 0;  ///< Raised as each call begins and ends, and so odd during one.
  /// kOverdueSignal is heeded only while the count is this.
  std::atomic<std::uint32_t> overdue = ~0U;
};

/// `name` is a string literal. Returns whether the call returned.
[[nodiscard]] bool run_guarded(const char* name, void (*call)(const void*), const void* context);

/// Destructors inside `call` may never run.
template <class Call>
[[nodiscard]] bool guarded(const char* name, const Call& call) {
  const auto invoke = [](const void* context) { (*static_cast<const Call*>(context))(); };
  return run_guarded(name, invoke, &call);
}

/// Why this thread's last failed call into a game failed.
std::string& guarded_call_failure();

/// Fails the present call for a `deed` such as "freed memory twice". Returns if there is nobody to blame.
void abandon_call(const char* deed);

/// Has this thread count its calls there, or nowhere.
void count_calls_in(CallProgress* progress);

/// Installs the handlers of faults, also in place of those that a module has installed since.
void reclaim_signals();

/// For a process that exists to run one game.
class Supervisor {
 public:
  /// Returns where on this thread's stack the call is to start, or 0 for where it is.
  virtual std::uintptr_t begin_call() = 0;
  virtual void end_call() = 0;
  /// From a signal handler. Says whether the access that faulted there may be made again.
  virtual bool admit(std::uintptr_t address) = 0;
  /// On the thread that makes the calls, perhaps from a signal handler. Returns only if no job is running.
  virtual void fail(std::string_view cause) = 0;

 protected:
  ~Supervisor() = default;
};

/// From now on this thread makes the process's only calls, and every fault on any thread is the game's.
void supervise(Supervisor& given);

}  // namespace tw
