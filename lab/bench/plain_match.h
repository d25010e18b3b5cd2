// A match as a plain server runs it: one step a tick, with whatever inputs came since the last.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "game/game.h"

namespace tw::bench {

inline constexpr std::size_t kPlayersPerMatch = 10;
inline constexpr std::int64_t kTickRate = 60;

struct PlainGame {
  std::shared_ptr<const Game> game;
  std::string setup;

  /// Skyline Brawl, without an end.
  static PlainGame brawl();
};

/// Its calls throw std::runtime_error if the game fails.
class PlainMatch {
 public:
  PlainMatch(const PlainGame& game, std::uint64_t seed);

  void take(std::size_t player, ByteView input);
  /// Returns the view, which is good until the next step.
  ByteView step();

 private:
  const Game& game_;
  StateBytes state_;
  Bytes view_;
  std::uint32_t tick_ = 0;
  std::vector<tw_presence> joining_;
  std::array<tw_input, kPlayersPerMatch> latest_{};
};

/// What the game's bots did in one match, by tick and player. Players replay it, since they get too little
/// state to decide.
using InputTape = std::vector<std::array<Bytes, kPlayersPerMatch>>;
InputTape record_inputs(const PlainGame& game);

}  // namespace tw::bench
