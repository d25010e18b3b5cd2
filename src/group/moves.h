// What a match remembers of its moves away from trouble. Each authority's release hands it on.
#pragma once

#include <array>
#include <cstdint>
#include <tuple>

namespace tw {

/// What an authority can find out from one match, before there is any verdict on its machine.
enum class Trouble : std::uint8_t { kThread, kLine, kPlayers, kWayIn };
inline constexpr std::size_t kTroubles = 4;

struct Moves {
  struct Record {
    std::uint8_t count = 0;
    bool in_vain = false;  ///< Nothing has shown yet that the last one helped.

    bool operator==(const Record&) const = default;
    void fields(auto& io) { io(count, in_vain); }
  };

  std::array<Record, kTroubles> by_trouble{};

  [[nodiscard]] Record& of(Trouble trouble) { return by_trouble[static_cast<std::size_t>(trouble)]; }
  bool operator==(const Moves&) const = default;
  void fields(auto& io) { std::apply(io, by_trouble); }
};

}  // namespace tw
