// How an authority leaves office and the next is chosen.

#include "base/check.h"
#include "group/group.h"

namespace tw {
namespace {

/// A pre-vote starts a round trip and this long before the lease ends, so it adds nothing to an outage.
constexpr Duration kPreVoteSlack = 50ms;
/// Others have this head start on an authority that resigns.
constexpr Duration kHeadStart = 50ms;
/// One whose own line is bad has the longest log, and would otherwise win again.
constexpr Duration kLongHeadStart = 2s;
/// Its last words are sent up to this many times, until the next epoch begins. An heir that misses them waits
/// out the lease, and a bad line, which loses in bursts, is one reason to leave.
constexpr int kFarewells = 24;
constexpr Duration kAskPeriodMin = 4ms;
/// While the lease has long to run. A dead relay's matches all ask at once.
constexpr Duration kEarlyAskPeriod = 12ms;
constexpr Duration kAskPeriodMax = 200ms;

}  // namespace

Instant Group::poll(const Moment& moment) {
  lag_ = moment.lag;
  if (Leader* const leading = leader()) {
    in_touch_at_ = moment.now;
    leading->review(moment);
    if (!moment.silence_reached(leading->abandoned_at())) return kNever;
    resign(std::nullopt, false, moment.now);
    // It may be deaf, so nobody should defer to it. Having been out of touch for a lease, it insists.
    in_touch_at_ = moment.now - lease_;
  }
  if (say_farewell(moment.now) && moment.now < defer_until_) return farewell_.next;
  if (!log_.seating().has(self_) || log_.closed()) return moment.now + lease_;

  if (std::holds_alternative<Follower>(role_)) {
    const Instant stand_at = std::max(suspect_at(), defer_until_);
    if (!moment.silence_reached(stand_at)) return std::max(stand_at, moment.now + kAskPeriodMin);
    stand(true, moment.now);
  }
  return campaign(moment);
}

Duration Group::distance() const {
  Duration farthest{};
  for (const SeatId seat : log_.seating().seats) {
    if (seat != self_) farthest = std::max(farthest, courier_.round_trip(seat.relay));
  }
  return farthest;
}

bool Group::is_strained() const {
  return lease_ > 2 * kLeaseMin && lease_ > 2 * kLeaseMin + distance();
}

Duration Group::round() const {
  return lag_ == Duration{} ? lease_ : std::max(lease_, patience_after(lag_, distance()));
}

Instant Group::suspect_at() const {
  const Instant renewed = lease_end_ - lease_;
  if (lease_ == kLeaseMin && lag_ == Duration{}) return renewed + kSuspicion;
  // A seat that is itself behind would make a poor heir, and its own socket may have lost what it misses.
  const Duration borne = resignation_.epoch == epoch_ ? lease_ : round();
  return renewed + std::max(kSuspicion, borne - distance() - kPreVoteSlack);
}

void Group::resign(std::optional<SeatId> heir, bool lost_players, Instant now) {
  TW_CHECK(leader() != nullptr);
  resignation_ = {epoch_, heir, log_.last(), lost_players};
  farewell_ = {leader()->unfinished_business(), kFarewells, now};
  say_farewell(now);
  lease_ = leader()->lease();
  lease_end_ = kLongAgo;
  in_touch_at_ = now;
  defer_until_ = now + (heir ? lease_ : lost_players ? kLongHeadStart : kHeadStart);
  role_.emplace<Follower>();
}

void Group::enter_epoch(Epoch epoch, Instant now) {
  if (leader() != nullptr) {
    resign(std::nullopt, false, now);
    // A majority has managed a pre-vote without us, so our own line is the likely trouble.
    defer_until_ = now + kLongHeadStart;
  }
  epoch_ = epoch;
  voted_for_.reset();
  role_.emplace<Follower>();
}

/// Whether there is more to say.
bool Group::say_farewell(Instant now) {
  if (farewell_.times_left == 0 || resignation_.epoch != epoch_) return false;
  if (now < farewell_.next) return true;
  // A successor may need our vote, which a shorter log cannot have.
  const bool makes_way = resignation_.heir || resignation_.lost_players;
  for (const Leader::Unfinished& standby : farewell_.standbys) {
    if (makes_way && standby.held >= log_.base() && standby.held < log_.last()) {
      courier_.send(standby.id, Traffic::kLog, append_after(standby.held, standby.heading, log_).message);
    }
    courier_.send(standby.id, Traffic::kLog, resignation_);
  }
  farewell_.next = now + 2 * kAskPeriodMin;
  return --farewell_.times_left > 0;
}

void Group::release_lease(Epoch epoch, Instant now) {
  if (epoch > resignation_.epoch) resignation_ = {.epoch = epoch};
  if (epoch >= last_authority_.epoch) lease_end_ = std::min(lease_end_, now);
}

void Group::hear_resignation(const seat::Resign& resign, Instant now) {
  if (resign.epoch != epoch_ || leader() != nullptr) return;
  if (resignation_.epoch == resign.epoch && resignation_.last == resign.last) return;
  release_lease(resign.epoch, now);
  resignation_ = resign;
  if (resign.heir == self_ && log_.seating().has(self_)) {
    // If the last records are just behind this message, the campaign waits for them.
    stand(true, now).heir = true;
  } else if (resign.heir) {
    defer_until_ = now + lease_;
    role_.emplace<Follower>();
  }
}

Group::Candidate& Group::stand(bool trial, Instant now) {
  if (!trial) {
    ++epoch_;
    voted_for_ = self_;
  }
  // Rounds differ in length, to part candidates whom rank did not.
  const Duration length = round() + lease_ * static_cast<std::int64_t>(jitter_() % 64) / 64;
  return role_.emplace<Candidate>(
      Candidate{.trial = trial, .stood_at = now, .round_end = now + length, .supporters = {self_}});
}

Instant Group::campaign(const Moment& moment) {
  const Instant now = moment.now;
  Candidate* candidate = &std::get<Candidate>(role_);
  if (now >= candidate->round_end) candidate = &stand(true, now);

  const auto has_majority = [&] { return candidate->supporters.size() >= log_.seating().majority(); };
  // Word from the authority may be waiting unread, unless it has resigned.
  const bool lease_over = (resignation_.epoch == epoch_ ? now : moment.heard_until) >= lease_end_;
  if (candidate->trial && lease_over &&
      (has_majority() || (candidate->heir && log_.last() >= resignation_.last))) {
    candidate = &stand(false, now);
  }
  if (!candidate->trial && has_majority()) {
    in_touch_at_ = now;
    const Duration wait = now - candidate->stood_at;
    Leader& elected =
        role_.emplace<Leader>(self_, epoch_, log_, courier_, now, shortest_log_.value_or(log_.last()));
    elected.elected_after(wait, now);
    elected.review(moment);
    return now;
  }

  if (has_majority()) return std::min(lease_end_, candidate->round_end);

  if (now >= candidate->next_ask) {
    const Duration adrift = now - std::max(in_touch_at_, lease_end_);
    const Duration unhurried = lease_end_ - now > 2 * kEarlyAskPeriod ? kEarlyAskPeriod : kAskPeriodMin;
    candidate->next_ask = now + std::min(std::max({adrift / 8, lag_ / 4, unhurried}), kAskPeriodMax);
    // The first lease after a handoff was the heir's. If all insisted as it ended, they would split the vote.
    const Duration deference = resignation_.epoch == epoch_ && resignation_.heir ? 2 * lease_ : lease_;
    const seat::VoteRequest request{.from = self_.token,
                                    .epoch = candidate->trial ? epoch_ + 1 : epoch_,
                                    .trial = candidate->trial,
                                    .insists = candidate->heir || adrift > deference,
                                    .willing = condition.is_willing(),
                                    .released = resignation_.epoch,
                                    .last_epoch = log_.epoch_at(log_.last()),
                                    .last = log_.last(),
                                    .revision = log_.seating().revision};
    for (const SeatId seat : log_.seating().seats) {
      if (seat != self_ && std::ranges::count(candidate->supporters, seat) == 0)
        courier_.send(seat, Traffic::kLog, request);
    }
  }
  // A round must end on time: two that ended only when it was time to ask again would start in step.
  return std::min({candidate->next_ask, candidate->round_end, lease_over ? kNever : lease_end_});
}

void Group::consider(SeatId candidate, const seat::VoteRequest& request, Instant now) {
  const Seating& settled = log_.seating_at(log_.committed());
  if (log_.closed() || (!settled.has(candidate) && settled.revision > request.revision)) {
    courier_.send(candidate, Traffic::kLog, seat::Dismiss{log_.closed() ? LogIndex{~0U} : log_.committed()});
    return;
  }
  if (leader() != nullptr) return;
  shortest_log_ = std::min(request.last, shortest_log_.value_or(request.last));
  release_lease(request.released, now);
  if (now < lease_end_ - (request.trial ? lease_ - kSuspicion : Duration{})) return;

  if (!request.trial && request.epoch > epoch_) enter_epoch(request.epoch, now);
  const bool granted = deserves_vote(candidate, request);
  if (granted && !request.trial) voted_for_ = candidate;
  // Deferring to one that insists would let it, if it can send but not hear, hold us back for ever.
  const bool backed = granted && (!request.trial || !request.insists);
  // One that we refuse can still win without us. If we stood now, we would depose it before it had served,
  // and it would do the same to us.
  const bool under_way = !request.trial && request.epoch == epoch_ && !voted_for_ &&
                         std::exchange(stood_aside_in_, epoch_) != epoch_;
  // An election has failed already, so rank decides again, even among those who insist. But only once for
  // each epoch, in case the better one is deaf.
  const bool gives_way = granted && request.trial && epoch_ > last_authority_.epoch &&
                         epoch_ > resignation_.epoch &&
                         log_.seating().rank(candidate) < log_.seating().rank(self_) &&
                         std::exchange(gave_way_in_, epoch_) != epoch_;
  // The one that we stood aside for is starting again.
  const bool has_lost =
      request.trial && request.epoch > epoch_ && !granted && stood_aside_in_ == epoch_ && !voted_for_;
  if (backed || under_way || gives_way) {
    const Candidate* const own = std::get_if<Candidate>(&role_);
    if (own == nullptr || own->trial || gives_way) role_.emplace<Follower>();
    defer_until_ = std::max(now + round(), under_way ? defer_until_ : kLongAgo);
    first_round_end_ = std::min(first_round_end_, now + round());
  } else if (has_lost && defer_until_ <= now + round()) {
    defer_until_ = std::min(defer_until_, now);  // A deposed authority's longer head start stands.
  }
  courier_.send(candidate, Traffic::kLog,
                seat::Vote{self_.token, granted ? request.epoch : epoch_, request.trial, granted});
}

bool Group::deserves_vote(SeatId candidate, const seat::VoteRequest& request) const {
  const std::pair theirs{request.last_epoch, request.last};
  const std::pair ours{log_.epoch_at(log_.last()), log_.last()};
  if (theirs < ours) return false;
  if (!request.trial) return request.epoch == epoch_ && voted_for_.value_or(candidate) == candidate;
  if (request.epoch <= epoch_) return false;

  const Seating& seating = log_.seating();
  // We led this epoch, having followed nobody in it, and will not be standing.
  const bool made_way =
      resignation_.epoch == epoch_ && resignation_.lost_players && last_authority_.epoch < epoch_;
  const bool we_are_better = theirs == ours && seating.has(self_) && !made_way &&
                             std::pair{!condition.is_willing(), seating.rank(self_)} <
                                 std::pair{!request.willing, seating.rank(candidate)};
  return request.insists || !we_are_better;
}

void Group::count(SeatId voter, const seat::Vote& vote, Instant now) {
  Candidate* const candidate = std::get_if<Candidate>(&role_);
  if (candidate == nullptr) return;
  if (!vote.granted) {
    if (vote.epoch > epoch_) return enter_epoch(vote.epoch, now);
    if (candidate->trial || vote.trial || vote.epoch != epoch_) return;
    if (std::ranges::count(candidate->opponents, voter) == 0) candidate->opponents.push_back(voter);
    // Those who refused us wait for a round, unless they see that we have lost.
    if (candidate->opponents.size() + log_.seating().majority() > log_.seating().seats.size())
      stand(true, now);
    return;
  }
  if (vote.trial != candidate->trial || vote.epoch != (vote.trial ? epoch_ + 1 : epoch_)) return;
  if (log_.seating().has(voter) && std::ranges::count(candidate->supporters, voter) == 0) {
    candidate->supporters.push_back(voter);
  }
}

}  // namespace tw
