// The control groups that limit this process.
#pragma once

#include <filesystem>
#include <string_view>
#include <vector>

namespace tw {

/// The folders of its own group and of all above it. They are those of the unified hierarchy, or else of the
/// older one for a `controller`. `root` is where /proc and /sys are found.
std::vector<std::filesystem::path> control_groups(const std::filesystem::path& root,
                                                  std::string_view controller = "");

}  // namespace tw
