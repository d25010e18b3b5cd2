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
  /// The same without the comparison, so that a run of records can share one. If it takes any step, it sets
  /// `hash` to what the state should now have. False if the record is malformed.
  [[nodiscard]] bool apply(const Game& game, ByteView payload, std::optional<std::uint32_t>& hash,
                           const std::function<void()>& stepped = {});
  void compare(std::optional<std::uint32_t> hash) { fit = fit && (!hash || hash_state(state) == *hash); }

  void fields(auto& io) { io(ledger, state, fit); }
};

/// `ledger` has its outcome.
MatchResult result_of(const MatchId& match, const MatchSpec& spec, const Game& game, const Ledger& ledger);

}  // namespace tw
