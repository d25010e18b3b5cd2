#include "shard/steward.h"

namespace tw {
namespace {

constexpr Duration kSilenceMin = 400ms;
constexpr Duration kInviteResend = 40ms;
constexpr Duration kInviteMax = 300ms;
constexpr Duration kCatchUpMax = 20s;
constexpr Duration kAvoidRefuser = 1s;
constexpr Duration kReplacementWait = 1200ms;
constexpr Duration kSuccessionMax = 4s;
constexpr Duration kUnfitWaitMax = 3s;
constexpr Duration kSteadyMin = 500ms;
/// A relay that was pressed this lately may be to blame for its own late answers.
constexpr Duration kPressedLately = 3s;

}  // namespace

Steward::Steward(ShardContext& context, const MatchId& match, const MatchSpec& spec, Group& group,
                 Instant now)
    : context_(context), match_(match), spec_(spec), group_(group), heard_until_(now), recruited_(now) {}

bool Steward::is_heard(const Standby& standby) const {
  // A recruit is asked nothing while its snapshot waits for its turn.
  const Duration patience =
      std::max(kSilenceMin, 2 * leader().lease()) * (standby.answered || standby.member ? 1 : 3);
  return heard_until_ - standby.heard < patience;
}

bool Steward::is_dispensable() const {
  const auto heard = std::ranges::count_if(
      leader().standbys(), [&](const Standby& standby) { return standby.member && is_heard(standby); });
  return static_cast<std::size_t>(heard) >= group_.log().seating().majority();
}

bool Steward::is_well(const Standby& standby) const {
  return is_heard(standby) && !standby.condition.leaving && context_.mesh().find(standby.id.relay) != nullptr;
}

bool Steward::is_counted_on(const Standby& standby) const {
  return standby.member && leader().is_caught_up(standby) && std::ranges::count(released_, standby.id) == 0;
}

bool Steward::can_lead(const Standby& standby) const {
  return is_counted_on(standby) && is_well(standby) && leader().is_proven_fit(standby);
}

bool Steward::shares_site(RelayId a, RelayId b) const {
  const Relay* const first = context_.mesh().find(a);
  const Relay* const second = context_.mesh().find(b);
  return first != nullptr && second != nullptr && first->site == second->site;
}

Placing Steward::placing(Instant now) {
  staying_.clear();
  for (const Standby& standby : leader().standbys()) {
    if (is_well(standby)) staying_.push_back(standby.id.relay);
  }
  for (const Invitation& invitation : invitations_) staying_.push_back(invitation.relay);
  std::erase_if(avoided_, [&](const Timed& avoided) { return now >= avoided.until; });
  avoiding_.clear();
  for (const Timed& avoided : avoided_) avoiding_.push_back(avoided.relay);
  return {*context_.view, match_, spec_, staying_, avoiding_, now};
}

void Steward::review(const Moment& moment) {
  const Instant now = moment.now;
  heard_until_ = moment.heard_until;
  if (leader().in_doubt()) return;  // No change of seats could commit, and the fault may be ours.
  if (successor_ && now >= successor_->until) successor_.reset();
  notice_losses(now);

  const std::size_t wanted = group_size(context_.mesh(), spec_) - 1;
  while (placing(now).standbys.size() < wanted) {
    const std::optional<RelayId> relay = choose_standby(placing(now));
    if (!relay) break;
    invite(*relay, now);
  }
  send_invitations(now);
  if (leader().may_change_seats()) change_seats(now);

  const std::span<const Standby> standbys = leader().standbys();
  const auto sound = static_cast<std::size_t>(std::ranges::count_if(standbys, [&](const Standby& standby) {
    return standby.member && standby.answered && is_well(standby);
  }));
  const bool settled = leader().may_change_seats();
  if (settled && staying_.size() == sound) release_leavers(now);
  whole_ = sound >= wanted && (whole_ || settled);
  busy_ = !settled || !std::ranges::all_of(standbys, &Standby::member);
}

void Steward::notice_losses(Instant now) {
  std::optional<SeatId> failed_recruit;
  const auto well_members = std::ranges::count_if(
      leader().standbys(), [&](const Standby& standby) { return standby.member && is_well(standby); });
  const bool short_handed = static_cast<std::size_t>(well_members) + 1 < group_size(context_.mesh(), spec_);
  for (const Standby& standby : leader().standbys()) {
    if (!standby.member) {
      if (!is_well(standby) || now - recruited_ > kCatchUpMax) failed_recruit = standby.id;
    } else if (is_well(standby)) {
      std::erase(mourned_, standby.id);
    } else if (std::ranges::count(mourned_, standby.id) == 0) {
      mourned_.push_back(standby.id);
      short_since_ = now;
      if (!short_handed) continue;  // It was a spare, and is simply dropped.
      context_.host.report(
          report::Activity{report::Activity::Kind::kSeatLost, now, match_, group_.epoch(), standby.id.relay});
    }
  }
  if (failed_recruit) {
    avoid(failed_recruit->relay, now + kAvoidRefuser);
    leader().drop_recruit(*failed_recruit);
  }
  const auto is_removed = [&](SeatId id) { return !group_.log().seating().has(id); };
  std::erase_if(mourned_, is_removed);
  std::erase_if(released_, is_removed);
  std::erase_if(invitations_, [&](const Invitation& invitation) {
    if (heard_until_ < invitation.expires) return false;
    avoid(invitation.relay, now + kAvoidRefuser);
    return true;
  });
}

/// No relay can replace the seats that want to leave. As many may go as leave a majority behind, and they
/// stay in the seating as dead seats would. The rest wait, and are replaced when those relays return.
void Steward::release_leavers(Instant now) {
  if (now - short_since_ <= kReplacementWait) return;
  const std::span<const Standby> standbys = leader().standbys();
  for (const Standby& leaver : standbys) {
    const bool released = std::ranges::count(released_, leaver.id) != 0;
    if (!leaver.member || !(leaver.condition.leaving || released) || now - leaver.heard > kSilenceMin)
      continue;
    const auto others = std::ranges::count_if(
        standbys, [&](const Standby& other) { return &other != &leaver && is_counted_on(other); });
    if (static_cast<std::size_t>(others) + 1 < group_.log().seating().majority()) continue;
    if (!released) released_.push_back(leaver.id);
    context_.egress.send(leaver.id, match_, Traffic::kLog, seat::Dismiss{group_.log().committed()});
  }
}

void Steward::invite(RelayId relay, Instant now) {
  invitations_.push_back(
      {relay, now + std::max(kInviteMax, leader().lease()) + 2 * round_trip_to(*context_.view, relay)});
}

void Steward::send_invitations(Instant now) {
  for (Invitation& invitation : invitations_) {
    if (now < invitation.resend) continue;
    invitation.resend = now + kInviteResend + round_trip_to(*context_.view, invitation.relay);
    context_.egress.send(invitation.relay, match_, Traffic::kLog,
                         between::Invite{match_, group_.self().token, spec_.game});
  }
}

void Steward::hear_reply(RelayId from, const between::Reply& reply, Instant now) {
  if (std::erase_if(invitations_, [&](const Invitation& invitation) { return invitation.relay == from; }) ==
      0)
    return;
  const SeatId seat{from, reply.seat};
  if (!reply.accepted || group_.log().seating().has(seat)) return avoid(from, now + kAvoidRefuser);
  leader().recruit(seat, now);
  recruited_ = now;
  busy_ = true;
}

void Steward::avoid(RelayId relay, Instant until) {
  avoided_.push_back({relay, until});
  if (successor_ && successor_->relay == relay) successor_.reset();
}

void Steward::change_seats(Instant now) {
  const std::span<const Standby> standbys = leader().standbys();
  const std::size_t size = group_.log().seating().seats.size();
  // The seat that a successor displaces stays until the handoff, in case that never comes.
  const std::size_t size_max = group_size(context_.mesh(), spec_) + (successor_ && mourned_.empty() ? 1 : 0);
  if (size > size_max) {
    if (awaits_a_fit_seat(now)) return;
    std::vector<SeatId> seats = ranked_seats(nullptr, now);
    seats.pop_back();
    // While it is unknown who is alive, letting the wrong seat go could cost the majority.
    const auto doubtful = [&](const Standby& standby) {
      return standby.member && is_well(standby) && !leader().is_caught_up(standby) &&
             std::ranges::count(seats, standby.id) != 0;
    };
    if (std::ranges::none_of(standbys, doubtful)) leader().change_seats(seats, now);
    return;
  }
  const auto ready = std::ranges::find_if(standbys, [&](const Standby& standby) {
    return !standby.member && is_well(standby) && leader().is_caught_up(standby) &&
           (standby.condition.fit || !awaits_a_fit_seat(now));
  });
  if (ready != standbys.end() && size < kSeatsMax) leader().change_seats(ranked_seats(&*ready, now), now);
}

std::vector<SeatId> Steward::ranked_seats(const Standby* added, Instant now) {
  const std::vector<RelayId> ranking = rank_standbys(placing(now));
  std::vector<const Standby*> standbys;
  for (const Standby& standby : leader().standbys()) {
    if (standby.member || &standby == added) standbys.push_back(&standby);
  }
  std::ranges::stable_sort(standbys, {}, [&](const Standby* standby) {
    return std::pair{!is_well(*standby), std::ranges::find(ranking, standby->id.relay) - ranking.begin()};
  });

  std::vector<SeatId> seats{group_.self()};
  std::vector<SeatId> spare;
  for (const Standby* const standby : standbys) {
    const bool doubled =
        std::ranges::any_of(seats, [&](SeatId seat) { return shares_site(seat.relay, standby->id.relay); });
    (doubled || !is_well(*standby) ? spare : seats).push_back(standby->id);
  }
  seats.insert(seats.end(), spare.begin(), spare.end());
  return seats;
}

void Steward::look_for_better(Instant now) {
  if (successor_ || busy_ || !invitations_.empty()) return;
  const Placing where = placing(now);
  std::optional<RelayId> newcomer = better_authority(where);
  if (newcomer) {
    successor_ = {*newcomer, now + kSuccessionMax};
  } else if (whole_) {
    newcomer = better_standby(where);
  }
  if (newcomer && std::ranges::count(staying_, *newcomer) == 0) {
    invite(*newcomer, now);
    send_invitations(now);
  }
}

std::optional<SeatId> Steward::ready_successor(std::size_t linked_players) const {
  if (!successor_ || !leader().may_change_seats()) return std::nullopt;
  for (const Standby& standby : leader().standbys()) {
    // Placement goes by distance. A relay whose link is losing or delaying appends would lead badly.
    const bool steady = leader().last_append() - standby.missed_at > kSteadyMin && standby.link.is_good();
    if (standby.id.relay == successor_->relay && can_lead(standby) && steady &&
        standby.condition.linked_players >= linked_players) {
      return standby.id;
    }
  }
  return std::nullopt;
}

bool Steward::is_at_leisure(RelayId id, Instant now) const {
  const Relay* const relay = context_.mesh().find(id);
  return relay != nullptr && now >= context_.view->of(*relay).pressed_at + kPressedLately;
}

bool Steward::has_links_that(bool (LinkGrade::*are)() const, Instant now) const {
  std::size_t count = 0;
  for (const Standby& standby : leader().standbys()) {
    if (standby.member && standby.link.is_good()) return false;
    count += standby.member && (standby.link.*are)() && is_at_leisure(standby.id.relay, now) ? 1 : 0;
  }
  return count >= group_.log().seating().majority();
}

std::optional<SeatId> Steward::heir(Instant now, RelayId preferred) {
  // An heir must be able to win with the seats that it knows.
  if (!leader().may_change_seats()) return std::nullopt;
  std::optional<SeatId> best;
  for (const SeatId seat : ranked_seats(nullptr, now)) {
    const auto standby = std::ranges::find(leader().standbys(), seat, &Standby::id);
    if (standby == leader().standbys().end() || !can_lead(*standby)) continue;
    if (!best || seat.relay == preferred) best = seat;
  }
  return best;
}

std::optional<SeatId> Steward::any_heir(Instant now) {
  if (const std::optional<SeatId> best = heir(now); best || !leader().may_change_seats()) return best;
  for (const Standby& standby : leader().standbys()) {
    if (is_counted_on(standby) && standby.condition.fit) return standby.id;
  }
  return std::nullopt;
}

std::optional<SeatId> Steward::idle_heir(Instant now) const {
  if (!leader().may_change_seats() || !released_.empty()) return std::nullopt;
  for (const Standby& standby : leader().standbys()) {
    if (standby.member && is_well(standby) && leader().is_proven_fit(standby) &&
        is_at_leisure(standby.id.relay, now))
      return standby.id;
  }
  return std::nullopt;
}

bool Steward::has_fit_standby() const {
  return std::ranges::any_of(leader().standbys(), [&](const Standby& standby) {
    return standby.condition.fit && is_heard(standby);
  });
}

void Steward::await_a_fit_seat(Instant now) {
  awaiting_until_ = now + kUnfitWaitMax;
}

}  // namespace tw
