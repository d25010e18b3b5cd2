// How many child processes this one can have for its games.
#pragma once

#include <cstdint>
#include <filesystem>

namespace tw {

/// They may take half of its open files, and half of the processes that its user and its control groups may
/// have. `root` is where /proc and /sys are found.
std::uint64_t usable_processes(const std::filesystem::path& root = "/");

}  // namespace tw
