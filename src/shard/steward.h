// Keeps a group whole and well placed: replaces lost seats, and finds the heir when the match should move.
#pragma once

#include <optional>
#include <vector>

#include "group/group.h"
#include "mesh/placement.h"
#include "shard/context.h"

namespace tw {

/// Works for one authority, and only once that is established.
class Steward {
 public:
  Steward(ShardContext& context, const MatchId& match, const MatchSpec& spec, Group& group, Instant now);

  /// Takes at most one step toward the right seats. A seat is added before the one that it replaces goes.
  void review(const Moment& moment);
  void hear_reply(RelayId from, const between::Reply& reply, Instant now);
  void avoid(RelayId relay, Instant until);

  /// Asks placement whether the match or a standby should move, and starts on it.
  void look_for_better(Instant now);
  [[nodiscard]] bool has_successor() const { return successor_.has_value(); }
  /// The better authority, once it has a seat and this many players have links to it.
  [[nodiscard]] std::optional<SeatId> ready_successor(std::size_t linked_players) const;
  /// The standby best able to lead at once, or the one at `preferred` if it is.
  [[nodiscard]] std::optional<SeatId> heir(Instant now, RelayId preferred = kNoRelay);
  /// The same, or else one that is leaving: for an authority that cannot play at all.
  [[nodiscard]] std::optional<SeatId> any_heir(Instant now);
  /// One whose relay has time to spare, for an authority that reads answers too late to know who keeps up.
  [[nodiscard]] std::optional<SeatId> idle_heir(Instant now) const;
  /// One that is still heard from has the right state.
  [[nodiscard]] bool has_fit_standby() const;
  /// For an authority whose state is wrong. A silent member may have the only right one, so for a while no
  /// member is removed. Nor is an unfit recruit seated, since it would only raise the majority.
  void await_a_fit_seat(Instant now);
  [[nodiscard]] bool awaits_a_fit_seat(Instant now) const { return now <= awaiting_until_; }

  /// Its links to a majority are bad and none is good, though those relays are not busy. Its own line is what
  /// they have in common, and its players' datagrams most likely cross that too.
  [[nodiscard]] bool limps(Instant now) const { return has_links_that(&LinkGrade::is_bad, now); }
  /// The first signs of that: records are being lost, and those links are poor.
  [[nodiscard]] bool stumbles(Instant now) const {
    return leader().is_losing(now) && has_links_that(&LinkGrade::is_poor, now) && is_dispensable();
  }

  /// The group is at full strength, every seat has answered, and that is committed.
  [[nodiscard]] bool whole() const { return whole_; }
  /// Something is under way, so every answer from a standby is worth a review.
  [[nodiscard]] bool busy() const { return busy_; }

 private:
  using Standby = Leader::Standby;

  struct Invitation {
    RelayId relay{};
    Instant expires;
    Instant resend = kLongAgo;
  };
  struct Timed {
    RelayId relay{};
    Instant until;
  };

  [[nodiscard]] Leader& leader() const { return *group_.leader(); }
  /// That relay has not lately said that it is short of CPU.
  [[nodiscard]] bool is_at_leisure(RelayId id, Instant now) const;
  /// To a majority, on relays that are at leisure, and no link that is good.
  [[nodiscard]] bool has_links_that(bool (LinkGrade::*are)() const, Instant now) const;
  /// The standbys that are heard make a majority. Otherwise a successor would depend on our line too.
  [[nodiscard]] bool is_dispensable() const;
  [[nodiscard]] bool is_heard(const Standby& standby) const;
  [[nodiscard]] bool is_well(const Standby& standby) const;
  /// It is a member that keeps up with the log, and has not been let go.
  [[nodiscard]] bool is_counted_on(const Standby& standby) const;
  [[nodiscard]] bool can_lead(const Standby& standby) const;
  [[nodiscard]] bool shares_site(RelayId a, RelayId b) const;
  /// Also lists the well standbys, recruits and invitations included, in `staying_`.
  [[nodiscard]] Placing placing(Instant now);
  void notice_losses(Instant now);
  void release_leavers(Instant now);
  void invite(RelayId relay, Instant now);
  void send_invitations(Instant now);
  void change_seats(Instant now);
  /// Ourselves, then the members and `added`, best first. The last is the first to go.
  [[nodiscard]] std::vector<SeatId> ranked_seats(const Standby* added, Instant now);

  ShardContext& context_;
  const MatchId& match_;
  const MatchSpec& spec_;
  Group& group_;
  Instant heard_until_;
  bool whole_ = false;
  bool busy_ = true;
  std::vector<SeatId> mourned_;
  Instant short_since_;           ///< When the last of those was noticed.
  std::vector<SeatId> released_;  ///< Members that were sent a dismissal, which may reach them at any time.
  std::vector<Invitation> invitations_;
  std::vector<Timed> avoided_;
  std::optional<Timed> successor_;
  Instant recruited_;
  Instant awaiting_until_ = kLongAgo;
  std::vector<RelayId> staying_;
  std::vector<RelayId> avoiding_;
};

}  // namespace tw
