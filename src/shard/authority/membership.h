// Keeps a group whole and well placed: replaces lost seats, and seats the relay that a match should move to.
#pragma once

#include <optional>
#include <vector>

#include "group/endurance.h"
#include "group/leader.h"
#include "mesh/placement.h"
#include "shard/context.h"
#include "shard/seat/charter.h"

namespace tw {

/// Works for one authority, and only once that is established.
class Membership {
 public:
  using Standby = Leader::Standby;

  Membership(ShardContext& context, const Charter& charter, const Group& group, Leader& leader,
             const MatchClock& clock, Instant now)
      : context_(context),
        charter_(charter),
        group_(group),
        leader_(leader),
        clock_(clock),
        began_(now),
        heard_until_(now),
        whole_at_(now),
        unborn_(group.epoch() == Epoch{1} && group_size(context.mesh(), charter.spec) > 1) {}

  /// Takes at most one step toward the right seats.
  void review(const Moment& moment);
  /// Before a handoff. The heir knows nothing of them, and each would stay until a roll call had freed it.
  void dismiss_recruits(Instant now);
  void hear_reply(RelayId from, const between::Reply& reply, Instant now);
  /// The match has left this relay for its trouble. For a while it gets a seat only if no other can.
  void note_troubled(RelayId relay, Instant now);
  /// The match was handed to us by choice.
  void note_sent_here() { was_sent_here_ = true; }
  [[nodiscard]] bool avoids(RelayId relay) const {
    return relay == troubled_.relay || std::ranges::count(avoided_, relay, &Timed::relay) != 0;
  }

  /// Asks placement whether the match or a standby should move, and starts on it.
  void look_for_better(Instant now);
  /// The relay that the match is to move to, or kNoRelay.
  [[nodiscard]] RelayId destination() const { return destination_.relay; }

  /// For an authority whose state is wrong. A silent member may have the only right one, so for a while none
  /// gives way to any but a fit recruit, unless it is known to be dead.
  void await_a_fit_seat(Instant now);
  [[nodiscard]] bool awaits_a_fit_seat(Instant now) const { return now <= awaiting_until_; }

  /// It answers what it is asked.
  [[nodiscard]] bool is_heard(const Standby& standby) const;
  /// It is a member that is heard.
  [[nodiscard]] bool is_counted_on(const Standby& standby) const;

  /// Not all of its first standbys are known to hold their seating. Nobody may get a ticket yet, so that a
  /// recruit which never gets that seating knows that no player needs it.
  [[nodiscard]] bool is_unborn() const { return unborn_; }
  /// The group has all its seats, each on a site of its own and holding the log, and that is committed.
  [[nodiscard]] bool whole() const { return whole_; }
  /// It has not been whole for longer than it takes to fill a seat.
  [[nodiscard]] bool lacks_a_seat() const;
  /// It has two seats where it should have more. If the other dies, only this authority can save the match.
  [[nodiscard]] bool lacks_a_third() const { return seating().is_pair() && full_size() >= kSeatsForFailover; }
  /// It lacks a seat, and some relay that it has just asked did not take one.
  [[nodiscard]] bool is_refused_a_seat() const { return lacks_a_seat() && !avoided_.empty(); }
  /// Something is under way, so every answer from a standby is worth a review.
  [[nodiscard]] bool busy() const { return busy_; }

  [[nodiscard]] bool is_pinned_here() const {
    return context_.mesh().sites[context_.view->me().site].name == charter_.spec.pinned_site;
  }
  [[nodiscard]] bool is_preferred_here() const {
    return context_.view->me().name == charter_.spec.preferred_relay;
  }

 private:
  struct Invitation {
    RelayId relay{};
    Instant expires;
    Instant resend = kLongAgo;
  };
  struct Timed {
    RelayId relay{};
    Instant until;
  };
  /// Seats that leave out one that is alive.
  struct Intent {
    std::vector<SeatId> seats;
    LogIndex after;      ///< The log's end when they were chosen.
    bool stands = true;  ///< The last review chose them too.
  };
  /// What a standby is worth to the group, the best first. All but the first are replaced if they can be.
  enum class Grade : std::uint8_t {
    kWell,
    kCongested,  ///< Its answers are overdue, but its shard is heard through a full link.
    kCarried,    ///< Well, but for needing a courier, whose relay it would be cut off with.
    kLeaving,    ///< Well, but for wanting to go.
    kUnwanted,   ///< It may not stay, or is hopelessly behind.
    kSilent,
  };
  /// A seating, if only some of its seats are alive.
  struct Prospect {
    Endurance endurance;
    std::size_t sites = 0;  ///< Of those.

    auto operator<=>(const Prospect&) const = default;
  };
  using Chooser = std::optional<RelayId>(const Placing&);

