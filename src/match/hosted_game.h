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

  struct Refusal {
    std::string why;
    bool by_game = true;  ///< If not, the host could not run it.
  };
  /// Replaces `state` with that of tick 0, unless it refuses.
  [[nodiscard]] std::optional<Refusal> init(const GameSetup& setup, Bytes& state) const;

  bool operator==(const HostedGame&) const = default;

  const Game* game;
  GameHost* host;
  GameHost::Group group;
};

}  // namespace tw
