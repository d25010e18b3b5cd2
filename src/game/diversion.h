// Lets a hung call finish what it is doing in the process's libraries, before it is abandoned.
//
// A call that is abandoned inside the allocator leaves it locked or half changed, for every match on the
// thread. So the address at which the library would return to the game is overwritten on the stack.
#pragma once

#include <cstdint>

namespace tw {

/// Whether that is in a module, or in a library that came with one. A signal handler may ask.
[[nodiscard]] bool is_games_code(std::uintptr_t instruction);

/// The unwinder sets itself up at its first use. That must not be in a signal handler, nor halfway through an
/// exception that a module's own copy of it has thrown.
void prepare_unwinder();

/// It is given the place in the game that the library was to return to, and must not return itself.
using Diversion = void (*)(std::uintptr_t instruction);

/// For a signal handler that has interrupted a library. When that returns or throws to the game's code,
/// `diversion` is called instead. Says whether the thread is inside the allocator or the loader.
bool divert_return(Diversion diversion);

/// For the handler of a fault. Returns unless that came of divert_return(), which then does nothing: the game
/// may have wrecked its stack, and some of the C library's arithmetic describes its frames wrongly.
void give_up_diverting();

}  // namespace tw