  [[nodiscard]] const Seating& seating() const { return group_.log().seating(); }
  [[nodiscard]] std::size_t full_size() const;
  /// So many seats are kept on live relays even if they must share sites.
  [[nodiscard]] std::size_t least_size() const;
  /// How many a drain must leave beyond a majority. A group of five keeps three, though it has shrunk to
  /// those.
  [[nodiscard]] int spare_seats() const {
    return full_size() > kSeatsForFailover && seating().seats.size() == kSeatsForFailover ? 1 : 0;
  }
  [[nodiscard]] Grade grade(const Standby& standby) const;
  [[nodiscard]] bool is_well(const Standby& standby) const { return grade(standby) == Grade::kWell; }
  [[nodiscard]] bool is_welcome(const Standby& recruit) const;
  [[nodiscard]] bool is_ready(const Standby& recruit, Instant now) const;
  /// It was benched, and has come back with a right state.
  [[nodiscard]] bool is_back(const Standby& standby) const;
  [[nodiscard]] bool is_at_worst(const Standby& standby, Grade worst) const;
  /// Nothing shows that it has gone or will go.
  [[nodiscard]] bool may_stay(const Standby& standby) const;
  /// Another seat may be let go on the strength of it.
  [[nodiscard]] bool is_reliable(const Standby& standby) const;
  /// With our own seat, and those of the standbys for which `lives` is true.
  [[nodiscard]] Prospect prospect(const std::vector<SeatId>& seats,
                                  const std::function<bool(const Standby&)>& lives) const;
  [[nodiscard]] Prospect prospect(const std::vector<SeatId>& seats, Grade worst) const;
  /// If every silent seat is only cut off.
  [[nodiscard]] Prospect best_prospect(const std::vector<SeatId>& seats) const;
  [[nodiscard]] bool shares_site(RelayId a, RelayId b) const;
  /// The sites that these relays are on, ours apart.
  [[nodiscard]] std::size_t count_other_sites(std::span<const RelayId> relays) const;
  /// Whether, with us, those of the seats that a successor could count on are on so many sites.
  [[nodiscard]] bool spans(const std::vector<SeatId>& seats, std::size_t sites) const;
  [[nodiscard]] bool is_at_full_strength() const;
  [[nodiscard]] bool awaits_only_the_dead() const;
  /// Also lists its standbys in `staying_`: invitations, welcome recruits, and members no worse than `worst`.
  [[nodiscard]] Placing placing(Instant now, Grade worst = Grade::kWell);
  /// Invites the relay that `choose` names. False if there is none.
  bool invite_one(Chooser& choose, Placing where);
  void avoid(RelayId relay, Instant now);
  void review_birth();
  void seek_sites(Instant now);
  void seek_site_mates(Instant now);
  void seek_relief(Instant now);
  void seek_an_heir(Instant now);
  void notice_losses(Instant now);
  void release_a_leaver(Instant now);
  [[nodiscard]] std::optional<SeatId> seat_to_recall() const;
  void seek_a_third(Instant now);
  void reinforce(Instant now);
  void bench(SeatId silent, Instant now);
  void invite(RelayId relay, Instant now);
  void send_invitations(Instant now);
  void begin_change(Instant now);
  /// These seats leave out no live one, or each that passes for alive has answered since they were chosen.
  [[nodiscard]] bool is_borne_out(const std::vector<SeatId>& seats);
  /// A silent member that these seats leave out, and that is not known to be gone.
  [[nodiscard]] std::optional<SeatId> unheard_outside(const std::vector<SeatId>& seats) const;
  void finish_change(Instant now);
  /// The members and the recruits that are ready, the best heir first.
  [[nodiscard]] std::vector<SeatId> candidates(Instant now);
  /// `seats`, and as many of `ranked` as make `size`. Of choices that are equally safe, the best ranked.
  [[nodiscard]] std::vector<SeatId> safest(std::vector<SeatId> seats, const std::vector<SeatId>& ranked,
                                           std::size_t size) const;
  /// The best of ourselves and the candidates, in order of succession.
  [[nodiscard]] std::vector<SeatId> best_seats(Instant now);

  ShardContext& context_;
  const Charter& charter_;
  const Group& group_;
  Leader& leader_;
  const MatchClock& clock_;
  Instant began_;
  bool was_sent_here_ = false;
  Instant heard_until_;
  Instant whole_at_;  ///< When the group last was, or else when this authority took office.
  bool unborn_;
  LogIndex born_with_;  ///< The seating that ended that.
  bool whole_ = false;
  bool busy_ = true;
  std::vector<SeatId> lost_;  ///< Members that are silent or leaving.
  Instant short_since_;       ///< When the last of those was noticed.
  std::vector<Invitation> invitations_;
  std::vector<Timed> avoided_;
  std::vector<RelayId> refusers_;  ///< Among those.
  Timed troubled_;
  Timed destination_;
  std::optional<Intent> intent_;
  RelayId relief_ = kNoRelay;  ///< It was invited though it drains.
  Instant recruited_;
  Instant awaiting_until_ = kLongAgo;
  SeatId benched_;  ///< It was replaced while it was awaited, and may come back.
  std::vector<RelayId> staying_;
  std::vector<RelayId> avoiding_;
};

}  // namespace tw
