// A seat in office. It sets the pace of everything that an authority does, and holds none of the rules.
#pragma once

#include "session/sessions.h"
#include "shard/committed_state.h"
#include "shard/pace.h"
#include "shard/spell.h"
#include "shard/steward.h"
#include "shard/tally.h"

namespace tw {

class Authority {
 public:
  struct Inheritance {
    Replica replica;  ///< With every record in the log.
    MatchClock clock;
    std::span<const KeptInputs> kept;
  };

  /// Writes the epoch's first record. It keeps `state` close behind the log's commits.
  Authority(ShardContext& context, const Charter& charter, Group& group, Inheritance inheritance,
            CommittedState& state, const Moment& moment);

  /// The last call.
  void leave_office(Instant now);

  void receive(const Origin& origin, const up::Message& message) { sessions_.receive(origin, message); }
  void hear_reply(RelayId from, const between::Reply& reply, Instant now) {
    steward_.hear_reply(from, reply, now);
    supply_snapshot(now);
  }
  /// After any answer from a standby.
  void hear_standby(const Moment& moment);

  /// Does what a due tick asks. This may resign: the caller must then look at the group.
  void tick(const Moment& moment);
  [[nodiscard]] Instant next_tick() const { return referee_.clock().due(last_due_ + 1); }
  /// The frames of the tick that was due then have left, too late.
  void left_late(Instant due) { tally_.late(1, due); }

  /// Nothing that a player or a standby can say would make it act before its next tick.
  [[nodiscard]] bool at_ease() const;
  void trace(Footprint& footprint) const {
    footprint.add(this,
                  reinterpret_cast<const char*>(&next_placement_) - reinterpret_cast<const char*>(this));
    sessions_.trace(footprint);
    referee_.trace(footprint);
  }

  void end() { referee_.end(EndReason::kEndedByBackend); }
  void obey(const order::Obey& obey);
  void saved(Instant now);
  /// The result is saved, and the players have had time to hear so.
  [[nodiscard]] bool done() const { return done_; }

  [[nodiscard]] const MatchClock& clock() const { return referee_.clock(); }
  [[nodiscard]] const Ledger& ledger() const { return referee_.ledger(); }
  [[nodiscard]] Instant lease_end() const { return leader().lease_end(); }
  [[nodiscard]] report::Details::Live details() const;

  Pace pace;

 private:
  [[nodiscard]] Leader& leader() const { return *group_.leader(); }

  // authority.cpp: ticks and frames.
  void make_frame(const Moment& moment);
  Referee::Progress write_record(const Moment& moment);
  void take_commits(Instant now);
  /// Sends the newest head that the gate and the lease allow, unless it has gone already.
  void publish(bool again);
  void supply_snapshot(Instant now);

  // duties.cpp: the slower business of office.
  void begin_serving(Instant now);
  void attend_to_duties(const Moment& moment);
  void report_whereabouts(Instant now);
  void see_to_the_end(Instant now);
  [[nodiscard]] Whereabouts whereabouts() const;
  void announce(report::Activity::Kind kind, RelayId other, Instant now);

  // leaving.cpp: whether to stay. A reason says whether it applies, and then none after it is looked at.
  void consider_leaving(const Moment& moment);
  bool leave_if_unfit(Instant now);
  bool leave_if_limping(const Moment& moment);
  bool leave_if_far_behind(Instant now);
  bool end_if_heirless(Instant now);
  bool leave_if_draining(Instant now);
  bool leave_if_unreachable(const Moment& moment);
  void leave_for_a_better_site(Instant now);
  void hand_off_at_a_good_moment(std::optional<SeatId> heir, bool lost_players, Instant now);
  void hand_off(SeatId heir, bool lost_players, Instant now);

  // backend_orders.cpp
  struct OwedAnswer {
    LogIndex decided_after;
    report::Obeyed answer;
  };
  void answer_orders();

  ShardContext& context_;
  const Charter& charter_;
  Group& group_;
  Epoch epoch_;
  report::Activity::Kind accession_;
  RelayId predecessor_;
  Referee referee_;
  Sessions sessions_;
  Tally tally_;

  Tick last_due_;                   ///< The newest tick that tick() has seen due.
  Tick last_frame_;                 ///< And the newest for which it made a frame.
  std::int64_t doubted_ticks_ = 0;  ///< Not yet in the tally.
  std::optional<Instant> serving_since_;

  CommittedState& state_;

  std::vector<OwedAnswer> answers_owed_;
  Instant next_duties_ = kLongAgo;
  std::optional<Instant> saved_at_;
  bool done_ = false;
  Steward steward_;

  // An ordinary tick touches nothing from here on.
  Instant next_placement_ = kLongAgo;
  Instant next_measurements_;
  Instant next_refresh_ = kLongAgo;
  Instant next_finished_ = kLongAgo;
  Whereabouts reported_;
  int routes_owed_ = 0;
  bool measured_for_the_end_ = false;
  Spell all_indirect_;
  Spell ready_to_go_;
  Spell far_behind_;
  Spell heirless_;
};

}  // namespace tw
