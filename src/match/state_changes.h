// A run of states of a game that marks what it writes, kept as the changes from each to the next.
#pragma once

#include <array>

#include "base/footprint.h"
#include "base/recycler.h"
#include "game/state_hash.h"

namespace tw {

/// The game steps one state in place. A change is an exclusive or, which takes a state either forward or
/// back. So time and memory follow what changes, however large the state is and however long commits stall.
class StateChanges {
 public:
  StateChanges(const Game& game, ByteView state);

  /// Makes state `at` from the one before it, and drops any after it. False if the game failed.
  [[nodiscard]] bool step(std::size_t at, const tw_tick& tick);
  void forget(std::size_t count);

  /// Good until the next call of any kind.
  [[nodiscard]] ByteView state(std::size_t at) const;
  [[nodiscard]] std::uint32_t hash(std::size_t at) const { return saved_[at].hash; }
  [[nodiscard]] std::span<const tw_game_event> emitted(std::size_t at) const { return saved_[at].emitted; }

  void trace(Footprint& footprint, std::size_t sealing) const;

 private:
  using Line = std::array<std::uint64_t, 8>;
  struct Change {
    std::uint64_t line = 0;
    Line bits{};
  };
  struct Saved {
    std::vector<Change> changes;  ///< From the state before.
    std::vector<tw_game_event> emitted;
    std::uint32_t hash = 0;
  };

  void rewind_to(std::size_t at);
  void note_changes(std::size_t block, Saved& next);
  void move_cursor(std::size_t at) const;

  const Game& game_;
  Recycler<Saved> saved_;
  std::size_t head_ = 0;
  StateVector<Line> stepped_;  ///< State head_.
  std::vector<Line> before_;   ///< The same, but the game does not write to it.
  StateHash hash_;             ///< Of stepped_.
  /// For reading any other state. Readers ask for the sealed and the confirmed one, which are close together.
  mutable std::vector<Line> cursor_;
  mutable std::size_t cursor_at_ = 0;
};

}  // namespace tw
