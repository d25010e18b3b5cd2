// How a seat that has lost its group finds out whether anybody can still need its vote.
//
// Its own seating may be out of date, so the death of the seats that it knows proves nothing: others may have
// taken their places, and count on it. Nor does any silence. It is spare only when every relay that can hold
// a seat has just said what it holds, and none of those seats could be elected in a seating that has it.
// They must also agree on which relays those are: one that our mesh file lacks may be new, and not gone.
//
// Nobody knows which joined relays there are: one that is cut off is forgotten once all who knew of it have
// restarted. So in a mesh that has had any, that proof cannot be had, and the seat stays.
#pragma once

#include <map>

#include "shard/context.h"

namespace tw {

class RollCall {
 public:
  RollCall(ShardContext& context, const MatchId& match, const Group& group)
      : context_(context), match_(match), group_(group) {}

  /// What a shard answers. `group` is that of its seat in the match, or null.
  [[nodiscard]] static between::Present answer(const between::Call& call, const MeshView& view,
                                               const Group* group);

  /// About once a second.
  void review(Instant now);
  void hear(RelayId from, const between::Present& present);
  /// The homes have shown that the match has no use for the seat. Like all else here, that holds only until
  /// an authority is next heard.
  void note_left_over() { left_over_ = true; }
  [[nodiscard]] bool is_left_over() const { return left_over_; }
  /// Once true, it stays so.
  [[nodiscard]] bool is_spare() const { return spare_; }
  /// An authority that this recruit has never heard from has committed a seating without it, which no seating
  /// of an earlier one can follow.
  [[nodiscard]] bool is_passed_over() const;

 private:
  [[nodiscard]] bool is_recruit() const { return !group_.log().seating().has(group_.self()); }
  /// A seat whose relay has not answered counts as alive.
  [[nodiscard]] bool could_win_with_us(const between::Present& candidate) const;
  void call(RelayId relay, Instant now);

  ShardContext& context_;
  const MatchId& match_;
  const Group& group_;
  std::map<RelayId, between::Present> answers_;  ///< Ours too.
  bool spare_ = false;
  bool left_over_ = false;
};

}  // namespace tw
