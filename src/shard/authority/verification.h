// An authority's account of which ticks other seats have replayed, and found to give its own states.
#pragma once

#include "shard/seat/committed_state.h"

namespace tw {

/// Standbys say how far they agree when the seats change, and when they stop replaying. That is logged, so
/// that it outlives them and the authority. At the end they are asked for the rest, and the result waits a
/// while for their answers.
class Verification {
 public:
  /// Before the referee's first record. What this seat replayed as a standby counts too.
  Verification(ShardContext& context, const Charter& charter, const Group& group, const Leader& leader,
               Referee& referee, const CommittedState& state);

  /// Now and then, and before each record once the match is ending.
  void review(Instant now);

 private:
  /// Others have replayed every tick, and told an outcome.
  [[nodiscard]] bool is_borne_out() const;
  [[nodiscard]] bool has_answered(SeatId seat) const;
  void ask(Tick final_tick);
  void weigh_testimony();

  ShardContext& context_;
  const Charter& charter_;
  const Group& group_;
  const Leader& leader_;
  Referee& referee_;
  const CommittedState& state_;
  Instant next_ask_ = kLongAgo;
  Instant give_up_at_ = kNever;
};

}  // namespace tw
