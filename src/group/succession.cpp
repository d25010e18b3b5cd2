// How seats that have lost their authority get the next.
//
// Safety rests on three rules, all in back(), cast_vote() and campaign(): a seat's vote goes to one candidate
// in an epoch, not before its pledge has run out, and a vote counts only for a log as good as the voter's.
// The doubts only decide when to vote, and for whom. A Bequest stands for the vote of a pair's dead
// authority.

#include "group/follower.h"
#include "group/timing.h"

namespace tw {
namespace {

/// A seat that cannot lead at all.
constexpr std::uint8_t kIneligible = 0xff;
/// In turns that have failed. A leaving seat's is one. A slow one has a bad line, a log that lags, or
/// fewer players linked to it than another has.
constexpr int kUnfitHandicap = 3;
constexpr int kSlowHandicap = 2;
constexpr std::uint8_t kTurnsMax = 200;
/// Each further vote costs a round trip, and one record can take more than a datagram.
constexpr std::size_t kVoteBytesMax = 16 << 10;
/// A log that is further behind takes more than one round trip to complete.
constexpr std::int64_t kLaggingRecords = 32;

}  // namespace

bool Follower::Repeater::is_due(const Moment& moment) {
  if (moment.now < next_) return false;
  first_ = std::min(first_, moment.now);
  const Duration period = std::max(moment.now - first_, moment.lag) / 2;
  next_ = moment.now + std::clamp(period, timing::kRepeatMin, timing::kRepeatMax);
  return true;
}

/// An election's deadline goes by the support, which has the forbearance in it already. A standby that is
/// short of the same thing as its authority, be it time or link, would commit no sooner in its place.
Instant Follower::gives_up_at() const {
  if (!is_following() || backed_.peer == nullptr) return deadline_;
  return deadline_ +
         (backed_.peer->is_link_full_too() ? timing::kForbearanceMax : backed_.peer->forbearance());
}

Follower::Trust Follower::trust(Instant heard_until) const {
  if (heard_until >= gives_up_at() || group_.release().epoch >= group_.epoch()) return Trust::kNone;
  if (backed_.peer == nullptr) return is_candidate() ? Trust::kFull : Trust::kNone;
  const Following* const following = std::get_if<Following>(&role_);
  if (following != nullptr && following->heard < backed_.peer->restarted_at()) return Trust::kNone;
  const PeerHealth::State state = backed_.peer->state();
  return state == PeerHealth::State::kSound       ? Trust::kFull
         : state == PeerHealth::State::kSuspected ? Trust::kShaken
                                                  : Trust::kNone;
}

bool Follower::wants_poll() const {
  const Trust before = !doubts_ ? Trust::kFull : doubts_->sure ? Trust::kNone : Trust::kShaken;
  return trust(kLongAgo) > before;
}

RelayId Follower::authority() const {
  if (is_candidate()) return group_.self().relay;
  return doubts_ && doubts_->sure ? kNoRelay : backed_.id.relay;
}

void Follower::poll(const Moment& moment) {
  next_poll_ = moment.now + timing::kProgressMax;
  elected_ = false;
  if (group_.log().seating().seats.empty() || group_.log().closed()) return;

  allow_for_own_stall();
  review_doubts(moment);
  if (Voter* const voter = std::get_if<Voter>(&role_)) cast_vote(*voter, moment);
  if (Candidate* const candidate = std::get_if<Candidate>(&role_)) campaign(*candidate, moment);
  if (gives_up_at() > moment.heard_until) next_poll_ = std::min(next_poll_, gives_up_at());
}

seat::Standing Follower::standing() const {
  const Log& log = group_.log();
  return {group_.self().token, group_.epoch(),  group_.release(),
          log.end(),           log.committed(), log.seating().revision};
}

// Doubts.

seat::Doubt Follower::doubt() const {
  const Seating& seating = group_.log().seating();
  // Our own line is what all our trunks have in common.
  const bool line_is_bad = std::ranges::all_of(seating.members(), [&](SeatId seat) {
    if (seat == group_.self()) return true;
    const PeerHealth& peer = *group_.reach(seat).peer;
    // A pair that was idle has only a distance to go by, which may have been measured through the queue.
    return peer.is_losing() || peer.is_queued() || peer.distance() > timing::kAnswerMax;
  });
  const int handicap = turns_ + (group_.condition.fit ? 0 : kUnfitHandicap) +
                       (line_is_bad ? kSlowHandicap : 0) + (group_.condition.leaving ? 1 : 0);
  seat::Doubt doubt{standing(), doubts_->sure,
                    seating.has(group_.self()) ? static_cast<std::uint8_t>(handicap) : kIneligible,
                    static_cast<std::uint8_t>(seating.rank(group_.self())), doubts_->linked_players};
  doubt.standing.epoch = std::max(group_.epoch(), doubts_->newest);
  return doubt;
}

void Follower::review_doubts(const Moment& moment) {
  const Trust trusted = trust(moment.heard_until);
  if (trusted == Trust::kFull) return doubts_.reset();
  Doubts& doubts = doubts_ ? *doubts_ : doubts_.emplace(Doubts{group_.condition.linked_players});
  if (trusted == Trust::kNone && !doubts.sure) {
    doubts.repeater.hurry();
    doubts.sure_at = moment.now;
    if (is_candidate() && turns_ < kTurnsMax) ++turns_;
  }
  doubts.sure = trusted == Trust::kNone;
  // A recruit only answers. It may be in a seating that has not reached it, or it may have been forgotten.
  if (!group_.log().seating().has(group_.self())) return;

  if (doubts.sure) choose_successor(moment);
  if (!doubts_) return;
  if (doubts_->repeater.is_due(moment)) {
    // A seat that has written to us may count us in a seating that we have missed.
    std::vector<SeatId> concerned = group_.log().seating().members();
    for (const Elector& other : doubts_->others)
      if (!Seating::is_in(concerned, other.seat.id)) concerned.push_back(other.seat.id);
    for (const SeatId seat : concerned) {
      if (seat == group_.self()) continue;
      const Correspondent other = group_.reach(seat);
      other.peer->want(moment.now);
      if (!other.peer->is_silent()) group_.send(other, doubt(), moment.now);
    }
  }
  next_poll_ = std::min(next_poll_, doubts_->repeater.next());
}

void Follower::hear(SeatId from, const seat::Doubt& doubt, Instant arrival, Instant now) {
  // When a candidate or one of its voters sees that it cannot win, the other need not wait to find out.
  const bool is_ally = is_voter() ? from == backed_.id : is_candidate() && has_vote_of(from) && !has_quorum();
  if (is_ally && doubt.sure && doubt.standing.epoch >= group_.epoch()) deadline_ = kLongAgo;
  if (trust(arrival) == Trust::kFull || group_.log().seating().seats.empty()) return;
  Doubts& doubts = doubts_ ? *doubts_ : doubts_.emplace(Doubts{group_.condition.linked_players});
  // A mere suspicion counts if it met our own, since the same silence is then behind both. If we have been
  // sure for long, it may be one lost datagram.
  Elector elector{group_.reach(from),         doubt.standing, arrival,
                  doubt.sure || !doubts.sure, doubt.handicap, doubt.rank,
                  doubt.linked_players};
  const auto known =
      std::ranges::find(doubts.others, from, [](const Elector& other) { return other.seat.id; });
  const bool is_news = known == doubts.others.end() || doubt.standing.epoch > doubts.newest;
  doubts.newest = std::max({doubts.newest, doubt.standing.epoch, group_.epoch()});
  if (known == doubts.others.end()) {
    doubts.others.push_back(elector);
  } else {
    elector.counts = elector.counts || known->counts;
    *known = elector;
  }
  elector.seat.peer->want(now);
  // It may have had no use for ours when that came.
  if (is_news || (!group_.log().seating().has(group_.self()) && doubt.handicap != kIneligible))
    group_.send(elector.seat, this->doubt(), now);
}

/// Once a quorum wants another authority, each of them votes for the first among them in the succession.
void Follower::choose_successor(const Moment& moment) {
  std::vector<Elector> present = std::move(doubts_->others);
  std::erase_if(
      present, [&](const Elector& other) { return moment.heard_until - other.heard > timing::kProgressMax; });
  doubts_->others = present;
  // One that cannot hear us could neither vote nor lead. A doubt from before our epoch may have been settled.
  std::erase_if(present, [&](const Elector& other) {
    return !other.counts || other.seat.peer->state() == PeerHealth::State::kLost ||
           other.standing.epoch < group_.epoch();
  });
  const seat::Doubt own = doubt();
  present.push_back(
      {{group_.self()}, own.standing, moment.now, true, own.handicap, own.rank, own.linked_players});
  const auto is_present = [&](SeatId seat) {
    return std::ranges::any_of(present, [&](const Elector& elector) { return elector.seat.id == seat; });
  };
  if (!group_.log().seating().is_quorum(is_present)) return;
  // Seats that chose among different quorums would split their votes, so the rest get time to speak.
  for (const SeatId seat : group_.log().seating().members()) {
    if (is_present(seat) || seat == group_.last_authority().id) continue;
    const PeerHealth& peer = *group_.reach(seat).peer;
    const Instant answered = doubts_->sure_at + peer.distance() + timing::kRepeatMin;
    if (peer.state() != PeerHealth::State::kSound || moment.now >= answered) continue;
    next_poll_ = std::min(next_poll_, answered);
    return;
  }

  // One that knows a newer seating may choose a seat that we have never heard of, and will tell us so.
  for (const Elector& other : present) {
    if (other.standing.revision <= own.standing.revision || other.standing.end < own.standing.end) continue;
    doubts_->outdated_at = std::min(doubts_->outdated_at, moment.now);
    const Instant told = doubts_->outdated_at + other.seat.peer->support_length();
    if (moment.now >= told) continue;
    next_poll_ = std::min(next_poll_, told);
    return;
  }

  Epoch newest;
  Position longest;
  std::uint8_t most_linked = 0;
  for (const Elector& elector : present) {
    newest = std::max({newest, elector.standing.epoch, elector.standing.release.epoch});
    longest = std::max(longest, elector.standing.end);
    most_linked = std::max(most_linked, elector.linked_players);
  }
  // A doubt that is half a second old may also date from before its sender knew of its handicap.
  const auto lag_max = std::min<std::int64_t>(kLaggingRecords, group_.tick_rate / 2);
  const Elector& first = *std::ranges::min_element(present, {}, [&](const Elector& elector) {
    // What a player sends to a seat that has no link for it, as after a restart, cannot be read.
    const bool lags =
        longest.index - elector.standing.end.index > lag_max || elector.linked_players < most_linked;
    // It goes by a seating that our newer log has dropped, and a vote for it would be wasted.
    const bool dropped =
        elector.standing.end < own.standing.end && !group_.log().seating().has(elector.seat.id);
    return std::tuple{dropped, elector.handicap + (lags ? kSlowHandicap : 0), elector.rank,
                      elector.seat.id.token};
  });
  back(first.seat.id, newest + 1, shared_with(first.standing), moment.now);
}

// Votes.

void Follower::hand_over(SeatId heir, LogIndex held, Instant now) {
  back(heir, group_.epoch() + 1, held, now);
  std::get<Voter>(role_).hands_over = true;
}

void Follower::hear(const seat::Resign& resign, Instant now) {
  group_.note(resign.release);
  if (resign.release.epoch >= group_.epoch() && !group_.log().seating().seats.empty())
    back(resign.heir, resign.release.epoch + 1, group_.log().last(), now);
}

/// An heir that has yet to hear of the pair stands as any other. The leaver's vote may then tell it.
void Follower::hear(SeatId from, const seat::Bequest& bequest, Instant now) {
  group_.note_bequest(from);
  hear(seat::Resign{bequest.release, group_.self()}, now);
  if (group_.has_bequest() && !is_candidate()) back(group_.self(), group_.epoch() + 1, {}, now);
}

void Follower::stand_alone(Instant now) {
  back(group_.self(), group_.epoch() + 1, {}, now);
  std::get<Candidate>(role_).alone = true;
}

void Follower::hear(SeatId from, const seat::VoteRequest& request, Instant now) {
  if (group_.log().seating().seats.empty()) return;
  if (request.standing.epoch > group_.epoch() ||
      (request.standing.epoch == group_.epoch() && yields_to(from, request)))
    back(from, request.standing.epoch, {}, now);
  Voter* const voter = std::get_if<Voter>(&role_);
  if (voter == nullptr || request.standing.epoch != group_.epoch() || from != backed_.id) return;
  if (deadline_ != kLongAgo) deadline_ = std::max(deadline_, now + 2 * backed_.peer->support_length());
  const LogIndex shared = shared_with(request.standing);
  if (std::exchange(voter->send_after, shared) != shared) voter->repeater.hurry();
}

void Follower::hear(SeatId from, const seat::Vote& vote, Instant now) {
  Log& log = group_.log();
  if (log.seating().seats.empty()) return;
  if (vote.standing.epoch > group_.epoch()) back(group_.self(), vote.standing.epoch, {}, now);
  if (vote.standing.epoch != group_.epoch()) return;
  if (Voter* const voter = std::get_if<Voter>(&role_)) {
    if (!Seating::is_in(voter->wasted, from)) voter->wasted.push_back(from);
    // An authority that has not let go is most likely dead.
    const Group::Office& last = group_.last_authority();
    const bool has_let_go =
        group_.release().epoch >= last.epoch && group_.release().cause != seat::Release::Cause::kDeath;
    const auto is_left = [&](SeatId seat) {
      return !Seating::is_in(voter->wasted, seat) && (seat != last.id || has_let_go);
    };
    if (from == backed_.id || !log.seating().is_quorum(is_left)) deadline_ = kLongAgo;
  }
  Candidate* const candidate = std::get_if<Candidate>(&role_);
  if (candidate == nullptr) return;

  const Position before = log.end();
  if (before < vote.standing.end) static_cast<void>(log.merge(vote.run));
  const bool is_news =
      std::erase_if(candidate->voters, [&](const Elector& voter) { return voter.seat.id == from; }) == 0;
  candidate->voters.push_back({group_.reach(from), vote.standing, now});
  if (log.end() < vote.standing.end && (is_news || log.end() != before)) candidate->repeater.hurry();
}

/// Nobody else counts a candidate's own vote, so it can still go to a rival. The last authority ranks last.
/// Both must judge by the same facts: if each or neither yields, the next election can be just the same.
bool Follower::yields_to(SeatId rival, const seat::VoteRequest& request) const {
  if (!is_candidate() || has_quorum()) return false;
  const Log& log = group_.log();
  const seat::Standing& its = request.standing;
  if (its.end.epoch != log.end().epoch || its.revision != log.seating().revision) return its.end > log.end();
  return std::tuple{request.has_led, log.seating().rank(rival), rival.token} <
         std::tuple{group_.last_authority().id == group_.self(), log.seating().rank(group_.self()),
                    group_.self().token};
}

/// The last record that another seat is known to share with us, as far as we still hold them.
LogIndex Follower::shared_with(const seat::Standing& other) const {
  const Log& log = group_.log();
  return log.contains(other.end) ? other.end.index : other.end > log.end() ? log.last() : other.committed;
}

/// Gives this epoch's vote to `candidate`, who may be ourselves.
void Follower::back(SeatId candidate, Epoch epoch, LogIndex send_after, Instant now) {
  enter(epoch);
  doubts_.reset();
  Duration farthest{};
  for (const SeatId seat : group_.log().seating().members()) {
    if (seat == group_.self()) continue;
    PeerHealth& peer = *group_.reach(seat).peer;
    peer.want(now);
    if (peer.state() != PeerHealth::State::kLost) farthest = std::max(farthest, peer.support_length());
  }
  // Time for the others' pledges to run out, for their votes to come, and for a first record to go back.
  deadline_ = std::max(now, free_at()) + 2 * std::max(farthest, timing::kMarginMin);
  if (candidate == group_.self()) {
    backed_ = {};
    role_ = Candidate{};
  } else {
    backed_ = group_.reach(candidate);
    role_ = Voter{send_after};
  }
}

void Follower::enter(Epoch epoch) {
  group_.enter(epoch);
  // Ending a term costs the pair's other matches a few bytes, so a release spares them that.
  if (pledge_.peer != nullptr && group_.release().epoch < pledge_.epoch)
    pledge_.ends = std::exchange(pledge_.peer, nullptr)->withdraw(pledge_.term);
}

Instant Follower::free_at() const {
  return group_.release().epoch >= pledge_.epoch ? kLongAgo : pledge_.ends;
}

void Follower::cast_vote(Voter& voter, const Moment& moment) {
  if (moment.now >= free_at() && voter.repeater.is_due(moment)) {
    const Log& log = group_.log();
    const LogIndex after = std::clamp(voter.send_after, log.base(), log.last());
    const bool brings_records = after < log.last() && group_.admits(backed_, Traffic::kRepair, 0);
    const ByteView records = brings_records ? log.run_from(after + 1, kVoteBytesMax).bytes : ByteView{};
    backed_.peer->want(moment.now);
    if (!backed_.peer->is_silent() || !doubts_ || !doubts_->sure)
      group_.send(backed_,
                  seat::Vote{standing(),
                             {{log.epoch_at(after), after}, records},
                             static_cast<std::uint64_t>(to_us(match_time_))},
                  moment.now, brings_records ? Traffic::kRepair : Traffic::kLog);
    for (const SeatId seat : voter.hands_over ? log.seating().members() : std::vector<SeatId>{}) {
      if (seat != group_.self() && seat != backed_.id)
        group_.send(group_.reach(seat), seat::Resign{group_.release(), backed_.id}, moment.now);
    }
  }
  next_poll_ = std::min(next_poll_, std::max(free_at(), voter.repeater.next()));
}

bool Follower::has_vote_of(SeatId seat) const {
  return seat == group_.self() ||
         std::ranges::any_of(std::get<Candidate>(role_).voters, [&](const Elector& voter) {
           return voter.seat.id == seat && voter.standing.end <= group_.log().end();
         });
}

bool Follower::has_quorum() const {
  const Seating& seating = group_.log().seating();
  return seating.has(group_.self()) &&
         (is_sole_heir() || seating.is_quorum([&](SeatId seat) { return has_vote_of(seat); }));
}

void Follower::campaign(Candidate& candidate, const Moment& moment) {
  const bool has_won = has_quorum();
  if (has_won) {
    elected_ = moment.now >= free_at();
    // Its seat may not be ready to take office yet.
    next_poll_ = std::min(next_poll_, std::max(free_at(), moment.now + 1ns));
    if (elected_) return;
  }
  if (candidate.repeater.is_due(moment)) {
    for (const SeatId seat : group_.log().seating().members()) {
      // While it only waits out its own pledge, its voters must not give it up.
      if (seat == group_.self() || (has_vote_of(seat) && !has_won)) continue;
      const Correspondent other = group_.reach(seat);
      other.peer->want(moment.now);
      if (!other.peer->is_silent())
        group_.send(other, seat::VoteRequest{standing(), group_.last_authority().id == group_.self()},
                    moment.now);
    }
  }
  next_poll_ = std::min(next_poll_, candidate.repeater.next());
}

LogIndex Follower::shortest_log() const {
  LogIndex shortest = group_.log().last();
  for (const Elector& voter : std::get<Candidate>(role_).voters)
    shortest = std::min(shortest, shared_with(voter.standing));
  return shortest;
}

}  // namespace tw
