// Which rule hands a match off. docs/api.md explains them.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace tw {

/// Stored results fix these numbers.
enum class HandoffWhy : std::uint8_t {
  kThread,
  kLine,
  kPlayers,
  kWayIn,
  kGame,
  kDrain,
  kAiling,
  kPlacement,
  kLast = kPlacement,
};

constexpr std::string_view name_of(HandoffWhy why) {
  constexpr std::array kNames{"thread", "line", "players", "way_in", "game", "drain", "ailing", "placement"};
  static_assert(kNames.size() == static_cast<std::size_t>(HandoffWhy::kLast) + 1);
  return kNames.at(static_cast<std::size_t>(why));
}

}  // namespace tw
