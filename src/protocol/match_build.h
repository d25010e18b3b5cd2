// The build of a game that a match runs, as its tickets name it.
#pragma once

#include <array>
#include <cstdint>
#include <string>

#include "tidewater/game.h"

namespace tw {

struct MatchBuild {
  static constexpr std::size_t kNameBytesMax = 32;

  std::string game;  ///< Empty if the ticket names no build, as none of 0.7 and earlier does.
  std::array<std::uint8_t, 16> version{};
  std::uint32_t dialect = 0;

  bool operator==(const MatchBuild&) const = default;
  void fields(auto& io) {
    io(game, version, dialect);
    io.require(game.size() <= kNameBytesMax);
  }
};

/// A table of an earlier ABI has padding in that place, or ends before it.
inline std::uint32_t dialect_of(const tw_game& table) {
  return table.abi >= 5 && table.struct_bytes >= sizeof(tw_game) ? table.dialect : 0;
}

}  // namespace tw
