// How much memory this process and its children can have.
#pragma once

#include <filesystem>
#include <optional>

#include "control/admission/memory.h"
#include "game_host/leak_watch.h"

namespace tw {

/// By the machine, or by the tightest of its control groups. What other processes hold is not its own to
/// have, but cached files are. Nothing if neither can be read. `root` is where /proc and /sys are found.
std::optional<Memory> usable_memory(const std::filesystem::path& root = "/");
/// Under the limit that is nearest. It is quicker to read, since it does not ask who holds the rest.
FreeMemory free_memory(const std::filesystem::path& root = "/");

}  // namespace tw
