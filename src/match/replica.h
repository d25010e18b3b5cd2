// A match as of one record: its ledger, and the game's state at the seal.
#pragma once

#include <functional>

#include "match/hosted_states.h"
#include "match/ledger.h"

namespace tw {

struct Replica {
  Ledger ledger;
  /// Reading it may fetch it from its host.
  mutable HostedStates state;
  /// The state has matched every hash in the log. If not, the ledger is still right but for its events.
  bool fit = true;

  /// Applies the next record as a standby does: it steps sealed ticks only, and so never rewinds.
  /// Returns the steps taken, or nothing if the record is malformed or the host cannot run the game.
  /// `stepped` is called after each, before the record's hash has been compared.
  [[nodiscard]] std::optional<std::int64_t> replay(const HostedGame& game, ByteView payload,
                                                   const std::function<void()>& stepped = {});
  /// The same for several, whose steps share a job unless there is a `stepped`.
  [[nodiscard]] std::optional<std::int64_t> replay(const HostedGame& game, std::span<const ByteView> payloads,
                                                   const std::function<void()>& stepped = {});

  void fields(auto& io) {
    const ByteView bytes = state.state().value_or(ByteView{});
    Bytes plain(bytes.begin(), bytes.end());
    io(ledger, plain, fit);
    if constexpr (std::remove_reference_t<decltype(io)>::kReading) state = std::move(plain);
  }
};

[[nodiscard]] std::uint64_t hash_of_outcome(const std::string& outcome);

/// `ledger` has its outcome.
MatchResult result_of(const MatchId& match, const MatchSpec& spec, const Game& game, const Ledger& ledger);

}  // namespace tw
