// A match as of one record: its ledger, and the game's state at the seal.
#pragma once

#include <functional>

#include "game/game.h"
#include "match/ledger.h"

namespace tw {

std::uint32_t hash_state(ByteView state);

struct Replica {
  Ledger ledger;
  Bytes state;
  /// The state has matched every hash in the log. If not, the ledger is still right but for its events.
  bool fit = true;

  /// Applies the next record as a standby does: it steps sealed ticks only, and so never rewinds.
  /// Returns the steps taken, or nothing if the record is malformed.
  /// `stepped` is called after each, before the record's hash has been compared.
  [[nodiscard]] std::optional<std::int64_t> replay(const Game& game, ByteView payload,
                                                   const std::function<void()>& stepped = {});

  void fields(auto& io) { io(ledger, state, fit); }
};

/// `ledger` has its outcome.
MatchResult result_of(const MatchId& match, const MatchSpec& spec, const Game& game, const Ledger& ledger);

}  // namespace tw
