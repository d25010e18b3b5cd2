// A run of states of a game that marks what it writes, kept as the changes from each to the next.
#pragma once

#include <array>

#include "base/recycler.h"
#include "game/state_hash.h"
#include "game/state_run.h"

namespace tw {

/// The game steps one state in place. A change is an exclusive or, which takes a state either forward or
/// back. So time and memory follow what changes, however large the state is and however long commits stall.
class StateChanges final : public StateRun {
 public:
  StateChanges(const Game& game, ByteView state);

  std::optional<std::uint32_t> step(std::size_t at, const tw_tick& tick,
                                    std::vector<tw_game_event>& events) override;
  std::optional<std::uint32_t> rewind(std::size_t at) override;
  void forget(std::size_t count) override;
  ByteView state(std::size_t at) override;
  ByteView hashed_state(std::size_t at) override;

 private:
  using Line = std::array<std::uint64_t, 8>;
  struct Change {
    std::uint64_t line = 0;
    Line bits{};
  };
  using Changes = std::vector<Change>;

  void note_changes(std::size_t block, Changes& changes);
  void move_cursor(std::size_t at);
  [[nodiscard]] ByteView state_in(const StateVector<Line>& lines) const;

  const Game& game_;
  Recycler<Changes> changes_;  ///< For each state, from the one before.
  std::size_t head_ = 0;
  StateVector<Line> stepped_;  ///< State head_.
  StateVector<Line> before_;   ///< The same, but the game does not write to it.
  StateHash hash_;  ///< Of before_, so a write that the game leaves unmarked does not pass for damage.
  /// For reading any other state. Readers ask for the sealed and the confirmed one, which are close together.
  StateVector<Line> cursor_;
  std::optional<std::size_t> cursor_at_;  ///< Nothing while it is not kept up.
  std::size_t unread_changes_ = 0;        ///< Made to it since it was last read.
};

}  // namespace tw
