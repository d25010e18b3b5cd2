// What a game could learn from its process, or change in it, beside its own memory. Each is the same for
// every call, so that a result depends neither on the machine nor on which other games are loaded.
#pragma once

#include <cstddef>

namespace tw {

inline constexpr std::size_t kGameStackBytes = 8 << 20;

/// Threads that start from now on get a stack of that size, whatever `ulimit -s` says. So does the main
/// thread, if the hard limit allows.
void fix_stack_sizes();

/// Gives this thread the floating-point mode with which a program starts: IEEE 754, rounding to the nearest.
void reset_float_mode();

/// Gives this thread the C locale, whatever the process has.
void use_plain_locale();

/// Puts back the working folder, the locale, the floating-point mode and the handlers of faults, which a
/// module's start-up code may have changed.
class KeptSurroundings {
 public:
  KeptSurroundings();
  KeptSurroundings(const KeptSurroundings&) = delete;
  KeptSurroundings& operator=(const KeptSurroundings&) = delete;
  ~KeptSurroundings();

 private:
  int folder_;
};

}  // namespace tw
