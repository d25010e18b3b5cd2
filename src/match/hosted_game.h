#pragma once

#include "game/direct_host.h"

namespace tw {

/// A game, and where its calls are made.
struct HostedGame {
  /// Outside a relay, a game stands for itself on the caller's thread.
  // NOLINTNEXTLINE(google-explicit-constructor)
  HostedGame(const Game& rules, GameHost& place = DirectHost::of_this_thread(),
             GameHost::Group among = GameHost::kOffBeat)
      : game(&rules), host(&place), group(among) {}

  bool operator==(const HostedGame&) const = default;

  const Game* game;
  GameHost* host;
  GameHost::Group group;
};

}  // namespace tw
