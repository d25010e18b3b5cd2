// The heap of a game's calls. It starts empty for each job, so whatever one match does to it reaches no
// other.
//
// This program's malloc() serves calls from it, and everything else from the C library's heap. Sanitizers
// bring a malloc() of their own, so in their builds it stays unused.
#pragma once

#include "base/bytes.h"

namespace tw::child::call_heap {

/// `outgrown` is called if a call needs more than it holds, or keeps memory in a way that cannot be undone.
/// If that returns, calls use the C library's heap from then on.
void open(void (*outgrown)());
void begin_call();
void end_call();
/// For a write that faulted. Says whether it may be made again.
[[nodiscard]] bool admit(std::uintptr_t address);
[[nodiscard]] bool holds(std::uintptr_t address);
/// A job may leave blocks that its thread-local data leads to, such as scratch memory. The two are forgotten
/// together, so that to the game the next job is on a new thread.
void end_job(std::span<const ByteSpan> thread_locals);
[[nodiscard]] bool has_blocks();
/// No block that is allocated afterwards holds anything that earlier calls wrote.
void wipe();

/// While this is set, each block gets a hidden mapping for good.
void hide_blocks(bool hidden);

}  // namespace tw::child::call_heap
