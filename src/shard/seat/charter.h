#pragma once

#include <memory>

#include "game/game.h"
#include "spec/match_spec.h"

namespace tw {

/// What is fixed about a match, as a seat holds it.
struct Charter {
  MatchId id;
  MatchSpec spec;
  std::shared_ptr<const Game> game;
};

}  // namespace tw
