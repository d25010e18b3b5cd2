// A game as the rest of Tidewater calls it.
#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/footprint.h"
#include "game/state_memory.h"
#include "state/game_setup.h"
#include "state/game_table.h"
#include "tidewater/game.h"

namespace tw {

/// Names one build of a game with one set of options, by content.
using GameVersion = std::array<std::uint8_t, 16>;

/// A module that other processes run for this one: see game_host/build.h.
struct Build {
  Bytes image;
  std::string options;
  /// What a copy of a match costs beside its states, for a process of its own. A mean over its matches.
  std::atomic<std::size_t> process_bytes = 0;
  std::atomic<double> processes = 0;  ///< The share of its matches that have one.
  bool starts_slowly = false;         ///< Each of its processes must load the module.
};

/// Safe to share between threads. Each call returns false, or nothing, if the game crashed, hung or
/// broke a limit of game.h in it; whatever it was writing is then garbage.
class Game : public GameTable {
 public:
  template <class Item>
  using Vector = StateVector<Item>;
  using State = StateBytes;

  /// `table` has been validated, and outlives this.
  /// So does `build`. A game that has one cannot be called in this process.
  Game(const tw_game& table, const GameVersion& version, Build* build = nullptr)
      : GameTable(table), version_(version), build_(build) {}

  [[nodiscard]] const GameVersion& version() const { return version_; }
  [[nodiscard]] Build* build() const { return build_; }
  /// The module's file and options, from which load_build() makes the same game. Empty without a build.
  [[nodiscard]] ByteView image() const { return build_ != nullptr ? build_->image : ByteView{}; }
  [[nodiscard]] std::string_view options() const {
    return build_ != nullptr ? build_->options : std::string_view{};
  }
  [[nodiscard]] std::size_t process_bytes() const {
    return build_ != nullptr ? build_->process_bytes.load() : 0;
  }
  [[nodiscard]] double processes() const { return build_ != nullptr ? build_->processes.load() : 0; }

  /// Replaces `state` with that of tick 0. Returns what is wrong, if anything.
  [[nodiscard]] std::optional<std::string> init(const GameSetup& setup, Bytes& state) const;
  [[nodiscard]] std::optional<std::string> init(const GameSetup& setup, StateBytes& state) const;
  /// Replaces the contents of `events`. `marks`, unless empty, is for a marking_step.
  [[nodiscard]] bool step(ByteSpan state, const tw_tick& tick, std::vector<tw_game_event>& events,
                          ByteSpan marks = {}) const;
  /// The same, without copying the state.
  template <class Item>
  [[nodiscard]] bool step(StateVector<Item>& state, const tw_tick& tick, std::vector<tw_game_event>& events,
                          ByteSpan marks = {}) const {
    return step({reinterpret_cast<std::uint8_t*>(state.data()), table_.state_bytes}, true, tick, events,
                marks);
  }
  /// Zeroes all of `view` first.
  [[nodiscard]] bool view(ByteView state, tw_audience audience, ByteSpan view) const;
  /// Likewise. The table must have one.
  [[nodiscard]] bool public_view(ByteView state, ByteSpan view) const;
  /// Either, or the public one if there is no audience, where the game wrote it. Good until the next call.
  [[nodiscard]] std::optional<ByteView> view(ByteView state, std::optional<tw_audience> audience) const;
  [[nodiscard]] std::optional<bool> is_over(ByteView state) const;
  [[nodiscard]] std::optional<std::string> outcome(ByteView state) const;

  /// What a step and a view touch on this thread, beside the game's own memory.
  void trace(Footprint& footprint) const;

  /// Why the last call that failed on this thread did so, such as "step divided by zero".
  [[nodiscard]] static std::string last_failure();

 private:
  [[nodiscard]] bool step(ByteSpan state, bool has_spare, const tw_tick& tick,
                          std::vector<tw_game_event>& events, ByteSpan marks) const;

  GameVersion version_;
  Build* build_;
};

/// The games that a relay hosts, in the mesh file's order.
using GameList = std::vector<std::shared_ptr<const Game>>;

}  // namespace tw
