// Why an authority gives up a match that it could keep, most pressing reason first, and how it does.

#include "shard/authority.h"

namespace tw {
namespace {

/// A player who has gone this long without a frame is waiting. After longer, it is more likely gone.
constexpr Duration kWaitingAfter = 250ms;
constexpr Duration kGoneAfter = 1s;
/// Time for the players to acknowledge a frame, once a stall of the trunks is over.
constexpr Duration kAfterDoubt = 150ms;
/// A match that stays this far behind its clock, for this long, cannot wait for the control plane to move it.
constexpr Duration kFarBehind = 250ms;
constexpr Duration kFarBehindMax = 1s;
/// Time for several snapshots. A drain that waited for good would be killed, and end the match no better.
constexpr Duration kHeirlessDrainMax = 10s;
/// A player heard this lately is playing.
constexpr Duration kActive = 200ms;
constexpr Duration kIndirectMax = 250ms;
/// An authority does not move a match by choice until it has served this long.
constexpr Duration kTenureMin = 1s;
/// Duties come round every 200 ms or sooner.
constexpr Duration kPlacementGapMin = 400ms;
constexpr Duration kGoodMomentWait = 400ms;

}  // namespace

void Authority::consider_leaving(const Moment& moment) {
  const Instant now = moment.now;
  if (leave_if_unfit(now) || leave_if_limping(moment) || leave_if_far_behind(now) || end_if_heirless(now) ||
      leave_if_draining(now))
    return;
  if (referee_.ledger().outcome() || leave_if_unreachable(moment)) return;
  leave_for_a_better_site(now);
}

/// Our log won the election, but our state is wrong. Now that the others have the log, one of them can lead.
bool Authority::leave_if_unfit(Instant now) {
  if (!referee_.needs_heir()) return false;
  if (!steward_.has_fit_standby() && !steward_.awaits_a_fit_seat(now)) {
    referee_.abort(EndReason::kNondeterministic);
  } else if (const std::optional<SeatId> heir = steward_.any_heir(now)) {
    hand_off(*heir, false, now);
  }
  return true;
}

/// To be sure of a bad line takes over a second, so the first signs will do once a player is kept waiting.
bool Authority::leave_if_limping(const Moment& moment) {
  const Instant now = moment.now;
  if (moment.lag != Duration{}) return false;
  const bool hurts = steward_.stumbles(now) && now > leader().doubted_at() + kAfterDoubt &&
                     sessions_.has_one_last_served(now - kGoneAfter, now - kWaitingAfter);
  if (!hurts && !steward_.limps(now)) return false;
  if (const std::optional<SeatId> heir = steward_.heir(now)) {
    hand_off(*heir, true, now);
  } else {
    group_.resign(std::nullopt, true, now);
  }
  return true;
}

bool Authority::leave_if_far_behind(Instant now) {
  if (far_behind_.note(now - clock().due(last_due_) > kFarBehind, now) <= kFarBehindMax) return false;
  const std::optional<SeatId> heir = steward_.idle_heir(now);
  if (heir) hand_off(*heir, true, now);
  return heir.has_value();
}

bool Authority::end_if_heirless(Instant now) {
  if (heirless_.note(context_.draining && leader().stands_alone(), now) <= kHeirlessDrainMax) return false;
  referee_.abort(EndReason::kNondeterministic);
  return true;
}

bool Authority::leave_if_draining(Instant now) {
  if (!context_.draining) return false;
  hand_off_at_a_good_moment(steward_.heir(now), false, now);
  return true;
}

/// None of its players can reach it any more. The heir is the relay through which most of them come.
bool Authority::leave_if_unreachable(const Moment& moment) {
  const Instant now = moment.now;
  const Sessions::Attendance attendance = sessions_.attendance(now - kActive);
  const std::size_t enough = std::min<std::size_t>(2, charter_.spec.setup.players.size());
  if (all_indirect_.note(attendance.count >= enough && attendance.direct == 0, now) < kIndirectMax)
    return false;
  // Players also try other ways in when frames are late, which says nothing about their paths.
  if (moment.lag != Duration{}) return false;
  hand_off_at_a_good_moment(steward_.heir(now, attendance.commonest), true, now);
  return true;
}

void Authority::leave_for_a_better_site(Instant now) {
  if (now - *serving_since_ < kTenureMin || referee_.ledger().ending()) return;
  if (now >= next_placement_) {
    next_placement_ = now + kPlacementGapMin;
    steward_.look_for_better(now);
  }
  if (steward_.has_successor()) {
    hand_off_at_a_good_moment(steward_.ready_successor(sessions_.attendance(now - kActive).count), false,
                              now);
  } else {
    ready_to_go_.note(false, now);
  }
}

/// While a stalled player is holding back the seal, and until the others have heard that it moves again, a
/// handoff would lengthen their wait for it.
void Authority::hand_off_at_a_good_moment(std::optional<SeatId> heir, bool lost_players, Instant now) {
  if (!heir) return;
  next_duties_ = kLongAgo;
  const bool overdue = ready_to_go_.note(true, now) > kGoodMomentWait;
  if (overdue || referee_.seal_flows()) hand_off(*heir, lost_players, now);
}

void Authority::hand_off(SeatId heir, bool lost_players, Instant now) {
  // One that never simulated has not logged the jump that a takeover needs, so its heir must make it.
  if (!referee_.aborted()) leader().append(Record::Kind::kHandoff, {}, now);
  announce(report::Activity::Kind::kHandingOff, heir.relay, now);
  sessions_.tell_all(
      context_.route(charter_.id, epoch_, group_.log().last().value, heir.relay, reported_.seats), now);
  group_.resign(heir, lost_players, now);
}

}  // namespace tw
