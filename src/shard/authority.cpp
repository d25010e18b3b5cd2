#include "shard/authority.h"

namespace tw {
namespace {

using Kind = report::Activity::Kind;

/// A match that makes fewer records than this renews its lease with empty ones.
constexpr Duration kHeartbeatPeriod = 30ms;

Kind accession_of(const Log& log) {
  if (log.last() == LogIndex{}) return Kind::kBorn;
  const bool handed_off = log.last() > log.base() && log.record(log.last()).kind == Record::Kind::kHandoff;
  return handed_off ? Kind::kInherited : Kind::kTookOver;
}

}  // namespace

Authority::Authority(ShardContext& context, const Charter& charter, Group& group, Inheritance inheritance,
                     CommittedState& state, const Moment& moment)
    : context_(context),
      charter_(charter),
      group_(group),
      epoch_(group.epoch()),
      accession_(accession_of(group.log())),
      predecessor_(group.log().epoch_at(group.log().last()) > group.last_authority().epoch
                       ? group.self().relay
                       : group.last_authority().id.relay),
      referee_(*charter.game, std::move(inheritance.replica),
               accession_ == Kind::kTookOver ? Referee::Succession::kTakeover : Referee::Succession::kOrderly,
               inheritance.clock, moment.heard_until),
      sessions_(referee_, charter.id, charter.spec.setup, epoch_, context.egress, context.scratch,
                moment.now),
      tally_(context.counters, charter.id, epoch_, moment.now),
      last_due_(referee_.clock().tick_at(moment.heard_until)),
      last_frame_(last_due_),
      state_(state),
      steward_(context, charter.id, charter.spec, group, moment.now),
      next_measurements_(moment.now) {
  for (const KeptInputs& kept : inheritance.kept) sessions_.adopt(kept);
  write_record(moment);
  take_commits(moment.now);
}

void Authority::leave_office(Instant now) {
  state_.leave_office();
  tally_.report(context_.host, now);
  context_.host.report(report::NotLeading{charter_.id});
  if (!done_ && !group_.resignation().heir) announce(Kind::kSteppedDown, kNoRelay, now);
}

void Authority::tick(const Moment& moment) {
  const Tick due = referee_.clock().tick_at(moment.heard_until);
  if (due <= last_due_) return;
  last_due_ = due;
  if (due - last_frame_ >= pace.stride) {
    make_frame(moment);
  } else if (moment.now - leader().last_append() >= kHeartbeatPeriod) {
    leader().append(Record::Kind::kPlay, {}, moment.now);
  }
  tally_.report_if_due(context_.host, moment.now);
  supply_snapshot(moment.now);
  if (serving_since_ && (moment.now >= next_duties_ || steward_.stumbles(moment.now)))
    attend_to_duties(moment);
}

void Authority::make_frame(const Moment& moment) {
  const Tick first = std::exchange(last_frame_, last_due_) + 1;
  const std::int64_t ticks = last_due_ + 1 - first;
  const bool counts = serving_since_ && !referee_.aborted() && !referee_.ledger().ending();

  sessions_.time_out(moment.heard_until);
  const Referee::Progress progress = write_record(moment);
  take_commits(moment.now);
  // A slowed match that the gate holds waits for the commit, and does not pay for two frames.
  if (pace.stride == 1 || referee_.gate().publishable(last_due_) == last_due_ || referee_.ledger().ending())
    publish(true);
  pace.made_frame(progress.steps, progress.replayed);
  if (!counts) return;
  // Its ticks are a successor's to serve, unless it keeps office after all. Then they were late.
  if (leader().in_doubt()) return void(doubted_ticks_ += ticks);
  const std::int64_t doubted = std::exchange(doubted_ticks_, 0);

  const MatchClock& clock = referee_.clock();
  tally_.came_due(doubted + ticks);
  tally_.stepped(ticks, progress.steps, progress.replayed);
  tally_.late(doubted + ticks - 1, clock.due(first - doubted));
  if (sessions_.published() == last_due_) {
    context_.departures.push_back({group_.self().token, clock.due(last_due_)});
  } else if (referee_.gate().publishable(last_due_) < last_due_) {
    tally_.gated(clock.due(last_due_));
  } else {
    tally_.late(1, clock.due(last_due_));
  }
}

Referee::Progress Authority::write_record(const Moment& moment) {
  if (referee_.ledger().ending() && !std::exchange(measured_for_the_end_, true)) sessions_.log_measurements();
  const Referee::Progress progress = referee_.advance(moment.heard_until);
  const LogIndex index =
      leader().append(Record::Kind::kPlay, progress.payload, moment.now, progress.holds_gate);
  referee_.written(index);
  state_.written(referee_, index);
  return progress;
}

void Authority::hear_standby(const Moment& moment) {
  if (group_.log().committed() > referee_.gate().committed().index) {
    take_commits(moment.now);
    publish(false);
  }
  if (serving_since_ && !saved_at_ && steward_.busy()) {
    steward_.review(moment);
    report_whereabouts(moment.now);
  }
  supply_snapshot(moment.now);
}

bool Authority::at_ease() const {
  return serving_since_ && sessions_.published() == referee_.ledger().head() && !sessions_.awaits_commit() &&
         !steward_.busy();
}

void Authority::take_commits(Instant now) {
  if (!referee_.commit_through(group_.log().committed())) return;
  state_.take_commits();
  if (!serving_since_) begin_serving(now);
  sessions_.answer_settled(now);
  if (!answers_owed_.empty()) answer_orders();
}

void Authority::publish(bool again) {
  if (!referee_.gate().open() || referee_.aborted()) return;
  const Tick head = referee_.gate().publishable(referee_.ledger().head());
  // Once the head has stopped at the final tick, frames go on carrying verdicts and confirmations.
  const bool repeats = again && referee_.ledger().ending() && head == referee_.ledger().ending()->final_tick;
  if (head <= sessions_.published() && !repeats) return;

  // The clock is read afresh: the thread may have been stopped for any time since the turn began.
  const Instant now = context_.host.now();
  const Instant lease_end = leader().lease_end();
  if (now >= lease_end) return;
  pace.sent(sessions_.publish({head, pace.stride, context_.one_path, lease_end, leader().is_losing_much(now)},
                              now));
}

void Authority::supply_snapshot(Instant now) {
  if (!leader().wants_snapshot() || !context_.bulk.take(kBulkRate, now, kSnapshotPriceBytes)) return;
  ++context_.counters.snapshots_sent;
  leader().send_snapshot(state_.snapshot(), now);
}

}  // namespace tw
