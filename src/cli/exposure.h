#pragma once

#include <fmt/format.h>

#include "config/mesh_file.h"

namespace tw::cli {

/// What to say of secrets that every user can read, and of files that every user can change.
inline std::vector<std::string> exposures_of(const MeshFile& file, const std::filesystem::path& path) {
  using std::filesystem::perms;
  const auto allows = [](const std::filesystem::path& candidate, perms rights) {
    std::error_code error;
    const perms mode = std::filesystem::status(candidate, error).permissions();
    return !error && (mode & rights) != perms::none;
  };
  std::vector<std::string> exposures;
  const std::set<std::filesystem::path> holders = file.files_with_secrets(path);
  for (const std::filesystem::path& holder : holders) {
    if (!allows(holder, perms::others_read | perms::others_write)) continue;
    exposures.push_back(fmt::format(
        "{0} holds the mesh's secrets, and is open to every user of this machine; run chmod o-rw {0}",
        holder.string()));
  }
  if (!holders.contains(path) && allows(path, perms::others_write))
    exposures.push_back(
        fmt::format("every user of this machine can change {0}; run chmod o-w {0}", path.string()));
  return exposures;
}

}  // namespace tw::cli
