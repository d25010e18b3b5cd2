// How an authority passes on a match whose game diverges.
#pragma once

#include "shard/authority/membership.h"
#include "shard/seat/committed_state.h"

namespace tw {

/// No standby of such a game can be trusted to replay a single tick. So play stops, the standbys are sent the
/// state at the seal, and the first that has it is the heir, with nothing to replay.
class Standstill {
 public:
  Standstill(Leader& leader, const Membership& membership, Referee& referee, const CommittedState& state);

  /// Stops play while that is `wanted` and could help, and otherwise lets it go on. Returns the heir, once
  /// there is one.
  [[nodiscard]] const Leader::Standby* review(bool wanted, Instant now);

 private:
  [[nodiscard]] bool could_lead(const Leader::Standby& standby) const;

  Leader& leader_;
  const Membership& membership_;
  Referee& referee_;
  const CommittedState& state_;
  Instant give_up_at_ = kNever;
  Instant next_try_ = kLongAgo;
  Duration rest_;  ///< After a try that fails. It doubles.
  std::optional<LogIndex>
      seed_;  ///< A snapshot of this record, or of a later one, has the state at the seal.
};

}  // namespace tw
