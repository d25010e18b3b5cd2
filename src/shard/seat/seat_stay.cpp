// How long a seat stays, and what it makes sure of in case its group never finishes the job.

#include "shard/seat/seat.h"

namespace tw {
namespace {

constexpr Duration kAdriftAfter = 1s;
/// A seat that nobody needs stays this long, unless its relay drains. It may have a result to save.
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
/// It asks the homes at each review for this long, and then less often.
constexpr Duration kEagerFor = 30s;
constexpr int kReviewsPerQuestion = 5;

/// Whether a relay beside the pair's own could take a seat.
bool reaches_a_third(const MeshView& view, const Charter& charter, RelayId other, Instant now) {
  if (group_size(*view.mesh, charter.spec) < kSeatsForFailover)
    return choose_standby({view, charter.id, charter.spec, {}, {&other, 1}, now, true}).has_value();
  const Placing where{view, charter.id, charter.spec, {&other, 1}, {}, now, true};
  return choose_standby(where) || choose_site_mate(where);
}

}  // namespace

bool Seat::adrift(Instant now) const {
  return !state_.seeded() || now - in_touch_at(now) > kAdriftAfter;
}

Duration Seat::silence(Instant now) const {
  return now - std::max(in_touch_at(now), context_.awake_since);
}

bool Seat::holds_up_drain(Instant now) const {
  return (state_.seeded() || relieves_) && !finished(now);
}

bool Seat::finished(Instant now) const {
  if (state_.broken() || (copies_ && context_.draining)) return true;
  if (authority() != nullptr) return authority()->duties().done();
  if (standby()->follower.dismissed()) return true;
  if (silence(now) <= kClosedWait) return false;
  if (group_.log().closed()) return true;
  // Once it has a snapshot, a recruit may be in a seating that has not reached it.
  if (!state_.seeded()) return context_.draining || silence(now) > kSnapshotWait;
  if (!roll_call_ || group_.is_wanted(now)) return false;
  if (roll_call_->is_left_over() || roll_call_->is_passed_over()) return true;
  return (roll_call_->is_spare() || has_missed_the_birth() || context_.gives_up_seats) && is_stranded(now);
}

bool Seat::has_missed_the_birth() const {
  const Seating& seating = group_.log().seating();
  return invited_to_a_birth_ && group_.log().end().epoch <= Epoch{1} &&
         (seating.is_joint() ? seating.former : seating.seats).size() == 1;
}

bool Seat::is_stranded(Instant now) const {
  if (!roll_call_ || group_.is_wanted(now)) return false;
  // The shorter wait gives this relay time to feed the loss, if it is the only home that knows of the match.
  const bool hurries = context_.draining && !state_.replica().ledger.outcome();
  return silence(now) > (hurries ? kSightingAgeMax : kOrphanWait);
}

bool Seat::wants_to_go(Instant now) const {
  return context_.draining || silence(now) > kOrphanWait;
}

void Seat::hear(const order::Sighting& sighting, Instant now) {
  if (!roll_call_) return;
  const bool is_fresh = silence(now) > kSightingAgeMax;
  if (const auto* const where = std::get_if<Whereabouts>(&sighting.answer)) {
    if (is_fresh && where->revision >= group_.log().seating().revision.value &&
        std::ranges::count(where->seats, context_.view->self) == 0)
      roll_call_->note_left_over();
    return;
  }
  // Seats that are presumed lost may only be apart. A match is unknown once its result has expired.
  const down::Closed::Why why = std::get<down::Closed>(sighting.answer).why;
  if (why == down::Closed::Why::kSaved ||
      (is_fresh && wants_to_go(now) && why == down::Closed::Why::kNoSuchMatch))
    roll_call_->note_left_over();
}

void Seat::name_fellows(std::set<RelayId>& relays) const {
  const Seating& seating = group_.log().seating();
  for (const auto* const half : {&seating.seats, &seating.former}) {
    for (const SeatId seat : *half) {
      if (is_joined(seat.relay)) relays.insert(seat.relay);
    }
  }
}

void Seat::revise_bequest() {
  if (!has_led_its_pair()) return bequest_.reset();
  bequest_ =
      std::make_unique<Will>(context_.wills, charter_.id, group_.release().epoch, group_.release().head);
  const std::optional<SeatId> heir = group_.sole_heir();
  if (!heir) return;
  bequest_->name(group_.self().token, std::array{*heir}, *context_.view);
  bequest_->bequeath(true);
}

/// The other seat may be dead, and only an authority can seat another. So it inherits from itself, unless the
/// other may live and have the only right state.
void Seat::review_pair() {
  const std::optional<SeatId> partner = group_.partner();
  if (!partner || !has_led_its_pair()) return;
  const auto can_do_without = [&] {
    return group_.log().seating().moves_its_only_seat() ||
           reaches_a_third(*context_.view, charter_, partner->relay, now_);
  };
  const bool gives_partner_up =
      group_.has_lost_partner() || (adrift(now_) && state_.fit() && can_do_without());
  if (gives_partner_up && !standby()->follower.is_sole_heir()) {
    standby()->follower.stand_alone(now_);
    reconsidering_ = true;
  }
  revise_bequest();
}

void Seat::review_company() {
  const std::vector<SeatId>& seats = group_.log().seating().seats;
  std::size_t electors = 1;
  for (const SeatId seat : seats) {
    if (seat == group_.self()) continue;
    const bool is_in_touch = context_.transport.keep_in_touch(*group_.reach(seat).peer, now_);
    electors += is_in_touch && seat != group_.last_authority().id ? 1 : 0;
  }
  const bool can_fail_over = seats.size() >= kSeatsForFailover;
  group_.condition.is_apart = can_fail_over && standby() != nullptr && !adrift(now_) &&
                              Seating::is_in(seats, group_.self()) && 2 * electors <= seats.size();
  group_.condition.lacks_sites =
      can_fail_over && group_size(context_.mesh(), charter_.spec) < kSeatsForFailover;
}

void Seat::review_stay() {
  next_review_ = now_ + kReviewPeriod;
  slices_.expire(now_);
  if (!state_.seeded() || group_.log().closed()) return;
  review_company();
  review_pair();
  if (silence(now_) <= kOrphanedAfter || group_.is_wanted(now_)) {
    roll_call_.reset();
  } else if (!roll_call_) {
    roll_call_ = std::make_unique<RollCall>(context_, charter_.id, group_);
    if (!copies_)
      context_.host.report(report::Orphaned{charter_.id, now_ - silence(now_), charter_.game->table().name});
  }
  if (roll_call_) roll_call_->review(now_);
  // It may have missed its dismissal, and those who could repeat it may have gone. By the time of a drain the
  // homes may have gone too.
  if (roll_call_ && (context_.draining || silence(now_) < kEagerFor ||
                     silence(now_) / kReviewPeriod % kReviewsPerQuestion == 0))
    context_.host.report(report::Seeking{charter_.id});
  if (copies_) return;

  if (adrift(now_) && standby() != nullptr) {  // No batch will fill now, and no checkpoint will come.
    state_.catch_up_fully(now_);
    note_condition();
    trim_log();
  }

  if (state_.broken() || !state_.replica().ledger.outcome()) return;
  concluded_at_ = std::min(concluded_at_, now_);
  const bool overdue = now_ - concluded_at_ >= kUnsavedAfter;
  if (tape_ && (overdue || adrift(now_))) tape_->conclude(group_.log());
  if (!overdue) return;
  context_.host.report(report::Unsaved{
      result_of(charter_.id, charter_.spec, *charter_.game, state_.replica().ledger), relays()});
}

}  // namespace tw
