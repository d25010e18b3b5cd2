#pragma once

#include <cstddef>

#include "tidewater/game.h"

namespace tw {

/// What a relay's Game and a client's have in common. Each has its own way to call the game, and its own
/// memory for states: a run of states asks it for step(), Vector and State.
class GameTable {
 public:
  explicit GameTable(const tw_game& table) : table_(table) {}

  [[nodiscard]] const tw_game& table() const { return table_; }
  [[nodiscard]] bool marks_writes() const { return table_.marking_step != nullptr; }
  [[nodiscard]] std::size_t block_count() const {
    return (table_.state_bytes + TW_BLOCK_BYTES - 1) / TW_BLOCK_BYTES;
  }

 protected:
  tw_game table_;
};

}  // namespace tw
