// One place in memory at which a match is played, and all that can be observed of it there.
#pragma once

#include "game/check/script.h"
#include "game/fence.h"

namespace tw::rehearsal {

/// Those for whom a relay would make a view, and for each player the index of its own.
struct Audiences {
  Audiences(const tw_game& table, const GameSetup& setup);

  std::vector<tw_audience> all;
  std::vector<std::size_t> of_player;
};

/// A *scene* is one tick's state, events, result and views, end to end and padded as deltas need.
/// Calls throw Flaw if the game fails.
class Stage {
 public:
  Stage(const Game& game, const GameSetup& setup);

  /// Plays tick 0. Throws std::invalid_argument if the game refuses the setup.
  void open();
  void restore(ByteView scene);
  void play(const Turn& turn);

  [[nodiscard]] const Bytes& scene() const { return scene_; }
  [[nodiscard]] bool is_over() const { return over_; }
  [[nodiscard]] const std::string& outcome() const { return outcome_; }
  [[nodiscard]] std::vector<ByteView> players_views() const;

  /// Throws unless the scene is `expected`, with the bytes that differ and `circumstance`.
  void expect(ByteView expected, std::string_view circumstance) const;

 private:
  struct Part {
    std::string name;
    std::size_t offset;
    std::size_t size;
  };
  enum PartIndex : std::size_t { kState, kEvents, kOutcome, kIsOver, kFirstView };

  void require_marks() const;
  void observe();
  void store(std::size_t part, ByteView bytes);
  void require(bool succeeded) const;
  [[noreturn]] void fail(std::string_view flaw) const;

  const Game& game_;
  const GameSetup& setup_;
  const Audiences audiences_;
  InPlace in_place_;  ///< So that each stage has the state at an address of its own.
  Fenced state_;
  Fenced view_;
  std::vector<Part> parts_;
  Bytes scene_;
  Bytes first_state_;
  Bytes marks_;
  std::vector<tw_game_event> events_;
  Turn turn_;
  bool over_ = false;
  std::string outcome_;
};

}  // namespace tw::rehearsal
