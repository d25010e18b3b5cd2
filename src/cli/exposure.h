#pragma once

#include <fmt/format.h>

#include <filesystem>
#include <optional>
#include <string>

namespace tw::cli {

/// What to say of a mesh file that every user can read or write.
inline std::optional<std::string> exposure_of(const std::filesystem::path& mesh_file) {
  using std::filesystem::perms;
  std::error_code error;
  const perms mode = std::filesystem::status(mesh_file, error).permissions();
  if (error || (mode & (perms::others_read | perms::others_write)) == perms::none) return std::nullopt;
  return fmt::format(
      "{0} holds the mesh's secrets, and is open to every user of this machine; run chmod o-rw {0}",
      mesh_file.string());
}

}  // namespace tw::cli
