// A game as the rest of Tidewater calls it.
#pragma once

#include <array>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "game/state_memory.h"
#include "tidewater/game.h"

namespace tw {

/// Names one build of a game with one set of options, by content.
using GameVersion = std::array<std::uint8_t, 16>;

/// The owning form of tw_setup.
struct GameSetup {
  struct Player {
    std::uint8_t team = 0;
    Bytes blob;

    void fields(auto& io) { io(team, blob); }
  };

  std::uint64_t seed = 0;
  Bytes blob;
  std::vector<Player> players;

  void fields(auto& io) {
    io(seed, blob, players);
    io.require(!players.empty() && players.size() <= TW_PLAYERS_MAX);
  }
};

/// Safe to share between threads. Each call returns false, or nothing, if the game crashed, hung or
/// broke a limit of game.h in it; whatever it was writing is then garbage.
class Game {
 public:
  /// `table` has been validated, and outlives this.
  Game(const tw_game& table, const GameVersion& version) : table_(table), version_(version) {}

  [[nodiscard]] const tw_game& table() const { return table_; }
  [[nodiscard]] const GameVersion& version() const { return version_; }

  [[nodiscard]] bool marks_writes() const { return table_.marking_step != nullptr; }
  [[nodiscard]] std::size_t block_count() const {
    return (table_.state_bytes + TW_BLOCK_BYTES - 1) / TW_BLOCK_BYTES;
  }

  /// Replaces `state` with that of tick 0. Returns what is wrong, if anything.
  [[nodiscard]] std::optional<std::string> init(const GameSetup& setup, Bytes& state) const;
  [[nodiscard]] std::optional<std::string> init(const GameSetup& setup, StateBytes& state) const;
  /// Replaces the contents of `events`. `marks`, unless empty, is for a marking_step.
  [[nodiscard]] bool step(ByteSpan state, const tw_tick& tick, std::vector<tw_game_event>& events,
                          ByteSpan marks = {}) const;
  /// The same, without copying a large state.
  template <class Item>
  [[nodiscard]] bool step(StateVector<Item>& state, const tw_tick& tick, std::vector<tw_game_event>& events,
                          ByteSpan marks = {}) const {
    return step({reinterpret_cast<std::uint8_t*>(state.data()), table_.state_bytes},
                is_large_state(table_.state_bytes), tick, events, marks);
  }
  /// Zeroes all of `view` first.
  [[nodiscard]] bool view(ByteView state, tw_audience audience, ByteSpan view) const;
  /// Likewise. The table must have one.
  [[nodiscard]] bool public_view(ByteView state, ByteSpan view) const;
  [[nodiscard]] std::optional<bool> is_over(ByteView state) const;
  [[nodiscard]] std::optional<std::string> outcome(ByteView state) const;

  /// Why the last call that failed on this thread did so, such as "step divided by zero".
  [[nodiscard]] static std::string last_failure();

 private:
  [[nodiscard]] bool step(ByteSpan state, bool is_fenced, const tw_tick& tick,
                          std::vector<tw_game_event>& events, ByteSpan marks) const;

  tw_game table_;
  GameVersion version_;
};

/// The games that a relay hosts, in the mesh file's order.
using GameList = std::vector<std::shared_ptr<const Game>>;

}  // namespace tw
