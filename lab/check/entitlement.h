#pragma once

#include "lab/check/facts.h"

namespace tw::check {

inline constexpr int kPublic = -1;

/// Whose view and whose private events a ticket should get. Worked out here afresh, to check the relays'.
struct Entitlement {
  int team = kPublic;
  int player = kPublic;
  int view = kPublic;

  Entitlement(const Facts& facts, tw_audience audience) {
    const std::vector<GameSetup::Player>& players = facts.history.setup.players;
    if (audience.scope == TW_SCOPE_TEAM) team = audience.index;
    if (audience.scope == TW_SCOPE_PLAYER && audience.index < players.size()) {
      player = audience.index;
      team = players[audience.index].team;
    }
    const std::uint32_t scope = facts.game.table().view_scope;
    view = scope == TW_SCOPE_EVERYONE ? 0 : scope == TW_SCOPE_TEAM ? team : player;
  }

  [[nodiscard]] bool hears(tw_audience audience) const {
    return audience.scope == TW_SCOPE_EVERYONE ||
           audience.index == (audience.scope == TW_SCOPE_TEAM ? team : player);
  }
};

}  // namespace tw::check
