// A match as of one record: its ledger, and the game's state at the seal.
#pragma once

#include <functional>

#include "game/state_hash.h"
#include "match/ledger.h"

namespace tw {

struct Replica {
  Ledger ledger;
  StateBytes state;
  /// The state has matched every hash in the log. If not, the ledger is still right but for its events.
  bool fit = true;
  /// Whoever changes the state but by replay must mark the change in it, or replace it.
  StateHash hash{};

  /// Applies the next record as a standby does: it steps sealed ticks only, and so never rewinds.
  /// Returns the steps taken, or nothing if the record is malformed.
  /// `stepped` is called after each, before the record's hash has been compared.
  [[nodiscard]] std::optional<std::int64_t> replay(const Game& game, ByteView payload,
                                                   const std::function<void()>& stepped = {});

  void fields(auto& io) {
    Bytes plain(state.begin(), state.end());
    io(ledger, plain, fit);
    if constexpr (std::remove_reference_t<decltype(io)>::kReading) state = std::move(plain);
  }
};

[[nodiscard]] std::uint64_t hash_of_outcome(const std::string& outcome);

/// `ledger` has its outcome.
MatchResult result_of(const MatchId& match, const MatchSpec& spec, const Game& game, const Ledger& ledger);

}  // namespace tw
