// Keeps a module's calls asleep for as long as they ask, or until a signal of the game's own.
//
// The watchdog's signal wakes a call that sleeps. One that then returned would never be found to hang.
#pragma once

#include "game/imports.h"

namespace tw {

/// Outside a guarded call they are the C library's own.
[[nodiscard]] Substitutes unbroken_sleeps();

}  // namespace tw
