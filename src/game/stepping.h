// Walks a hung call out of the process's libraries, an instruction at a time, before it is abandoned.
//
// A call that is abandoned inside the allocator leaves it locked or half changed, for every match on the
// thread. These are for signal handlers, and work on the context that a handler is given.
#pragma once

#include <ucontext.h>

namespace tw {

/// Whether the thread is in a module, or in a library that came with one.
[[nodiscard]] bool is_in_games_code(const ucontext_t& context);

/// Asks for a SIGTRAP after the next instruction, unless that one is unfit to be stepped.
void step_once(ucontext_t& context);
void stop_stepping(ucontext_t& context);

}  // namespace tw
