// How much CPU this process can have, which may be far less than it has threads.
#pragma once

#include <filesystem>
#include <span>
#include <vector>

namespace tw {

/// Those that the calling thread may run on. None on a machine with over 1,024.
std::vector<int> allowed_cpus();

/// The CPUs that its shards are `pinned` to, or else those that the calling thread may run on. Less if one of
/// its control groups has a quota. `root` is where /proc and /sys are found.
double usable_cores(std::span<const int> pinned, const std::filesystem::path& root = "/");

}  // namespace tw
