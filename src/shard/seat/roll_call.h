// How a seat that has lost its group finds out whether anybody can still need its vote.
//
// Its own seating may be out of date, so the death of the seats that it knows proves nothing: others may have
// taken their places, and count on it. Nor does any silence. It is spare only when every relay that can hold
// a seat has just said what it holds, and none of those seats could be elected in a seating that has it.
// They must also agree on which relays those are: one that our mesh file lacks may be new, and not gone.
//
// Joined relays may vanish for good, and in a large mesh some always have. Once kJoinedForgottenAfter has
// passed, nobody knows which there are, so that proof cannot be had, and the seat stays. Only a drain makes
// do with less: the answers of the listed relays, and of each joined one that any seating has put beside this
// seat, as far as the seat, those that answer and the homes know.
#pragma once

#include <map>
#include <set>

#include "shard/context.h"

namespace tw {

class RollCall {
 public:
  RollCall(ShardContext& context, const MatchId& match, const Group& group, Instant silent_since)
      : context_(context), match_(match), group_(group), silent_since_(silent_since) {}

  /// What a shard answers. `group` is that of its seat in the match, or null.
  [[nodiscard]] static between::Present answer(const between::Call& call, const Mesh& mesh,
                                               const Group* group);

  /// About once a second.
  void review(Instant now);
  void hear(RelayId from, const between::Present& present);
  void hear(const order::LastSeen& seen, Instant now);
  /// Adds the joined relays that it waits for.
  void name_fellows(std::set<RelayId>& relays) const;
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
  /// A seat on a joined relay that has shared a seating with ours. The homes do not tell its token.
  struct Fellow {
    SeatId seat;
    std::int64_t named_ms = 0;  ///< An earlier answer may be from before it was seated.
    bool gone = false;
  };

  [[nodiscard]] bool is_recruit() const { return !group_.log().seating().has(group_.self()); }
  void note_fellow(SeatId seat, Instant now);
  void review_fellows(Instant now);
  /// A seat whose relay has not answered counts as alive.
  [[nodiscard]] bool could_win_with_us(const between::Present& candidate, bool awaits_joined) const;
  void call(RelayId relay, Instant now);

  ShardContext& context_;
  const MatchId& match_;
  const Group& group_;
  Instant silent_since_;
  std::map<RelayId, between::Present> answers_;  ///< Ours too.
  std::vector<Fellow> fellows_;
  bool spare_ = false;
  bool left_over_ = false;
};

}  // namespace tw
