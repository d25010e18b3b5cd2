// The heap of a game's calls. It starts empty for each job, so whatever one match does to it reaches no
// other.
//
// This program's malloc() serves calls from it, and everything else from the C library's heap. Sanitizers
// bring a malloc() of their own, so in their builds it stays unused.
#pragma once

namespace tw::child::call_heap {

/// `outgrown` is called if a call needs more than it holds, or keeps a block, a mapping or a key's value. If
/// that returns, calls use the C library's heap from then on.
void open(void (*outgrown)());
void begin_call();
void end_call();
/// For a call that will never end.
void close();
/// No block that is allocated afterwards holds anything that earlier calls wrote.
void wipe();

/// While this is set, each block gets a hidden mapping for good.
void hide_blocks(bool hidden);

}  // namespace tw::child::call_heap
