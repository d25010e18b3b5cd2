// One seat's part in its match's replicated log: Raft, with pre-vote, ranks and a lease.
//
// Nothing here is written to disk. That is safe because a seat that loses its memory also loses its
// name, and so never votes twice.
#pragma once

#include <optional>
#include <random>
#include <variant>

#include "group/leader.h"

namespace tw {

class Group {
 public:
  /// A seat with no state, waiting for a snapshot.
  Group(SeatId self, Courier& courier, Instant now);

  /// Becomes the authority of a new group of one.
  void found(Instant now);

  /// Returns a snapshot that the log now continues from, for the caller to adopt as its state.
  std::optional<Snapshot> receive(RelayId from, const seat::Message& message, Instant arrival, Instant now);

  /// Runs elections and deposes an authority that hears nobody. Returns when it next has work, unless
  /// it leads: an authority calls this on every tick.
  Instant poll(const Moment& moment);

  /// Gives up office for good in this epoch, and releases the lease.
  void resign(std::optional<SeatId> heir, bool lost_players, Instant now);

  /// An authority has asked for this seat again. A dismissal may have crossed the invitation, and must not
  /// end a seat that the authority is about to count on.
  void wanted_again(Instant now) { wanted_until_ = now + kRejoinMax; }

  /// Null unless this seat is the authority.
  [[nodiscard]] Leader* leader() { return std::get_if<Leader>(&role_); }
  [[nodiscard]] SeatId self() const { return self_; }
  [[nodiscard]] Epoch epoch() const { return epoch_; }
  [[nodiscard]] Log& log() { return log_; }
  [[nodiscard]] const Log& log() const { return log_; }

  /// The last other seat that was seen to lead, and in which epoch.
  struct Predecessor {
    SeatId id;
    Epoch epoch;
  };
  [[nodiscard]] const Predecessor& last_authority() const { return last_authority_; }
  /// The newest resignation known, our own included.
  [[nodiscard]] const seat::Resign& resignation() const { return resignation_; }
  /// Where players' inputs should go: here, to a live authority, or to an heir. Else kNoRelay.
  [[nodiscard]] RelayId authority(Instant now) const;
  /// That authority asks for a far longer lease than the distances call for.
  [[nodiscard]] bool is_strained() const;
  /// When it last led or heard from an authority.
  [[nodiscard]] Instant in_touch_at() const { return in_touch_at_; }
  [[nodiscard]] bool dismissed() const { return dismissed_; }

  /// Kept up to date by the owner, and told to the authority.
  seat::Condition condition;

 private:
  /// By then the seat is in a newer seating than any dismissal names, or it was not wanted after all.
  static constexpr Duration kRejoinMax = 3s;
  static constexpr Duration kDismissalLife = 300ms;

  struct Follower {};
  struct Candidate {
    bool trial = true;
    bool heir = false;
    Instant stood_at;
    Instant round_end;
    Instant next_ask = kLongAgo;
    std::vector<SeatId> supporters{};  ///< Itself among them.
    std::vector<SeatId> opponents{};
  };

  // group.cpp: following an authority.
  bool obeys(RelayId from, const seat::Heading& heading, Instant arrival, Instant now);
  void follow(Instant now);
  void grant_lease(Instant now);
  void answer_call(const seat::Call& call, Instant now);
  void accept(const seat::Append& append, Instant now);
  std::optional<Snapshot> accept(const seat::SnapshotPart& part, Instant now);
  void hear_dismissal(const seat::Dismiss& dismiss, Instant arrival, Instant now);

  // election.cpp
  void enter_epoch(Epoch epoch, Instant now);
  void consider(SeatId candidate, const seat::VoteRequest& request, Instant now);
  [[nodiscard]] bool deserves_vote(SeatId candidate, const seat::VoteRequest& request) const;
  void count(SeatId voter, const seat::Vote& vote, Instant now);
  void hear_resignation(const seat::Resign& resign, Instant now);
  bool say_farewell(Instant now);
  void release_lease(Epoch epoch, Instant now);
  Candidate& stand(bool trial, Instant now);
  /// The round trip to the farthest other seat.
  [[nodiscard]] Duration distance() const;
  /// How long a candidate is given, ourselves or another.
  [[nodiscard]] Duration round() const;
  [[nodiscard]] Instant suspect_at() const;
  Instant campaign(const Moment& moment);

  SeatId self_;
  Courier& courier_;
  Epoch epoch_;
  std::optional<SeatId> voted_for_;  ///< In epoch_.
  Log log_;
  std::variant<Follower, Candidate, Leader> role_;

  /// No vote is cast before this, not even for itself, unless last_authority_ resigns or waives it.
  Instant lease_end_ = kLongAgo;
  Duration lease_ = kLeaseMin;  ///< The last one asked for.
  Duration lag_{};              ///< Our own, as of the last poll.
  Predecessor last_authority_;
  Instant in_touch_at_;
  Instant word_arrived_;              ///< The last of any kind from last_authority_.
  Instant held_up_at_ = kLongAgo;     ///< When a break in that, or in our reading of it, last ended.
  Instant defer_until_ = kLongAgo;    ///< A better candidate is standing.
  Instant first_round_end_ = kNever;  ///< Of the first such since we last followed an authority.
  Epoch stood_aside_in_;              ///< For a candidate that we refused.
  Epoch gave_way_in_;                 ///< To a candidate of better rank that insisted.
  /// The shortest log of any rival since we last followed an authority.
  std::optional<LogIndex> shortest_log_;
  seat::Resign resignation_;
  struct Farewell {
    std::vector<Leader::Unfinished> standbys;
    int times_left = 0;
    Instant next;
  } farewell_;
  bool dismissed_ = false;
  Instant wanted_until_ = kLongAgo;
  SnapshotReceiver incoming_;
  std::minstd_rand jitter_;
};

}  // namespace tw
