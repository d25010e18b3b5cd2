// How long a seat stays, and what it makes sure of in case its group never finishes the job.

#include "shard/seat.h"

namespace tw {
namespace {

constexpr Duration kAdriftAfter = 1s;
/// A seat that can reach the relays of all the others, and hears of no authority for this long, has no group.
constexpr Duration kOrphanWait = 5min;
/// Homes place a match only by word that is newer than this, and so from after the seat's silence began.
constexpr Duration kSightingAgeMax = 3 * report::kRefreshPeriod + 2s;
constexpr Duration kSnapshotWait = 10s;
/// As long as its authority may linger, whose last verdicts still need a majority.
constexpr Duration kClosedWait = 3s;

constexpr Duration kReviewPeriod = 1s;
/// Both outlast a takeover, and any save that has homes to go to.
constexpr Duration kOrphanedAfter = 5s;
constexpr Duration kUnsavedAfter = 5s;

/// Since when the relays have all been up, or out of the mesh file. Any that is not may hold a live seat.
Instant all_in_reach_since(const std::vector<RelayId>& relays, const MeshView& view) {
  Instant since = kLongAgo;
  for (const RelayId id : relays) {
    const Relay* const relay = view.mesh->find(id);
    if (relay == nullptr || id == view.self) continue;
    since = std::max(since, view.of(*relay).up ? view.of(*relay).since : kNever);
  }
  return since;
}

Life life_of(RelayId id, const MeshView& view) {
  const Relay* const relay = view.mesh->find(id);
  return relay != nullptr ? view.of(*relay).life : Life{};
}

}  // namespace

bool Seat::adrift(Instant now) const {
  return !state_.seeded() || now - in_touch_at(now) > kAdriftAfter;
}

Duration Seat::silence(Instant now) const {
  return now - std::max(in_touch_at(now), context_.awake_since);
}

bool Seat::holds_up_drain(Instant now) const {
  return state_.seeded() && !finished(now);
}

bool Seat::finished(Instant now) const {
  if (state_.broken() || (copies_ && context_.draining)) return true;
  if (authority() != nullptr) return authority()->done();
  if (standby()->follower.dismissed()) return true;
  if (silence(now) <= kClosedWait) return false;
  if (group_.log().closed() || left_over_) return true;
  // Once it has a snapshot, a recruit may be in a seating that has not reached it.
  if (!state_.seeded()) return silence(now) > kSnapshotWait;
  return silence(now) > kOrphanWait && all_in_reach_since(relays(), *context_.view) < now - kOrphanWait;
}

void Seat::hear(const order::Sighting& sighting, Instant now) {
  if (!orphaned_ || !context_.draining) return;
  const bool is_fresh = silence(now) > kSightingAgeMax;
  if (const auto* const where = std::get_if<Whereabouts>(&sighting.answer)) {
    left_over_ |= is_fresh && where->revision >= group_.log().seating().revision.value &&
                  std::ranges::count(where->seats, context_.view->self) == 0;
    return;
  }
  // Seats that are presumed lost may only be apart. A match is unknown once its result has expired.
  const down::Closed::Why why = std::get<down::Closed>(sighting.answer).why;
  left_over_ |= why == down::Closed::Why::kSaved || (is_fresh && why == down::Closed::Why::kNoSuchMatch);
}

void Seat::note_lives() {
  const Seating& seating = group_.log().seating();
  lives_revision_ = seating.revision;
  std::erase_if(lives_, [&](const auto& known) { return !seating.has(known.first); });
  for (const SeatId seat : seating.members()) {
    const Life life = life_of(seat.relay, *context_.view);
    if (life != Life{} && std::ranges::count(lives_, seat, &std::pair<SeatId, Life>::first) == 0)
      lives_.emplace_back(seat, life);
  }
}

bool Seat::has_outlived_its_majority() const {
  return !group_.log().seating().is_quorum([&](SeatId seat) {
    const auto known = std::ranges::find(lives_, seat, &std::pair<SeatId, Life>::first);
    return known == lives_.end() || known->second == life_of(seat.relay, *context_.view);
  });
}

void Seat::review_stay() {
  next_review_ = now_ + kReviewPeriod;
  if (!state_.seeded() || copies_ || group_.log().closed()) return;
  note_lives();

  if (adrift(now_) && standby() != nullptr) {  // No batch will fill now, and no checkpoint will come.
    state_.catch_up_fully(now_);
    note_condition();
    trim_log();
  }
  const bool orphaned = silence(now_) > kOrphanedAfter;
  if (!std::exchange(orphaned_, orphaned) && orphaned)
    context_.host.report(report::Orphaned{charter_.id, now_ - silence(now_)});
  // It may have missed its dismissal, and those who could repeat it may have gone.
  if (orphaned && context_.draining) context_.host.report(report::Seeking{charter_.id});
  // The wait gives this relay time to feed the loss, if it is the only home that knows of the match. A result
  // that is concluded has yet to be saved.
  left_over_ |= context_.draining && silence(now_) > kSightingAgeMax && !state_.broken() &&
                !state_.replica().ledger.outcome() && has_outlived_its_majority();

  if (state_.broken() || !state_.replica().ledger.outcome()) return;
  concluded_at_ = std::min(concluded_at_, now_);
  const bool overdue = now_ - concluded_at_ >= kUnsavedAfter;
  if (tape_ && (overdue || adrift(now_))) tape_->conclude(group_.log());
  if (!overdue) return;
  context_.host.report(report::Unsaved{
      result_of(charter_.id, charter_.spec, *charter_.game, state_.replica().ledger), relays()});
}

}  // namespace tw
