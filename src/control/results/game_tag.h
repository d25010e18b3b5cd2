// Stands for a game's name where there is no room for that. Marks of expired results store it.
#pragma once

#include "mesh/scatter.h"

namespace tw {

using GameTag = std::uint32_t;
inline constexpr GameTag kUnknownGame = 0;

constexpr GameTag game_tag_of(std::string_view name) {
  return name.empty() ? kUnknownGame : static_cast<GameTag>(1 + scatter_text(name) % INT32_MAX);
}

}  // namespace tw
