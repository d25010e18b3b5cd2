// Calls into a game that come back even if the game crashes, throws, exits or never returns.
//
// A signal handler jumps back to the start of the call. That is sound because a game's calls are pure:
// one that is abandoned has changed nothing but the memory that it was given. The guard is no sandbox.
// It cannot undo a stray write that did not fault, or release a mutex of the game's.
//
// The first call installs the handlers and starts the watchdog's thread. A signal that no game caused
// goes to the handler that was there before, or ends the process as it would have.
#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "base/time.h"

namespace tw {

/// A call is abandoned when it has run, or slept, for this long. Time in which the thread was stopped
/// or waiting for a core does not count.
inline constexpr Duration kGameCallTimeMax = 50ms;

/// An overdue call is reprieved, so that it can let go of its locks and then get out of a library, for so
/// long at most. Only the allocator and the loader get longer.
inline constexpr Duration kReprieveMax = 100ms;

enum class Deadline : bool { kNone, kEnforced };

/// `name` is a string literal. Returns whether the call returned.
[[nodiscard]] bool run_guarded(const char* name, void (*call)(const void*), const void* context,
                               Deadline deadline);

/// Destructors inside `call` may never run.
template <class Call>
[[nodiscard]] bool guarded(const char* name, const Call& call, Deadline deadline = Deadline::kEnforced) {
  const auto invoke = [](const void* context) { (*static_cast<const Call*>(context))(); };
  return run_guarded(name, invoke, &call, deadline);
}

/// Fails the call that this thread is in, for a `deed` that is a string literal. Returns if there is none.
void abandon_call(const char* deed, std::uintptr_t instruction);

[[nodiscard]] bool is_in_call();
/// How often the watchdog's signal has interrupted this thread's calls.
[[nodiscard]] unsigned pokes_taken();

/// A module is about to take a lock at `instruction`, or has let go of one there. An overdue call that holds
/// no other is abandoned instead.
void note_locking(std::uintptr_t instruction);
void note_unlocked(std::uintptr_t instruction);

/// A module's call has taken so many bytes of the heap, or has given them back if that is negative.
void note_allocation(std::int64_t bytes);

/// Whether this thread's call is overdue and holds much memory. It should then be refused more, as from
/// `instruction`, so that its destructors run. It fails whatever it does next.
[[nodiscard]] bool starve_call(std::uintptr_t instruction);

/// Whether a call of this thread's has been starved since it last asked.
[[nodiscard]] bool take_news_of_starving();

/// Installs the guard's handlers, also in place of those that a module has installed since.
void reclaim_signals();

/// Has another thread call `notify` every 10 ms while a call of this thread's drags on, until that call is
/// due to be abandoned, or for kReprieveMax more if it is reprieved. What it uses must outlive this thread.
void on_long_call(std::function<void()> notify);

/// From the first time that a thread calls this, it counts as stuck whenever it has not done so for a while.
/// See is_any_thread_stuck().
void note_progress();

/// Why this thread's last failed call into a game failed.
std::string& guarded_call_failure();

}  // namespace tw
