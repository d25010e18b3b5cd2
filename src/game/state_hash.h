// The hash by which seats and recordings check that they have the same state.
#pragma once

#include <cstring>
#include <vector>

#include "game/game.h"

namespace tw {

/// Calls `visit` with the number of each block that is marked in a map of them.
void for_each_marked(ByteView marks, const auto& visit) {
  using Stretch = std::uint64_t;
  for (std::size_t first = 0; first < marks.size(); first += sizeof(Stretch)) {
    const std::size_t end = std::min(first + sizeof(Stretch), marks.size());
    Stretch any = 1;
    if (end - first == sizeof any) std::memcpy(&any, &marks[first], sizeof any);
    for (std::size_t block = first; any != 0 && block < end; ++block) {
      if (marks[block] != 0) visit(block);
    }
  }
}

/// Follows one state as it changes. For a game that marks what it writes, it keeps a hash of each block and
/// reads only the blocks that were marked since the last time. For any other it reads the whole state.
class StateHash {
 public:
  /// A byte for each block, which whoever changes the block must set. Empty unless the game marks.
  [[nodiscard]] ByteSpan marks(const Game& game);
  /// It clears the marks.
  [[nodiscard]] std::uint32_t of(const Game& game, ByteView state);
  /// The same hash, from every byte.
  [[nodiscard]] static std::uint32_t of_whole(const Game& game, ByteView state);

 private:
  Bytes marks_;
  std::vector<std::uint32_t> blocks_;
  std::uint32_t sum_ = 0;
};

}  // namespace tw
