// All that a game is given for one tick, as it travels to clients that step the game themselves.
//
// A player's input *follows on* if it is its only one in the tick, and has the next seq and the same size as
// its last in the tick before. Such an input costs one bit, and the prefix that has changed.
#pragma once

#include <span>
#include <vector>

#include "base/wire.h"
#include "protocol/terms.h"

namespace tw {

/// The owning form of tw_tick. What lies past an item's size is zero.
struct TickContents {
  std::vector<tw_presence> presence;
  std::vector<tw_input> inputs;
  std::vector<tw_command> commands;
  std::vector<tw_order> orders;

  void clear();
  /// After any others of its player's.
  void add(const tw_input& input);
  /// Good until this changes.
  [[nodiscard]] tw_tick as_tick(Tick number) const;
  bool operator==(const TickContents& other) const;
};

/// `before` are the inputs of the tick before, or none for a tick that stands alone.
void write_contents(Writer& writer, std::span<const tw_input> before, const tw_tick& tick);
/// It accepts only players below `player_count`, since a game indexes by them.
void read_contents(Reader& reader, std::span<const tw_input> before, std::size_t player_count,
                   TickContents& contents);

}  // namespace tw
