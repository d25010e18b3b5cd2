// The hash by which seats and recordings check that they have the same state.
#pragma once

#include <bit>
#include <vector>

#include "base/bytes.h"
#include "state/game_table.h"

namespace tw {

/// False in a client library that was built without xxHash.
[[nodiscard]] bool can_hash_states();

/// A bit for each of up to 64 marks. Marks fall at random, so a branch on each would often be mispredicted.
[[nodiscard]] std::uint64_t marked_among(ByteView marks);

/// Calls `visit` with the number of each block that is marked in a map of them.
void for_each_marked(ByteView marks, const auto& visit) {
  constexpr std::size_t kStretch = 64;
  for (std::size_t first = 0; first < marks.size(); first += kStretch) {
    const ByteView stretch = marks.subspan(first, std::min(kStretch, marks.size() - first));
    for (std::uint64_t left = marked_among(stretch); left != 0; left &= left - 1)
      visit(first + std::countr_zero(left));
  }
}

/// Starts to fetch the marked blocks of a state, whose lines would otherwise be missed one after another.
void prefetch_marked(ByteView marks, const void* state);

/// Follows one state as it changes. For a game that marks what it writes, it keeps a hash of each block and
/// reads only the blocks that were marked since the last time. For any other it reads the whole state.
class StateHash {
 public:
  /// A byte for each block, which whoever changes the block must set. Empty unless the game marks.
  [[nodiscard]] ByteSpan marks(const GameTable& game);
  /// It clears the marks.
  [[nodiscard]] std::uint32_t of(const GameTable& game, ByteView state);
  /// The same hash, from every byte.
  [[nodiscard]] static std::uint32_t of_whole(const GameTable& game, ByteView state);

 private:
  Bytes marks_;
  std::vector<std::uint32_t> blocks_;
  std::uint32_t sum_ = 0;
};

/// By which a client knows that it has made a frame as the authority would have. The views are padded.
[[nodiscard]] std::uint32_t hash_of_frame(std::uint32_t head_hash, ByteView head_view,
                                          ByteView confirmed_view);

}  // namespace tw
