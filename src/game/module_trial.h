// Loading a module in a process of its own first, where a crash costs nothing.
//
// That process is this program, started again. A fork would share a relay's sockets, stall its shards while
// their memory was copied, and inherit locks that other threads held.
#pragma once

#include <optional>
#include <string>

namespace tw {

/// Part of the refusal of a module that ended its process.
inline constexpr std::string_view kDiedLoading = "as it loaded";

/// Loads the module at this path, and returns what is wrong with it, or "".
using TrialLoad = std::string (*)(const std::string& path, const std::string& options);

/// `copy` is a descriptor of the module. Returns why it cannot be loaded, if it cannot.
[[nodiscard]] std::optional<std::string> try_apart(int copy, const std::string& options);

/// To be called before main(). In a process that try_apart() started, it calls `load` and never returns.
void serve_trial(int argc, char** argv, TrialLoad load);

}  // namespace tw
