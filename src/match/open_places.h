// Which place a newcomer gets, and what its coming means for where the match belongs.
#pragma once

#include "match/ledger.h"

namespace tw {

inline constexpr PlayerIndex kNoPlace = 255;

/// The bound on replacements or tickets that the order would pass, if it were about that place.
std::optional<OrderRefusal> limit_met_by(const BackendOrder& order, PlayerIndex place, const Ledger& ledger);

bool can_fill(const BackendOrder& fill, PlayerIndex place, const Ledger& ledger);

/// The place that this fill has had, or else the one that it should have, or kNoPlace. One that never had a
/// player goes first, since a kicked player may yet be let back. Last goes one that awaits another order, for
/// which the fill must wait.
PlayerIndex place_for(const BackendOrder& fill, const Ledger& ledger, const GameSetup& setup);

/// Puts the newcomers' round trips in place of their predecessors', and ranks the sites again. It may be
/// repeated.
void follow_newcomers(MatchSpec& spec, const OrderBook& book);

}  // namespace tw
