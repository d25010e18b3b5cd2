// What an authority sees to between frames: its seats, its homes, its end, and whether to stay.

#include "shard/authority.h"

namespace tw {
namespace {

using Kind = report::Activity::Kind;

constexpr Duration kDutiesPeriod = 200ms;
constexpr Duration kUrgentDutiesPeriod = 30ms;
constexpr Duration kPlacementPeriod = 500ms;
constexpr Duration kMeasurementPeriod = 10s;
constexpr Duration kFinishedPeriod = 1s;
constexpr int kRouteRepeats = 3;

/// An authority does not move a match by choice until it has served this long.
constexpr Duration kTenureMin = 1s;
/// A player heard this lately is playing.
constexpr Duration kActive = 200ms;
constexpr Duration kIndirectMax = 250ms;
/// Longer than a link is counted after it falls silent, so that the match does not go straight back.
constexpr Duration kAvoidUnreachable = 7s;
constexpr Duration kGoodMomentWait = 400ms;
constexpr Duration kUnfitWaitMax = 3s;
/// Time for several snapshots. A drain that waited for good would be killed, and end the match no better.
constexpr Duration kHeirlessDrainMax = 10s;
/// A match that stays this far behind its clock, for this long, cannot wait for the control plane to move it.
constexpr Duration kFarBehind = 250ms;
constexpr Duration kFarBehindMax = 1s;

constexpr Duration kLingerMin = 300ms;
constexpr Duration kLingerMax = 3s;

}  // namespace

void Authority::begin_serving(Instant now) {
  serving_since_ = now;
  commons_.counters.takeovers += accession_ == Kind::kTookOver ? 1 : 0;
  commons_.counters.handoffs += accession_ == Kind::kInherited ? 1 : 0;
  announce(accession_, accession_ == Kind::kBorn ? kNoRelay : predecessor_, now);
  if (accession_ == Kind::kInherited && group_.resignation().lost_players) {
    steward_.avoid(predecessor_, now + kAvoidUnreachable);
  }
  report_whereabouts(now);
}

void Authority::attend_to_duties(const Moment& moment) {
  const Instant now = moment.now;
  if (!saved_at_) {
    steward_.review(moment);
    report_whereabouts(now);
  }
  if (routes_owed_ > 0) {
    --routes_owed_;
    sessions_.tell_all(
        commons_.route(charter_.id, epoch_, reported_.revision, group_.self().relay, reported_.seats), now);
  }
  if (now >= next_measurements_) {
    next_measurements_ = now + kMeasurementPeriod;
    sessions_.log_measurements();
  }
  if (referee_.gate().committed().concluded) see_to_the_end(now);

  const bool urgent = !steward_.whole() || routes_owed_ > 0 || referee_.ledger().ending() ||
                      commons_.draining || all_indirect_since_ || referee_.aborted();
  next_duties_ = now + (urgent ? kUrgentDutiesPeriod : kDutiesPeriod);
  if (!saved_at_) consider_leaving(moment);
}

Whereabouts Authority::whereabouts() const {
  const Seating& seating = group_.log().seating_at(group_.log().committed());
  Whereabouts here{.match = charter_.id,
                   .epoch = epoch_,
                   .revision = seating.revision.value,
                   .seats = {group_.self().relay},
                   .whole = steward_.whole(),
                   .ending = referee_.ledger().ending().has_value(),
                   .head = referee_.ledger().head()};
  for (const SeatId seat : seating.seats) {
    if (std::ranges::count(here.seats, seat.relay) == 0) here.seats.push_back(seat.relay);
  }
  return here;
}

void Authority::report_whereabouts(Instant now) {
  const bool reseated =
      reported_.epoch != epoch_ ||
      reported_.revision != group_.log().seating_at(group_.log().committed()).revision.value;
  const bool changed = reseated || reported_.whole != steward_.whole() ||
                       reported_.ending != referee_.ledger().ending().has_value();
  if (!changed && now < next_refresh_) return;
  if (steward_.whole() && !reported_.whole) announce(Kind::kWhole, kNoRelay, now);
  if (reseated) {
    routes_owed_ = kRouteRepeats;
    next_duties_ = kLongAgo;
  }
  reported_ = whereabouts();
  next_refresh_ = now + report::kRefreshPeriod - 2 * kDutiesPeriod;
  commons_.host.report(report::Leading{reported_});
}

void Authority::see_to_the_end(Instant now) {
  const Ledger& ledger = referee_.ledger();
  if (saved_at_) {
    sessions_.tell_all(
        down::Closed::saved(ledger.ending()->reason, ledger.ending()->final_tick, *ledger.outcome()), now);
    const bool listened_to = sessions_.attendance(now - kLingerMin).count > 0;
    done_ = now - *saved_at_ > (listened_to ? kLingerMax : kLingerMin);
  } else if (now >= next_finished_) {
    if (next_finished_ == kLongAgo && ledger.ending()->reason == EndReason::kGameFault) {
      announce(Kind::kGameFault, kNoRelay, now);
    }
    next_finished_ = now + kFinishedPeriod;
    commons_.host.report(report::Finished{result_of(charter_.id, charter_.spec, *charter_.game, ledger)});
  }
}

void Authority::saved(Instant now) {
  if (saved_at_ || !referee_.gate().committed().concluded) return;
  saved_at_ = now;
  leader().append(Record::Kind::kClosed, {}, now);
  next_duties_ = kLongAgo;
}

void Authority::consider_leaving(const Moment& moment) {
  const Instant now = moment.now;
  const auto hand_to = [&](std::optional<SeatId> heir, bool lost_players = false) {
    if (heir) hand_off(*heir, lost_players, now);
  };
  const bool concluded = referee_.ledger().outcome().has_value();
  if (referee_.aborted() && !concluded) {
    // Our log won the election, but our state is wrong. Now that the others have the log, one of them can
    // lead.
    if (!steward_.has_fit_standby() && now - *serving_since_ > kUnfitWaitMax)
      return referee_.abort(EndReason::kNondeterministic);
    return hand_to(steward_.any_heir(now));
  }
  if (moment.lag == Duration{} && steward_.limps(now)) {
    const std::optional<SeatId> heir = steward_.heir(now);
    return heir ? hand_off(*heir, true, now) : group_.resign(std::nullopt, true, now);
  }
  const bool far_behind = now - clock().due(last_due_) > kFarBehind;
  far_behind_since_ = far_behind ? std::min(far_behind_since_, now) : kNever;
  if (far_behind && now - far_behind_since_ > kFarBehindMax) {
    if (const std::optional<SeatId> heir = steward_.idle_heir(now)) return hand_off(*heir, true, now);
  }
  const bool heirless = commons_.draining && leader().stands_alone();
  heirless_since_ = heirless ? std::min(heirless_since_, now) : kNever;
  if (heirless && now - heirless_since_ > kHeirlessDrainMax)
    return referee_.abort(EndReason::kNondeterministic);
  if (commons_.draining) return hand_to(at_a_good_moment(steward_.heir(now), now));
  if (concluded) return;
  // Players also try other ways in when frames are late, which says nothing about their paths.
  if (const std::optional<RelayId> way_in = players_way_in(now); way_in && moment.lag == Duration{})
    return hand_to(steward_.heir(now, *way_in), true);
  if (now - *serving_since_ < kTenureMin || referee_.ledger().ending()) return;

  if (now >= next_placement_) {
    next_placement_ = now + kPlacementPeriod - kDutiesPeriod / 2;
    steward_.look_for_better(now);
  }
  if (steward_.has_successor())
    hand_to(at_a_good_moment(steward_.ready_successor(sessions_.attendance(now - kActive).count), now));
}

/// While a stalled player is holding back the seal, a handoff would lengthen everyone's wait for it.
std::optional<SeatId> Authority::at_a_good_moment(std::optional<SeatId> heir, Instant now) {
  if (!heir) return std::nullopt;
  if (!ready_to_go_since_) ready_to_go_since_ = now;
  next_duties_ = kLongAgo;
  const bool flowing = referee_.ledger().sealed() == referee_.ledger().head();
  return flowing || now - *ready_to_go_since_ > kGoodMomentWait ? heir : std::nullopt;
}

/// The relay through which most players come, if none of them can reach us any more.
std::optional<RelayId> Authority::players_way_in(Instant now) {
  const Sessions::Attendance attendance = sessions_.attendance(now - kActive);
  const std::size_t enough = std::min<std::size_t>(2, charter_.spec.setup.players.size());
  if (attendance.count < enough || attendance.direct > 0) {
    all_indirect_since_.reset();
    return std::nullopt;
  }
  if (!all_indirect_since_) all_indirect_since_ = now;
  if (now - *all_indirect_since_ < kIndirectMax) return std::nullopt;
  return attendance.commonest;
}

void Authority::hand_off(SeatId heir, bool lost_players, Instant now) {
  // One that never simulated has not logged the jump that a takeover needs, so its heir must make it.
  if (!referee_.aborted()) leader().append(Record::Kind::kHandoff, {}, now);
  announce(Kind::kHandingOff, heir.relay, now);
  sessions_.tell_all(
      commons_.route(charter_.id, epoch_, group_.log().last().value, heir.relay, reported_.seats), now);
  group_.resign(heir, lost_players, now);
}

void Authority::announce(Kind kind, RelayId other, Instant now) {
  commons_.host.report(report::Activity{kind, now, charter_.id, epoch_, other});
}

report::Details::Live Authority::details() const {
  report::Details::Live live{whereabouts(), charter_.spec.reference, referee_.gate().committed().sealed};
  // A backend that is told so stops asking for the end, which a takeover must therefore keep.
  live.whereabouts.ending = referee_.gate().committed().ending;
  const std::span<const Ledger::Player> players = referee_.ledger().players();
  for (std::size_t player = 0; player < players.size(); ++player) {
    live.players.push_back(
        {referee_.ledger().orders().name_of(static_cast<PlayerIndex>(player), charter_.spec),
         players[player].presence == Ledger::Presence::kPresent, players[player].figures});
    if (const auto measured = sessions_.measurement(static_cast<PlayerIndex>(player))) {
      live.players.back().figures.rtt_ms = measured->rtt_ms;
      live.players.back().figures.loss_permille = measured->loss_permille;
    }
  }
  return live;
}

}  // namespace tw
