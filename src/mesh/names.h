// What a relay or a site may be called.
#pragma once

#include <algorithm>
#include <string_view>

namespace tw {

inline constexpr std::size_t kMeshNameBytesMax = 48;

constexpr bool is_mesh_name(std::string_view name) {
  const auto is_allowed = [](char c) {
    return (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z') || (c >= '0' && c <= '9') || c == '-' ||
           c == '_' || c == '.';
  };
  return !name.empty() && name.size() <= kMeshNameBytesMax && std::ranges::all_of(name, is_allowed) &&
         name.front() != '.';
}

}  // namespace tw
