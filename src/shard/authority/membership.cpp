#include "shard/authority/membership.h"

#include "group/timing.h"
#include "shard/authority/move_memory.h"

namespace tw {

bool Membership::is_heard(const Standby& standby) const {
  return standby.is_heard(heard_until_);
}

/// Our mesh file may be an old one, so it alone does not take a group below three seats.
std::size_t Membership::full_size() const {
  const std::size_t size = group_size(context_.mesh(), charter_.spec);
  if (size >= kSeatsForFailover || seating().seats.size() < kSeatsForFailover) return size;
  const auto agrees = [](const Standby& standby) { return standby.condition.lacks_sites; };
  return std::ranges::any_of(leader_.standbys(), agrees) ? size : kSeatsForFailover;
}

/// A group of five that was born with three does not grow by sharing sites.
std::size_t Membership::least_size() const {
  return full_size() < kSeatsForFailover ? 0
                                         : std::clamp(seating().seats.size(), kSeatsForFailover, full_size());
}

Membership::Grade Membership::grade(const Standby& standby) const {
  const PeerHealth& peer = *standby.peer;
  const auto is_congested = [&] {
    return (context_.egress.congested || peer.is_link_full() || peer.is_queued()) &&
           heard_until_ - peer.heard_at() < timing::kPairIdleAfter && standby.asked > peer.restarted_at();
  };
  if (!is_heard(standby) && !is_congested()) return Grade::kSilent;
  const Relay* const relay = context_.mesh().find(standby.id.relay);
  if (leader_.is_stuck(standby) || relay == nullptr || relay->entry ||
      !charter_.spec.allows(context_.mesh().sites[relay->site].name))
    return Grade::kUnwanted;
  if (standby.condition.leaving) return Grade::kLeaving;
  if (context_.egress.couriers.carries(peer.peer())) return Grade::kCarried;
  return is_heard(standby) ? Grade::kWell : Grade::kCongested;
}

bool Membership::is_welcome(const Standby& recruit) const {
  return is_well(recruit) || (recruit.id.relay == relief_ && grade(recruit) == Grade::kLeaving);
}

bool Membership::is_counted_on(const Standby& standby) const {
  return standby.is_member() && is_heard(standby);
}

bool Membership::is_ready(const Standby& recruit, Instant now) const {
  // A lone seat commits by itself, so its heir must not go by an earlier seating in which they were a pair.
  if (seating().seats.size() == 1 && recruit.held < seating().revision) return false;
  if (recruit.held < born_with_) return false;
  return (is_welcome(recruit) || is_back(recruit)) && leader_.is_caught_up(recruit) &&
         (recruit.condition.fit || !awaits_a_fit_seat(now));
}

bool Membership::is_back(const Standby& standby) const {
  return standby.id == benched_ && standby.answered && is_heard(standby) && standby.condition.fit;
}

/// A recruit that drains is seated only to relieve a relay that leaves before it.
bool Membership::is_at_worst(const Standby& standby, Grade worst) const {
  return !standby.is_member() || grade(standby) <= worst;
}

bool Membership::may_stay(const Standby& standby) const {
  return !standby.is_member() || !(standby.condition.leaving || group_.is_dead(standby.id));
}

/// The courier of one that needs it may be the very relay that leaves. And behind a long queue, a seat seems
/// caught up though it could hardly commit. So does one that has just died, while support is long.
bool Membership::is_reliable(const Standby& standby) const {
  const PeerHealth& peer = *standby.peer;
  if (standby.is_member() && !(is_counted_on(standby) && leader_.knows_its_seat(standby))) return false;
  return leader_.is_surely_there(standby) && !context_.egress.couriers.carries(peer.peer()) &&
         !peer.is_queued() && heard_until_ - peer.heard_at() < timing::kMarginMin;
}

Membership::Prospect Membership::prospect(const std::vector<SeatId>& seats,
                                          const std::function<bool(const Standby&)>& lives) const {
  std::array<std::size_t, kSeatsMax> sites{};
  std::size_t count = 0;
  for (const SeatId seat : seats) {
    if (const Standby* const standby = leader_.find(seat); standby != nullptr && !lives(*standby)) continue;
    const Relay* const relay = context_.mesh().find(seat.relay);
    sites[count] = relay != nullptr ? relay->site : context_.mesh().sites.size() + count;
    ++count;
  }
  const auto living = std::span(sites).first(count);
  return {endurance_of(seats.size(), living), count_distinct(living)};
}

Membership::Prospect Membership::prospect(const std::vector<SeatId>& seats, Grade worst) const {
  return prospect(seats, [&](const Standby& standby) { return is_at_worst(standby, worst); });
}

Membership::Prospect Membership::best_prospect(const std::vector<SeatId>& seats) const {
  return prospect(seats, [&](const Standby& standby) { return may_stay(standby); });
}

bool Membership::shares_site(RelayId a, RelayId b) const {
  const Relay* const first = context_.mesh().find(a);
  const Relay* const second = context_.mesh().find(b);
  return first != nullptr && second != nullptr && first->site == second->site;
}

std::size_t Membership::count_other_sites(std::span<const RelayId> relays) const {
  std::size_t count = 0;
  for (auto each = relays.begin(); each != relays.end(); ++each) {
    const auto is_mate = [&](RelayId other) { return shares_site(*each, other); };
    count += is_mate(group_.self().relay) || std::any_of(relays.begin(), each, is_mate) ? 0 : 1;
  }
  return count;
}

bool Membership::spans(const std::vector<SeatId>& seats, std::size_t sites) const {
  std::array<RelayId, kSeatsMax> sound{};
  std::size_t count = 0;
  for (const SeatId seat : seats) {
    const Standby* const standby = leader_.find(seat);
    if (standby != nullptr && is_counted_on(*standby) && is_well(*standby) && leader_.keeps_up(*standby))
      sound[count++] = seat.relay;
  }
  return count_other_sites(std::span(sound).first(count)) + 1 >= sites;
}

/// A joint seating needs a majority of each half.
bool Membership::is_at_full_strength() const {
  const auto is_full = [&](const std::vector<SeatId>& half) {
    return spans(half, std::max(full_size(), half.size()));
  };
  const auto is_apart = [](const Standby& standby) {
    return standby.is_member() && standby.condition.is_apart;
  };
  return is_full(seating().seats) && (!seating().is_joint() || is_full(seating().former)) &&
         std::ranges::none_of(leader_.standbys(), is_apart);
}

bool Membership::lacks_a_seat() const {
  return !whole_ && heard_until_ - whole_at_ > timing::kSeatWaitMax;
}

Placing Membership::placing(Instant now, Grade worst) {
  staying_.clear();
  for (const Standby& standby : leader_.standbys()) {
    if (standby.is_member() ? grade(standby) <= worst : is_welcome(standby))
      staying_.push_back(standby.id.relay);
  }
  for (const Invitation& invitation : invitations_) staying_.push_back(invitation.relay);
  std::erase_if(avoided_, [&](const Timed& avoided) { return now >= avoided.until; });
  std::erase_if(refusers_,
                [&](RelayId relay) { return std::ranges::count(avoided_, relay, &Timed::relay) == 0; });
  avoiding_.clear();
  for (const Timed& avoided : avoided_) avoiding_.push_back(avoided.relay);
  if (now >= troubled_.until) troubled_ = {};
  if (troubled_.relay != kNoRelay) avoiding_.push_back(troubled_.relay);
  Placing where{*context_.view, charter_.id,        charter_.spec, staying_, avoiding_, now,
                !lost_.empty(), &context_.recruits, kNoRelay,      refusers_};
  where.tenure = now - began_;
  where.was_sent_here = was_sent_here_;
  if (context_.beat_loads.uses_every_beat()) {
    const auto beat = static_cast<double>(beat_in_cycle(clock_.due(clock_.tick_at(now))));
    where.beat = {beat / kBeatsPerCycle, (beat + 1) / kBeatsPerCycle};
  }
  return where;
}

void Membership::review(const Moment& moment) {
  const Instant now = moment.now;
  heard_until_ = moment.heard_until;
  if (intent_ && !std::exchange(intent_->stands, false)) intent_.reset();
  if (whole_) whole_at_ = now;
  whole_ = whole_ && is_at_full_strength();
  if (!leader_.has_lease()) {
    // The fault may be ours. But a pair can have no other authority without our vote.
    if (lacks_a_third() && leader_.may_change_seats()) seek_a_third(now);
    const bool awaits_a_third =
        !invitations_.empty() || !std::ranges::all_of(leader_.standbys(), &Standby::is_member);
    if (!awaits_a_third) leader_.outlive_partner(now);
    return;
  }
  if (now >= destination_.until) destination_ = {};
  if (awaits_a_fit_seat(now) && awaits_only_the_dead()) awaiting_until_ = kLongAgo;
  notice_losses(now);

  seek_sites(now);
  seek_site_mates(now);
  seek_relief(now);
  seek_an_heir(now);
  if (awaits_a_fit_seat(now)) reinforce(now);
  send_invitations(now);
  if (leader_.may_change_seats()) seating().is_joint() ? finish_change(now) : begin_change(now);

  const std::span<const Standby> standbys = leader_.standbys();
  const auto sound = static_cast<std::size_t>(std::ranges::count_if(standbys, [&](const Standby& standby) {
    return standby.is_member() && standby.answered && is_well(standby);
  }));
  const auto is_settled = [&] { return leader_.may_change_seats() && !seating().is_joint(); };
  if (is_settled() && placing(now).standbys.size() == sound) release_a_leaver(now);
  const bool settled = is_settled();
  whole_ = (whole_ || settled) && is_at_full_strength();
  if (unborn_ && settled) review_birth();
  busy_ = !settled || unborn_ || intent_ || !std::ranges::all_of(leader_.standbys(), &Standby::is_member);
}

void Membership::review_birth() {
  const auto may_not_know = [&](const Standby& standby) {
    return standby.is_member() && standby.held < seating().revision && !group_.is_dead(standby.id);
  };
  unborn_ = seating().seats.size() == 1 || std::ranges::any_of(leader_.standbys(), may_not_know);
  if (!unborn_) born_with_ = seating().revision;
}

/// While our own link is congested a slow member is waited for: another would be no quicker, and its snapshot
/// would add to the queue.
void Membership::seek_sites(Instant now) {
  const Grade kept = context_.egress.congested ? Grade::kCongested : Grade::kWell;
  const std::size_t invited = invitations_.size();
  while (count_other_sites(placing(now, kept).standbys) + 1 < full_size()) {
    if (!invite_one(choose_standby, placing(now, kept))) break;
  }
  // A fourth seat is not asked for until a fifth can be.
  const std::size_t sites = count_other_sites(staying_) + 1;
  if (seating().seats.size() <= seats_on(sites) && seats_on(sites) < sites && invitations_.size() > invited)
    invitations_.pop_back();
}

/// With no further site in reach, a second relay of a site at least lets the match outlive any one relay.
void Membership::seek_site_mates(Instant now) {
  if (whole_) return;
  const bool reaches_a_second_site = count_other_sites(placing(now, Grade::kLeaving).standbys) > 0;
  for (;;) {
    const Placing where = placing(now, Grade::kCarried);
    const bool keeps_a_leaver = reaches_a_second_site && count_other_sites(where.standbys) == 0;
    if (where.standbys.size() + (keeps_a_leaver ? 2 : 1) >= least_size() ||
        !invite_one(choose_site_mate, where))
      return;
  }
}

/// A match of one seat has no standby to leave to. It moves as any does within its authority's site.
void Membership::seek_an_heir(Instant now) {
  if (!context_.draining || full_size() > 1 || !leader_.standbys().empty() || !invitations_.empty()) return;
  if (invite_one(choose_site_mate, placing(now)))
    destination_ = {invitations_.back().relay, now + timing::kSeatWaitMax};
}

/// Drains take turns. If the group's first relay to leave would leave no majority on two sites, one that
/// leaves later takes a seat. Otherwise each might wait for the other's restart, in different matches.
void Membership::seek_relief(Instant now) {
  if (!context_.draining && lost_.empty()) return;
  const MeshView& view = *context_.view;
  RelayId first = view.self;
  for (const Standby& standby : leader_.standbys()) {
    if (standby.is_member() && grade(standby) == Grade::kLeaving &&
        view.drain_order(standby.id.relay) < view.drain_order(first))
      first = standby.id.relay;
  }
  if (full_size() == 1 || !view.of(*view.mesh->find(first)).draining) return;

  Placing where = placing(now, Grade::kLeaving);
  // With us, without the first.
  const bool leaves_a_majority = 2 * (std::ssize(staying_) - spare_seats()) > std::ssize(seating().seats);
  std::erase(staying_, first);
  if (leaves_a_majority && count_other_sites(staying_) > 0) return;
  where.standbys = staying_;
  where.relieves = first;
  if (invite_one(choose_standby, where) ||
      (!leaves_a_majority && least_size() > 0 && invite_one(choose_site_mate, where)))
    relief_ = invitations_.back().relay;
}

void Membership::notice_losses(Instant now) {
  std::optional<SeatId> failed_recruit;
  const auto well_members = std::ranges::count_if(
      leader_.standbys(), [&](const Standby& standby) { return standby.is_member() && is_well(standby); });
  const bool short_handed = static_cast<std::size_t>(well_members) + 1 < full_size();
  for (const Standby& standby : leader_.standbys()) {
    if (!standby.is_member()) {
      const bool is_awaited = (standby.id == benched_ && awaits_a_fit_seat(now)) || is_back(standby);
      if (!(is_welcome(standby) || is_awaited) ||
          now - std::max(recruited_, standby.seeding_at) > timing::kCatchUpMax)
        failed_recruit = standby.id;
    } else if (is_well(standby)) {
      std::erase(lost_, standby.id);
    } else if (!Seating::is_in(lost_, standby.id)) {
      lost_.push_back(standby.id);
      short_since_ = now;
      if (!short_handed) continue;  // It was a spare, and is simply dropped.
      context_.host.report(report::Activity{report::Activity::Kind::kSeatLost, now, charter_.id,
                                            group_.epoch(), standby.id.relay});
    }
  }
  if (failed_recruit) {
    avoid(failed_recruit->relay, now);
    leader_.drop_recruit(*failed_recruit, now);
  }
  std::erase_if(lost_, [&](SeatId id) { return !seating().has(id); });
  std::erase_if(invitations_, [&](const Invitation& invitation) {
    if (heard_until_ < invitation.expires) return false;
    avoid(invitation.relay, now);
    return true;
  });
}

/// No relay can replace the seats that want to leave, or are known to be dead. One goes if that leaves a
/// majority on two sites. It leaves the seating too, since a pair outlives some deaths, and two of three
/// outlive none. The rest wait, and are replaced when its relay returns.
void Membership::release_a_leaver(Instant now) {
  const bool is_two_of_three = seating().seats.size() == kSeatsForFailover && seating().has(group_.dead());
  if (now - short_since_ <= timing::kRetryAfter && !is_two_of_three) return;
  std::vector<SeatId> leavers;
  for (const Standby& standby : leader_.standbys()) {
    if (!may_stay(standby) && (group_.is_dead(standby.id) ? !awaits_a_fit_seat(now) : is_heard(standby)))
      leavers.push_back(standby.id);
  }
  if (leavers.empty() || best_seats(now).size() < seating().seats.size()) return;  // It shrinks first.
  // Every match lets the same relay go first, or two that drain would each wait for the other. It must be the
  // earlier, which some matches may have let go before the other began.
  std::ranges::sort(leavers, {}, [&](SeatId leaver) { return context_.view->drain_order(leaver.relay); });
  for (const SeatId leaver : leavers) {
    const Prospect rest = prospect(
        seating().seats, [&](const Standby& other) { return other.id != leaver && is_reliable(other); });
    const bool keeps_two_sites = rest.sites >= 2 || shares_site(leaver.relay, group_.self().relay);
    if (rest.endurance.relays < spare_seats() || !keeps_two_sites) continue;
    std::vector<SeatId> seats = seating().seats;
    std::erase(seats, leaver);
    if (!is_borne_out(seats)) return;
    if (const std::optional<SeatId> dropped = seat_to_recall()) {
      leader_.recall(*dropped, now);
      seats.push_back(*dropped);
    }
    return leader_.change_seats(seats, now);
  }
}

/// A seat that may only be cut off is worth more than one that is sure to go.
std::optional<SeatId> Membership::seat_to_recall() const {
  const std::optional<SeatId> dropped = group_.unheard();
  const auto has_dismissed_it = [](const Standby& standby) {
    return standby.condition.has_dismissed_unheard;
  };
  if (!dropped || std::ranges::any_of(leader_.standbys(), has_dismissed_it)) return std::nullopt;
  const auto is_on_its_relay = [&](const Standby& standby) { return standby.id.relay == dropped->relay; };
  return std::ranges::any_of(leader_.standbys(), is_on_its_relay) ? std::nullopt : dropped;
}

/// The other seat of a pair may be dead. A third makes a quorum without it.
void Membership::seek_a_third(Instant now) {
  notice_losses(now);
  const Placing where = placing(now, Grade::kSilent);
  if (where.standbys.size() == 1 && !invite_one(choose_standby, where)) invite_one(choose_site_mate, where);
  send_invitations(now);
  for (const Standby& recruit : leader_.standbys()) {
    if (recruit.is_member() || !is_ready(recruit, now)) continue;
    std::vector<SeatId> seats = seating().seats;
    seats.push_back(recruit.id);
    return leader_.change_seats(seats, now);
  }
}

/// The silent seat of three cannot be replaced yet, so one more death would lose the match. Five seats
/// outlive that, whatever their states. The group shrinks again as any does that is too large.
void Membership::reinforce(Instant now) {
  constexpr std::size_t kFew = 3;
  constexpr std::size_t kEnough = 5;
  std::vector<SeatId> seats = seating().seats;
  if (seats.size() != kFew || lost_.empty() || seating().is_joint() || !leader_.may_change_seats()) return;

  Placing where = placing(now);
  for (const SeatId seat : lost_) staying_.push_back(seat.relay);
  where.standbys = staying_;
  if (count_other_sites(staying_) + 1 < kEnough) {
    const std::optional<RelayId> relay = choose_standby(where);
    if (!relay) return bench(lost_.front(), now);
    invite(*relay, now);
  }
  for (const Standby& recruit : leader_.standbys()) {
    const auto is_mate = [&](SeatId seat) { return shares_site(seat.relay, recruit.id.relay); };
    if (!recruit.is_member() && is_well(recruit) && leader_.is_caught_up(recruit) &&
        std::ranges::none_of(seats, is_mate))
      seats.push_back(recruit.id);
  }
  if (seats.size() == kEnough) leader_.change_seats(seats, now);
}

/// Where there cannot be five, the silent seat gives up its vote and keeps its state.
void Membership::bench(SeatId silent, Instant now) {
  if (benched_ != SeatId{} || is_heard(*leader_.find(silent))) return;
  std::vector<SeatId> seats = seating().seats;
  std::erase(seats, silent);
  for (const Standby& recruit : leader_.standbys()) {
    const auto is_mate = [&](SeatId seat) { return shares_site(seat.relay, recruit.id.relay); };
    if (recruit.is_member() || !is_well(recruit) || !leader_.is_caught_up(recruit) ||
        std::ranges::any_of(seats, is_mate))
      continue;
    benched_ = silent;
    seats.push_back(recruit.id);
    return leader_.change_seats(seats, now);
  }
}

bool Membership::invite_one(Chooser& choose, Placing where) {
  std::optional<RelayId> relay = choose(where);
  if (!relay && troubled_.relay != kNoRelay) {
    where.avoid = where.avoid.first(where.avoid.size() - 1);  // placing() puts it last.
    relay = choose(where);
  }
  if (relay) invite(*relay, where.now);
  return relay.has_value();
}

void Membership::invite(RelayId relay, Instant now) {
  invitations_.push_back({relay, now + timing::kAnswerMax + round_trip_to(*context_.view, relay)});
}

void Membership::send_invitations(Instant now) {
  for (Invitation& invitation : invitations_) {
    if (now < invitation.resend) continue;
    invitation.resend = now + timing::kMarginMin + round_trip_to(*context_.view, invitation.relay);
    const Relay* const relay = context_.mesh().find(invitation.relay);
    if (relay == nullptr) continue;
    const auto age_ms = static_cast<std::uint32_t>(to_ms(std::max(now - charter_.began_at, Duration{})));
    context_.egress.send(
        invitation.relay, charter_.id, Traffic::kLog,
        between::Invite{charter_.id, group_.self().token, charter_.spec.game,
                        context_.mesh().sites[relay->site].name, age_ms, unborn_, charter_.spec.format});
  }
}

void Membership::hear_reply(RelayId from, const between::Reply& reply, Instant now) {
  if (std::erase_if(invitations_, [&](const Invitation& invitation) { return invitation.relay == from; }) ==
      0)
    return;
  const SeatId seat{from, reply.seat};
  if (!reply.accepted) refusers_.push_back(from);
  if (!reply.accepted || seating().has(seat)) return avoid(from, now);
  leader_.recruit(seat, now);
  recruited_ = now;
  busy_ = true;
}

void Membership::dismiss_recruits(Instant now) {
  std::vector<SeatId> recruits;
  for (const Standby& standby : leader_.standbys()) {
    if (!standby.is_member() && standby.id != benched_) recruits.push_back(standby.id);
  }
  for (const SeatId recruit : recruits) leader_.drop_recruit(recruit, now);
}

void Membership::note_troubled(RelayId relay, Instant now) {
  troubled_ = {relay, now + MoveMemory::avoidance(group_.release().moves)};
}

void Membership::avoid(RelayId relay, Instant now) {
  avoided_.push_back({relay, now + timing::kRetryAfter});
  if (destination_.relay == relay) destination_ = {};
}

void Membership::begin_change(Instant now) {
  const std::span<const Standby> standbys = leader_.standbys();
  const auto recruits = std::ranges::count_if(standbys, [](const Standby& one) { return !one.is_member(); });
  const auto is_ready_recruit = [&](const Standby& one) { return !one.is_member() && is_ready(one, now); };
  const auto ready = std::ranges::count_if(standbys, is_ready_recruit);
  const std::size_t size = seating().seats.size();
  const bool may_be_too_many =
      size > full_size() || (size > kSeatsForFailover && !whole_ && now - short_since_ > timing::kRetryAfter);
  if (ready == 0 && (!may_be_too_many || awaits_a_fit_seat(now))) return;
  // A group that grows takes its new seats together: half way, it might need more of them than at either end.
  if (size < full_size() && lost_.empty() && (ready < recruits || !invitations_.empty())) return;
  // A recruit seems fit until it has stepped what its snapshot lacks, so it must not forestall reinforce().
  if (awaits_a_fit_seat(now) && size == kSeatsForFailover && benched_ == SeatId{} && !lost_.empty() &&
      (ready < recruits || !invitations_.empty()))
    return;
  const bool awaits_a_fifth = size < full_size() && seats_on(size + ready) == size;
  if (awaits_a_fifth && spans(seating().seats, size) && destination_.relay == kNoRelay) return;

  const std::vector<SeatId> seats = best_seats(now);
  // While it is unknown who is alive, letting the wrong seat go could cost the majority.
  const auto is_doubtful = [&](const Standby& standby) {
    return Seating::is_in(seats, standby.id) && is_well(standby) && !leader_.is_caught_up(standby);
  };
  if (std::ranges::any_of(standbys, is_doubtful)) return;
  if (seats.size() < std::min(size, std::max(full_size(), kSeatsForFailover))) {
    const Prospect rest = prospect(seats, [&](const Standby& standby) { return is_reliable(standby); });
    if (ready < recruits || !invitations_.empty() || !rest.endurance.has_majority() || awaits_a_fit_seat(now))
      return;
  }
  if (!std::ranges::is_permutation(seats, seating().seats)) {
    if (is_borne_out(seats)) leader_.change_seats(seats, now, {.unheard = unheard_outside(seats)});
    return;
  }

  // The members are better after all.
  const auto spare = std::ranges::find_if(standbys, is_ready_recruit);
  if (spare == standbys.end()) return;
  avoid(spare->id.relay, now);
  leader_.drop_recruit(spare->id, now);
}

/// A seat that has just died seems well for as long as support lasts, and only its answer to a later record
/// shows that it has not.
bool Membership::is_borne_out(const std::vector<SeatId>& seats) {
  const auto goes_alive = [&](const Standby& standby) {
    return is_counted_on(standby) && !group_.is_dead(standby.id) && !Seating::is_in(seats, standby.id);
  };
  if (Seating::is_in(seats, group_.self()) && std::ranges::none_of(leader_.standbys(), goes_alive))
    return true;
  if (!intent_ || !std::ranges::is_permutation(seats, intent_->seats)) intent_ = {seats, group_.log().last()};
  intent_->stands = true;
  return std::ranges::none_of(leader_.standbys(), [&](const Standby& standby) {
    const bool seems_alive = is_heard(standby) && leader_.keeps_up(standby);
    return Seating::is_in(seats, standby.id) && seems_alive && standby.held <= intent_->after;
  });
}

std::optional<SeatId> Membership::unheard_outside(const std::vector<SeatId>& seats) const {
  for (const Standby& standby : leader_.standbys()) {
    const bool goes = standby.is_member() && !Seating::is_in(seats, standby.id);
    if (goes && !group_.is_dead(standby.id) && !(standby.answered && is_heard(standby))) return standby.id;
  }
  return std::nullopt;
}

void Membership::finish_change(Instant now) {
  if (Seating::is_in(seating().seats, group_.self()))
    return leader_.change_seats(std::vector(seating().seats), now, {.benched = benched_});
  // Our own seat is the one to go, which only the heir can see to. If the handoff does not come, we stay.
  if (destination_.relay != kNoRelay && lost_.empty()) return;
  destination_ = {};
  leader_.change_seats(std::vector(seating().former), now);
}

std::vector<SeatId> Membership::candidates(Instant now) {
  const std::vector<RelayId> ranking = rank_standbys(placing(now));
  std::vector<const Standby*> standbys;
  for (const Standby& standby : leader_.standbys()) {
    if (standby.is_member() || is_ready(standby, now)) standbys.push_back(&standby);
  }
  const auto leaving_after = [&](const Standby& leaver) {
    return std::ranges::count_if(leader_.standbys(), [&](const Standby& other) {
      return context_.view->drain_order(leaver.id.relay) < context_.view->drain_order(other.id.relay);
    });
  };
  std::ranges::stable_sort(standbys, {}, [&](const Standby* standby) {
    return std::tuple{!is_back(*standby),
                      grade(*standby),
                      standby->condition.leaving ? leaving_after(*standby) : 0,
                      is_ailing(*context_.view, standby->id.relay),
                      !leader_.keeps_up(*standby),
                      standby->id.relay != destination_.relay,
                      std::ranges::find(ranking, standby->id.relay) - ranking.begin()};
  });
  std::vector<SeatId> ranked(standbys.size());
  std::ranges::transform(standbys, ranked.begin(), &Standby::id);
  return ranked;
}

std::vector<SeatId> Membership::safest(std::vector<SeatId> seats, const std::vector<SeatId>& ranked,
                                       std::size_t size) const {
  const auto safety = [&](const std::vector<SeatId>& choice) {
    const Prospect for_now = prospect(choice, Grade::kLeaving);
    // The result must be saved on two sites, so the last relay of the second has to wait.
    return std::tuple{for_now.sites >= 2, prospect(choice, Grade::kCarried), for_now, best_prospect(choice)};
  };
  const std::size_t given = seats.size();
  std::vector<std::uint8_t> taken(ranked.size());
  std::fill_n(taken.begin(), size - given, 1);
  std::vector<SeatId> best;
  do {
    seats.resize(given);
    for (std::size_t rank = 0; rank < ranked.size(); ++rank) {
      if (taken[rank] != 0) seats.push_back(ranked[rank]);
    }
    if (best.empty() || safety(seats) > safety(best)) best = seats;
  } while (std::ranges::prev_permutation(taken).found);

  // A seat is a poor heir to one on its own site, since they may fail together.
  const std::vector<SeatId> by_rank = best;
  std::stable_partition(best.begin(), best.end(), [&](SeatId seat) {
    const Standby* const standby = leader_.find(seat);
    return (standby == nullptr || is_at_worst(*standby, Grade::kCarried)) &&
           std::none_of(by_rank.begin(), std::ranges::find(by_rank, seat),
                        [&](SeatId earlier) { return shares_site(earlier.relay, seat.relay); });
  });
  return best;
}

std::vector<SeatId> Membership::best_seats(Instant now) {
  const std::vector<SeatId> ranked = candidates(now);
  // Two seats on one site would fail together. So a destination on our own site takes our own place.
  const bool displaced = !ranked.empty() && ranked[0].relay == destination_.relay && lost_.empty() &&
                         shares_site(destination_.relay, group_.self().relay);
  const std::vector<SeatId> own(displaced ? 0 : 1, group_.self());
  std::vector<RelayId> relays(ranked.size());
  std::ranges::transform(ranked, relays.begin(), &SeatId::relay);
  const std::size_t wanted = std::max({count_other_sites(relays) + 1, least_size(), seating().seats.size()});
  std::vector<SeatId> most =
      safest(own, ranked, seats_on(std::min({wanted, full_size(), own.size() + ranked.size()})));
  if (most.size() <= kSeatsForFailover) return most;

  // A seat that has gone still counts toward the size of a majority. But silence does not show that it has.
  std::vector<SeatId> three = safest(own, ranked, kSeatsForFailover);
  const bool loses_nothing =
      prospect(three, Grade::kCarried).endurance >= prospect(most, Grade::kCarried).endurance &&
      best_prospect(three).endurance >= best_prospect(most).endurance;
  return loses_nothing ? three : most;
}

void Membership::look_for_better(Instant now) {
  if (destination_.relay != kNoRelay || busy_ || !invitations_.empty() || !leader_.may_change_seats()) return;
  // One that is ailing seldom lets the group be whole, and counts until its replacement is in.
  const bool has_ailing = std::ranges::any_of(leader_.standbys(), [&](const Standby& standby) {
    return is_ailing(*context_.view, standby.id.relay) && grade(standby) <= Grade::kCarried;
  });
  const Placing where = placing(now, has_ailing ? Grade::kCarried : Grade::kWell);
  std::optional<RelayId> newcomer = better_authority(where);
  if (newcomer) {
    destination_ = {*newcomer, now + timing::kSeatWaitMax};
  } else if (whole_ || has_ailing) {
    newcomer = better_standby(where);
  }
  if (newcomer && std::ranges::count(staying_, *newcomer) == 0) {
    invite(*newcomer, now);
    send_invitations(now);
  } else if (const std::vector<SeatId>& seats = seating().seats;
             !newcomer && whole_ &&
             (seats.front() != group_.self() ||
              (seats.size() > 2 && heir_is_overbooked(where, seats[1].relay)))) {
    // The succession was drawn up for an earlier authority, or for other loads.
    leader_.change_seats(best_seats(now), now);
  }
}

bool Membership::awaits_only_the_dead() const {
  const auto is_dead = [&](const Standby& standby) { return group_.is_dead(standby.id); };
  const auto is_accounted_for = [&](const Standby& standby) {
    return !standby.is_member() || is_dead(standby) || (standby.answered && is_heard(standby));
  };
  return std::ranges::any_of(leader_.standbys(), is_dead) &&
         std::ranges::all_of(leader_.standbys(), is_accounted_for);
}

void Membership::await_a_fit_seat(Instant now) {
  awaiting_until_ = now + timing::kSeatWaitMax;
}

}  // namespace tw
