// The inside of a gateway's process.
#pragma once

namespace tw::gateway {

/// A relay starts its own program again under this name, and `main` must then call run_child().
inline constexpr const char* kProcessName = "tw-gateway";

/// Serves as the relay at its standard input tells it, until that hangs up.
[[noreturn]] void run_child();

/// For good, leaves this thread and those that it starts only what a gateway that is listening needs: no
/// capability, no file, no other process, and no new socket but for UDP. Throws std::system_error.
void confine();

}  // namespace tw::gateway
