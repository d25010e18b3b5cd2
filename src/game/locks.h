// Follows a module's locks, so that a call which fails leaves as few of them held as can be.
//
// A hung call is abandoned between its locks. The lock of a function's `static` is given up if its
// initialiser fails, as it would be for an exception. A mutex is never released for a call that fails under
// it, since other matches would then compute with data that was half changed.
#pragma once

#include "game/imports.h"

namespace tw {

[[nodiscard]] Substitutes followed_locks();

/// After a failed call. The next one that needs those statics runs their initialisers again.
void abort_initialisers();

}  // namespace tw
