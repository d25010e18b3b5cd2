#include "shard/authority.h"

#include "group/timing.h"

namespace tw {
namespace {

using Kind = report::Activity::Kind;

/// A frame that leaves this soon after the one that it leans on may well arrive first, and be of no use.
constexpr Duration kOvertaking = 3ms;

/// A turn begins no further tick after this long, or after a tick's own length if that is more. So a game
/// that is too slow holds back its own clock, and not its thread's other matches or its pulses.
constexpr Duration kTurnMax = 20ms;

/// Nor does it begin another audience's view after this long.
constexpr Duration kViewsTimeMax = 10ms;
/// The next frame then waits this long, or such turns would follow each other with no room between them.
constexpr Duration kViewsRest = 30ms;

/// The release that covers every authority whose records are in the log, if that is known.
const seat::Release* release_of_predecessor(const Group& group) {
  return group.release().epoch >= group.log().end().epoch ? &group.release() : nullptr;
}

Kind accession_of(const Group& group) {
  if (group.log().last() == LogIndex{}) return Kind::kBorn;
  const seat::Release* const release = release_of_predecessor(group);
  return release != nullptr && release->is_handoff() ? Kind::kInherited : Kind::kTookOver;
}

Referee::Succession succession_of(const Group& group, const CommittedState& state,
                                  std::span<const Referee::Offer> arrived) {
  const seat::Release* const release = release_of_predecessor(group);
  return {release != nullptr ? std::optional(release->head) : std::nullopt, arrived,
          state.replica().ledger.head()};
}

GameHost::Group beat_of(const MatchClock& clock, Instant now) {
  static_assert(kBeatsPerCycle == GameHost::kOffBeat);
  return static_cast<GameHost::Group>(beat_in_cycle(clock.due(clock.tick_at(now) + 1)));
}

}  // namespace

Authority::Authority(ShardContext& context, const Charter& charter, Group& group, Inheritance inheritance,
                     CommittedState& state, const Moment& moment)
    : pace(std::hash<MatchId>{}(charter.id)),
      context_(context),
      charter_(charter),
      group_(group),
      epoch_(group.epoch()),
      accession_(accession_of(group)),
      predecessor_(group.last_authority().id.relay),
      released_head_(succession_of(group, state, {}).published_max.value_or(Tick{})),
      referee_({*charter.game, context.host.game_host(), beat_of(inheritance.clock, moment.now)},
               std::move(inheritance.replica), succession_of(group, state, inheritance.kept.all()),
               inheritance.clock, moment.heard_until),
      leader_(group, inheritance.shortest_log, moment.now),
      sessions_(referee_, inheritance.kept, charter.id, charter.spec.setup, epoch_, context.egress,
                context.scratch, moment.now),
      tally_(context.counters, charter.id, epoch_, moment.now),
      will_(context.wills, charter.id, epoch_, published_max()),
      last_due_(std::max(referee_.clock().tick_at(moment.heard_until), referee_.ledger().head())),
      last_frame_(last_due_),
      state_(state),
      membership_(context, charter, group, leader_, moment.now),
      handoff_(context, group, leader_, membership_, referee_, sessions_, state),
      verification_(context, charter, group, leader_, referee_, state),
      tape_(inheritance.tape),
      next_measurements_(moment.now) {
  do {
    write_record(moment);
  } while (referee_.has_backlog());
  if (inheritance.sole_heir) leader_.go_on_alone(moment.now);
  leader_.before_each_seating([this] { will_.bequeath(false); });
  take_commits(moment.now);
  revise_will();
}

seat::Release Authority::leave_office(const StepDown& decision, Instant now) {
  if (decision.heir) {
    announce(Kind::kHandingOff, decision.heir->relay, now);
    sessions_.tell_all(context_.route(charter_.id, epoch_ + 1, 0, decision.heir->relay, reported_.seats),
                       now);
  } else if (!done_) {
    announce(Kind::kSteppedDown, kNoRelay, now);
  }
  if (!done_) context_.host.flush();  // A frame that waited could follow the release.
  state_.leave_office(referee_.ledger().sealed());
  tally_.report(context_.host, now);
  context_.host.report(report::NotLeading{charter_.id});
  return {epoch_, published_max(), decision.cause};
}

Tick Authority::keep_time(const Moment& moment) {
  // A pause is slipped over at once, or each stretch of what came during it would be an outage of its own.
  const std::int64_t slip = referee_.keep_time(std::max(moment.heard_until, context_.awake_since));
  for (Tick* const tick : {&last_due_, &last_frame_, &frame_due_}) *tick = *tick - slip;
  return referee_.clock().tick_at(moment.heard_until);
}

bool Authority::lags() const {
  return referee_.ledger().head() < last_frame_ && !referee_.ledger().ending();
}

void Authority::prepare(const Moment& moment) {
  const Tick due = keep_time(moment);
  if (due <= last_due_ || !(pace.will_frame_be_due(due - last_due_) || lags())) return;
  // What players sent while this thread slept may have been dropped.
  if (moment.heard_until >= context_.awake_since + kPlayerTimeout) sessions_.time_out(moment.heard_until);
  referee_.prepare(moment.heard_until);
}

std::optional<StepDown> Authority::tick(const Moment& moment) {
  const Tick due = keep_time(moment);
  if (due <= last_due_) return std::nullopt;
  if (!leader_.review(moment)) return StepDown{};
  if (pace.is_frame_due(due - std::exchange(last_due_, due)) || lags()) make_frame(moment);
  if (last_due_ >= frame_due_ && context_.egress.congested) publish_or_hold(moment.now);
  tally_.report_if_due(context_.host, moment.now);
  return serving_since_ && moment.now >= next_duties_ ? attend_to_duties(moment) : std::nullopt;
}

void Authority::make_frame(const Moment& moment) {
  const Tick first = std::exchange(last_frame_, last_due_) + 1;
  const std::int64_t ticks = last_due_ + 1 - first;
  const bool counts = serving_since_ && !referee_.aborted() && !referee_.ledger().ending();

  const Referee::Progress progress = write_record(moment);
  take_commits(moment.now);
  // A slowed match that the gate holds waits for the commit, and does not pay for two frames.
  if (pace.stride == 1 || referee_.gate().publishable(last_due_) == last_due_ || referee_.ledger().ending())
    publish(true);
  pace.made_frame(progress.steps, progress.replayed);
  if (!counts) return;
  // Its ticks are a successor's to serve, unless it keeps office after all. Then they were late.
  if (!leader_.has_lease()) return void(leaseless_ticks_ += ticks);
  const std::int64_t doubted = std::exchange(leaseless_ticks_, 0);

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
  sessions_.keep_unheard_events();
  if (referee_.ledger().ending()) verification_.review(moment.now);
  const Duration turn_max = std::max(kTurnMax, Duration{1s} / clock().tick_rate);
  const Instant start = moment.now - referee_.time_in_batch();
  const auto has_time = [&] { return context_.host.now() - start < turn_max; };
  const Referee::Progress progress = referee_.advance(moment.heard_until, has_time);
  if (progress.steps > 0)
    referee_.limit_seal_gain(turn_max * progress.steps /
                             std::max<Duration>(context_.host.now() - start, 1us));
  const LogIndex index = leader_.append(Record::Kind::kPlay, progress.payload, moment.now,
                                        progress.holds_gate, progress.slipped, referee_.lag());
  holds_gate_ = progress.holds_gate;
  referee_.written(index);
  state_.written(referee_, index);
  return progress;
}

void Authority::receive(RelayId from, const seat::Message& message, const Moment& moment) {
  leader_.receive(from, message, moment.now);
  if (group_.log().committed() > referee_.gate().committed().index) {
    take_commits(moment.now);
    publish(false);
  }
  if (serving_since_ && !saved_at_ && membership_.busy()) {
    membership_.review(moment);
    report_whereabouts(moment.now);
  }
}

bool Authority::at_ease() const {
  return serving_since_ && sessions_.published() == referee_.ledger().head() && !sessions_.awaits_commit() &&
         !sessions_.expects_players() && !membership_.busy();
}

void Authority::take_commits(Instant now) {
  if (!referee_.commit_through(group_.log().committed())) return;
  state_.take_commits();
  if (!serving_since_) begin_serving(now);
  sessions_.answer_settled(now);
  if (!answers_owed_.empty()) answer_orders();
}

void Authority::publish(bool again) {
  if (!referee_.gate().open() || !referee_.may_publish()) return;
  const Tick head = referee_.gate().publishable(referee_.ledger().head());
  // Once the head has stopped at the final tick, frames go on carrying verdicts and confirmations.
  const bool repeats = again && referee_.ledger().ending() && head == referee_.ledger().ending()->final_tick;
  if (head <= sessions_.published() && !repeats) return;
  // The predecessor's last head is no news, and the next frame could overtake it and so be of no use.
  if (head <= released_head_ && !repeats) return;
  send_frames(head, Sessions::To::kAll);
}

/// A successor can serve only players whom it has heard, and their answers to its route race its first
/// frames. Those who lose would wait for another tick.
void Authority::serve_latecomers() {
  const Tick head = sessions_.published();
  const bool is_busy = pace.stride > 1 || context_.one_path || context_.egress.congested;
  if (head == Tick{} || head != referee_.ledger().head() || !referee_.may_publish() || is_busy ||
      context_.host.now() + kOvertaking > next_tick())
    return;
  send_frames(head, Sessions::To::kLatecomers);
}

std::function<bool()> Authority::time_for_views(Instant start) const {
  return [this, start] { return context_.host.now() - start < kViewsTimeMax; };
}

void Authority::send_frames(Tick head, Sessions::To to) {
  // The clock is read afresh: the thread may have been stopped for any time since the turn began.
  const Instant now = context_.host.now();
  // A group of one has a lease without end, but may grow while a frame waits on its way.
  const Instant lease_end = std::min(leader_.lease_end(), now + timing::kLeaselessMax);
  if (now >= lease_end || now < rests_until_ || !context_.egress.admits_frames(now - clock().due(frame_due_)))
    return;
  will_.note_head(head);
  frame_due_ = last_due_ + pace.stride;
  const std::size_t bytes = sessions_.publish(
      {head, pace.stride, context_.one_path, lease_end, line_is_poor_}, to, now, time_for_views(now));
  if (sessions_.ran_out_of_time()) rests_until_ = context_.host.now() + kViewsRest;
  if (to == Sessions::To::kAll) pace.sent(bytes);
  context_.egress.frame_bytes += bytes;
}

/// One that is cut off from its seats may have a successor, whom players must be free to look for.
void Authority::publish_or_hold(Instant now) {
  publish(false);
  if (last_due_ < frame_due_ || now < held_at_ + down::Hold::kPeriod || !serving_since_ ||
      now - timing::kHarmAfter > leader_.quorum_heard_at())
    return;
  held_at_ = now;
  sessions_.hold_all(now);
}

bool Authority::has_its_seats() const {
  const auto is_silent = [](const Leader::Standby& standby) { return standby.peer->is_silent(); };
  return membership_.whole() && std::ranges::none_of(leader_.standbys(), is_silent);
}

bool Authority::wants_snapshot() const {
  return leader_.wants_snapshot() && context_.egress.budgets.admits(Traffic::kBulk);
}

bool Authority::wants_packing(Instant now) const {
  return context_.packer.is_free(now) && (state_.owes_checkpoint() || wants_snapshot());
}

void Authority::pack(Instant now) {
  if (!wants_packing(now)) return;
  if (!wants_snapshot()) return state_.send_checkpoint(referee_);
  std::optional<Snapshot> snapshot = state_.snapshot(leader_.saw_divergence());
  if (!snapshot) return;
  ++context_.counters.snapshots_sent;
  leader_.send_snapshot(*std::move(snapshot), now);
}

}  // namespace tw
