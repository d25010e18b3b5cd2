// Loading a module in a process of its own first, where a crash costs nothing.
//
// That process is this program, started again. A fork would share a relay's sockets, stall its shards while
// their memory was copied, and inherit locks that other threads held.
#pragma once

#include <optional>
#include <span>
#include <string>

namespace tw {

/// Part of the refusal of a module that ended its process.
inline constexpr std::string_view kDiedLoading = "as it loaded";

/// Loads the module at this path, and returns what is wrong with it, or "". Of an `earlier` version, only
/// what keeps it out of the process counts as wrong.
using TrialLoad = std::string (*)(const std::string& path, const std::string& options, bool earlier);

struct TrialModule {
  int copy;  ///< A descriptor of the module.
  std::string options;
};

struct TrialVerdict {
  std::optional<std::string> failure;  ///< Why it cannot be loaded, if it cannot.
  bool brings_libraries = false;       ///< It loaded one that the program does not start with.
};

/// Loads them in this order into one new process. All but the last are earlier versions.
[[nodiscard]] TrialVerdict try_apart(std::span<const TrialModule> modules);

/// To be called before main(). In a process that try_apart() started, it calls `load` and never returns.
void serve_trial(int argc, char** argv, TrialLoad load);

}  // namespace tw
