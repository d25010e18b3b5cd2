#pragma once

#include <memory>

#include "base/time.h"
#include "game/game.h"
#include "spec/match_spec.h"

namespace tw {

/// What is fixed about a match, as a seat holds it.
struct Charter {
  MatchId id;
  MatchSpec spec;
  std::shared_ptr<const Game> game;
  /// When tick 0 was due, by this machine's clock. Unlike the match's own clock, it never slips.
  Instant began_at = kNever;
};

}  // namespace tw
