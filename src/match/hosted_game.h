#pragma once

#include "game/direct_host.h"

namespace tw {

/// A game, and where its calls are made.
struct HostedGame {
  /// Outside a relay, a game stands for itself on the caller's thread.
  // NOLINTNEXTLINE(google-explicit-constructor)
  HostedGame(const Game& rules, GameHost& place = DirectHost::of_this_thread(),
             GameHost::Group among = GameHost::kOffBeat, const MatchId& its_match = {})
      : game(&rules), host(&place), group(among), match(its_match) {}

  [[nodiscard]] std::unique_ptr<GameHost::Slot> open() const {
    std::unique_ptr<GameHost::Slot> slot = host->open(*game, group);
    if (match != MatchId{}) slot->join(match);
    return slot;
  }

  bool operator==(const HostedGame&) const = default;

  const Game* game;
  GameHost* host;
  GameHost::Group group;
  MatchId match;  ///< If the calls are a seat's.
};

}  // namespace tw
