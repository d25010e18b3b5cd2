// The authority's side of replication: appends, commits, the lease, and changes of seats.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "base/recent_peak.h"
#include "group/link_grade.h"
#include "group/log.h"
#include "group/patience.h"
#include "group/snapshot.h"

namespace tw {

struct Shipment {
  seat::Append message;
  LogIndex last;
};
/// As many of the records after `previous` as one message should carry.
Shipment append_after(LogIndex previous, const seat::Heading& heading, const Log& log);

/// Exists for one epoch, in the seat that won it.
class Leader {
 public:
  /// A member of the seating, or a recruit that is catching up and does not vote yet.
  struct Standby {
    SeatId id;
    std::uint8_t tag = 0;
    bool member = false;
    bool answered = false;  ///< In this epoch.
    bool needs_snapshot = false;
    bool late = false;  ///< The last answer that was timed came too late to play by.
    seat::Condition condition;
    LogIndex held;  ///< Its log is known to agree with ours up to here.
    LogIndex sent;
    LogIndex presumed;              ///< Its log probably agrees with ours up to here.
    Instant heard;                  ///< Starts as when we began to expect answers.
    Instant asked = kNever;         ///< When we first sent it something after that.
    Instant lease_end = kLongAgo;   ///< It has promised not to vote until then, on our clock.
    Instant may_rewind = kLongAgo;  ///< Several answers report one gap; only the first is acted on.
    Instant may_reseed = kLongAgo;
    Instant missed_at = kLongAgo;  ///< When, as a member, it last reported a gap or answered late.
    Duration distance{};           ///< The round trip when nothing is queued.
    Duration round_trip{};
    LogIndex timed;  ///< The append whose round trip is being measured, if it is past `held`.
    Instant timed_from;
    LinkGrade link;
    std::unique_ptr<SnapshotSender> snapshot;
  };

  /// `shortest_log` is the end of the shortest that another seat is known to have.
  Leader(SeatId self, Epoch epoch, Log& log, Courier& courier, Instant now, LogIndex shortest_log);

  /// Writes a record and sends it. An urgent one goes to every standby at once.
  LogIndex append(Record::Kind kind, ByteView payload, Instant now, bool urgent = false);
  void receive(RelayId from, const seat::Ack& ack, Instant arrival, Instant now);
  void receive(RelayId from, const seat::PartAck& ack, Instant arrival, Instant now);

  /// A record of this epoch is committed. Until then it may neither publish nor change seats.
  [[nodiscard]] bool established() const { return log_.epoch_at(log_.committed()) == epoch_; }
  /// No other seat can be elected before this instant.
  [[nodiscard]] Instant lease_end() const;
  /// Its votes took this long to come, and so may the answers to its first records.
  void elected_after(Duration wait, Instant now) { delay_.note(wait - distance(), now); }
  /// Before each tick: fits the lease to the delays of late, and calls the standbys if it is in doubt.
  void review(const Moment& moment);
  /// No majority has answered for a lease. They may be late, or we may be deaf, so it sends calls and no
  /// records. Standbys that were answering all along then elect a successor, and late ones answer.
  [[nodiscard]] bool in_doubt() const { return in_doubt_; }
  [[nodiscard]] Instant doubted_at() const { return doubted_at_; }
  /// A member has lately missed a record.
  [[nodiscard]] bool is_losing(Instant now) const { return now < losing_until_; }
  /// And some link is poor.
  [[nodiscard]] bool is_losing_much(Instant now) const {
    return is_losing(now) &&
           std::ranges::any_of(standbys_, [](const Standby& standby) { return standby.link.is_poor(); });
  }
  /// When it should give up, if no majority grants it a lease.
  [[nodiscard]] Instant abandoned_at() const;
  [[nodiscard]] Duration lease() const;
  [[nodiscard]] Instant last_append() const { return last_append_; }

  [[nodiscard]] bool wants_snapshot() const;
  void send_snapshot(const Snapshot& snapshot, Instant now);

  [[nodiscard]] std::span<const Standby> standbys() const { return standbys_; }
  /// Whether it held a record when its answer to that record could first have been expected.
  [[nodiscard]] bool is_caught_up(const Standby& standby) const;
  /// Whether its state is right. Once any member's has been wrong, a snapshot alone does not show that: the
  /// standby must have replayed for a while since, and still agree.
  [[nodiscard]] bool is_proven_fit(const Standby& standby) const;
  /// The game has diverged, and no standby is proven to agree with us.
  [[nodiscard]] bool stands_alone() const;
  /// What an authority that resigns needs in order to complete its standbys' logs.
  struct Unfinished {
    SeatId id;
    seat::Heading heading;
    LogIndex held;
  };
  [[nodiscard]] std::vector<Unfinished> unfinished_business() const;

  void recruit(SeatId id, Instant now);
  void drop_recruit(SeatId id);
  [[nodiscard]] bool may_change_seats() const {
    return established() && log_.seating().revision <= log_.committed();
  }
  /// `seats` differs from the seating by one seat at most, and has us in it.
  void change_seats(const std::vector<SeatId>& seats, Instant now);

 private:
  Standby& add_standby(SeatId id, Instant now);
  Standby* answering(RelayId from, Epoch epoch, std::uint8_t tag, Instant arrival);
  [[nodiscard]] seat::Heading heading(const Standby& standby) const;
  void replicate(Standby& standby, Instant now);
  /// The record after which its next append starts.
  [[nodiscard]] LogIndex start_for(const Standby& standby, Instant now) const;
  [[nodiscard]] bool can_wait(const Standby& standby, Instant now) const;
  void time_answer(Standby& standby, LogIndex index, Instant arrival);
  void advance_commit();
  /// Since when a majority has owed an answer.
  [[nodiscard]] Instant unanswered_since() const { return majority_value(kNever, &Standby::asked); }
  [[nodiscard]] Duration distance() const;
  /// The greatest value that a majority of the seating has reached, given our own.
  template <class Value>
  Value majority_value(Value own, Value Standby::*field) const;

  SeatId self_;
  Epoch epoch_;
  Log& log_;
  Courier& courier_;
  std::vector<Standby> standbys_;
  std::optional<SeatId> removed_;  ///< To be dismissed once its removal is committed.
  std::uint8_t next_tag_ = 0;
  Instant last_append_ = kLongAgo;
  /// When we last held a lease, or had a reason not to: we were just elected, or seeding a member.
  Instant excused_at_;
  RecentPeak delay_;     ///< Of the answers that commits waited for, beyond the distance.
  Duration patience_{};  ///< What that and our own lag call for.
  Instant losing_until_ = kLongAgo;
  Instant doubted_at_ = kLongAgo;
  bool in_doubt_ = false;
  bool saw_divergence_ = false;
  LogIndex waived_;  ///< No record up to this one earns a lease.
  Encoder encoder_;
};

}  // namespace tw
