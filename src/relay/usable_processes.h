// How many child processes this one can have for its games.
#pragma once

#include <cstdint>
#include <filesystem>

namespace tw {

/// They may take half of its open files, and half of the processes that its user and its control groups may
/// have. `root` is where /proc and /sys are found.
std::uint64_t usable_processes(const std::filesystem::path& root = "/");

/// The kernel doubles a process's table of descriptors when it is full, and the thread that asked waits for
/// some 40 ms meanwhile. This makes it large enough for so many children beforehand.
void make_room_for_children(std::uint64_t count);

}  // namespace tw
