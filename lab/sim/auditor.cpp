#include "lab/sim/auditor.h"

#include "protocol/delta.h"
#include "protocol/down.h"
#include "protocol/input_coding.h"

namespace tw::sim {
namespace {

using check::Promise;

/// An authority's first record can be written before its head is due, on one of the next few beats.
constexpr Duration kGainMax = 17ms;
/// An ordinary player stamps no further ahead as it submits. The rest of the 300 ms is for the time that the
/// predecessor's records took, by which a successor's clock is behind.
constexpr Duration kOrdinaryLead = 100ms;
constexpr Tick kAfterEveryHead{0xffffffff};

const Witness& witness_in(const Bytes& view) {
  return *reinterpret_cast<const Witness*>(view.data());
}

Successions::Run run_of(const up::Inputs& inputs, Instant at, Instant clock, const Hello* link) {
  const InputSeq from = inputs.first_open + inputs.skipped;
  Successions::Run run{from, from, at, clock, link};
  Input input;
  for (Reader reader(inputs.run); !reader.empty(); ++run.end) read_input(reader, input);
  return run;
}

}  // namespace

Auditor::Auditor(const Timeline& timeline, Failures& failures, const KnownLinks& links, const Game& game,
                 const GameSetup& setup)
    : timeline_(timeline),
      failures_(failures),
      links_(links),
      game_(game.table()),
      tick_rate_(game.table().tick_rate),
      padded_view_bytes_(padded_view_bytes(game.table().view_bytes)),
      players_(setup.players.size()),
      successions_(window_ticks(tick_rate_)) {
  for (std::size_t index = 0; index < players_.size(); ++index) {
    if (game.table().view_scope == TW_SCOPE_TEAM) players_[index].audience = setup.players[index].team;
    if (game.table().view_scope == TW_SCOPE_PLAYER)
      players_[index].audience = static_cast<PlayerIndex>(index);
  }
}

void Auditor::leads(const Post& post, Epoch epoch) {
  Reign& reign = reigns_[epoch];
  if (reign.authority.value_or(post.relay) != post.relay)
    failures_.add(Promise::kOneHistory, "epoch {} has two authorities", epoch);
  reign.authority = post.relay;
  reign.process_started = post.process_started;
}

void Auditor::keeps_time(const TrueClocks::Reading& reading, bool steady) {
  clocks_.note(reading);
  steady_ = steady;
  const Epoch epoch = reading.kept.last_record.epoch;
  const auto inherited = successions_.inherited_by(epoch);
  if (!steady || !inherited || std::exchange(reigns_[epoch].clock_compared, true)) return;
  const Duration gain = clocks_.gain(epoch, *inherited).value_or(Duration{});
  if (gain > kGainMax)
    failures_.add(Promise::kWindow, "epoch {} moved the match's clock {} us forward", epoch, to_us(gain));
}

void Auditor::turned() {
  for (const auto& [player, seq, epoch] : told_in_turn_)
    check_not_antedated(player, seq, players_[player].verdicts[seq.value], epoch);
  told_in_turn_.clear();
}

void Auditor::submitted(PlayerIndex index, ConnectionId connection, InputSeq seq, const Input& input) {
  Player& player = players_[index];
  if (seq.value < player.verdicts.size() || seq.value > player.inputs.size()) {
    return failures_.add(Promise::kOnce, "player {} was given seq {} out of turn", index, seq);
  }
  player.inputs.resize(seq.value);
  const Epoch under = reigns_.empty() ? Epoch{} : reigns_.rbegin()->first;
  player.inputs.push_back({input, connection, timeline_.now(), under, clocks_.read(under, timeline_.now())});
}

void Auditor::came_up(const Post& post, const Hello& link, const up::Inputs& inputs) {
  const Successions::Run run = run_of(inputs, timeline_.now(), post.clock, &link);
  successions_.came_up(post.relay, run);
  note_arrival(post.relay, link.player, link.connection, run, inputs.skipped > 0);
}

void Auditor::passed_up(const Post& post, PlayerIndex player, ConnectionId connection,
                        const up::Inputs& inputs) {
  note_arrival(post.relay, player, connection, run_of(inputs, timeline_.now(), post.clock, nullptr),
               inputs.skipped > 0);
}

void Auditor::note_arrival(Node relay, PlayerIndex player, ConnectionId connection,
                           const Successions::Run& run, bool skips) {
  if (reigns_.empty()) return;
  const auto& [epoch, reign] = *reigns_.rbegin();
  std::vector<Submission>& submissions = players_[player].inputs;
  const std::size_t end = std::min<std::size_t>(run.end.value, submissions.size());
  if (reign.authority != relay || reign.first_frame == kNever || run.from.value > end) return;
  for (std::size_t seq = run.from.value; seq < end && submissions[seq].connection == connection; ++seq)
    submissions[seq].reached = epoch;
  if (skips && submissions[run.from.value - 1].arrival.value_or(Arrival{}).epoch != epoch) return;
  for (std::size_t seq = run.from.value; seq < submissions.size(); ++seq) {
    Submission& submission = submissions[seq];
    if (submission.connection != connection || submission.reached != epoch) return;
    if (!submission.arrival || submission.arrival->epoch != epoch)
      submission.arrival = {epoch, run.clock, run.link};
  }
}

void Auditor::sent_down(const Post& post, const Hello& link, const down::Frame& frame) {
  const auto& [body, tail] = frame;
  Reign& reign = reigns_[body.epoch];
  const bool direct = reign.authority == post.relay;
  if (reign.first_frame == kNever) {
    reign.first_frame = timeline_.now();
    reign.first_head = body.head;
  }
  saw_the_end_ |= body.final;
  reign.newest_head = std::max(reign.newest_head, body.head);

  if (direct) reign.published.try_emplace(body.head, post.lease_trusted ? timeline_.now() : Instant{});

  std::array<Verdict, kOpenInputsMax> verdicts;
  if (!down::read_verdicts(tail, verdicts)) return failures_.add("protocol", "malformed verdicts");
  for (std::uint8_t i = 0; i < tail.verdict_count; ++i) {
    told(link.player, tail.first_verdict + i, verdicts[i], {body.epoch, reign.newest_head, body.number},
         body.head);
  }
  std::erase_if(appeals_,
                [&](const Appeal& appeal) { return appeal.loss.epoch == frame.body.epoch && hear(appeal); });
  if (const Published* head = decode_head(link, body)) {
    check_holds_acknowledged(witness_in(head->view), link.player, {body.epoch, body.head, body.number},
                             direct, direct && post.lease_trusted);
  }
}

void Auditor::sent_down(const Hello& link, const down::Standing& standing) {
  Player& player = players_[link.player];
  player.first_tick = std::max(player.first_tick, standing.first_tick);
  InputSeq seq = standing.next_seq - static_cast<std::int64_t>(standing.earlier_verdicts.size());
  for (const Verdict& verdict : standing.earlier_verdicts) {
    told(link.player, std::exchange(seq, seq + 1), verdict, {standing.epoch, kAfterEveryHead, {}},
         std::nullopt);
  }
}

void Auditor::drew(PlayerIndex player, const tw_world& world, bool differed) {
  sound_client_differed_ |= differed;
  const auto is_at = [](const void* shown, std::uint32_t tick) {
    return shown == nullptr || static_cast<const Witness*>(shown)->tick == tick;
  };
  const tw_screen& screen = world.screen;
  if (!is_at(screen.from_view, screen.from_tick) || !is_at(screen.to_view, screen.to_tick) ||
      !is_at(world.state, screen.to_tick))
    failures_.add("protocol", "player {}'s world is not at tick {}", player, screen.to_tick);
}

/// Nothing if another relay held the frame up until its baseline was forgotten. Views that a client makes
/// from steps are checked in its diary.
const Auditor::Published* Auditor::decode_head(const Hello& link, const down::FrameBody& body) {
  if (body.has_steps()) return nullptr;
  auto& ring = reigns_[body.epoch].frames[link.player];
  Published& slot = ring[body.number.value % ring.size()];
  if (slot.number > body.number) return nullptr;
  if (slot.number == body.number) return &slot;

  const Published& baseline = ring[(body.number - body.baseline_age).value % ring.size()];
  if (body.baseline_age != 0 && baseline.number != body.number - body.baseline_age) return nullptr;
  slot = {body.number, body.baseline_age != 0 ? baseline.view : Bytes(padded_view_bytes_), timeline_.now()};
  const Witness& head = witness_in(slot.view);
  if (!apply_delta(body.head_delta, slot.view) || head.tick != body.head.value ||
      head.audience != players_[link.player].audience) {
    failures_.add("protocol", "frame {} of epoch {} is not head {} as player {} may see it", body.number,
                  body.epoch, body.head, link.player);
    return nullptr;
  }
  check_new_frame(link, body, head);
  return &slot;
}

void Auditor::check_new_frame(const Hello& link, const down::FrameBody& body, const Witness& head) {
  ++frames_checked_;
  Reign& reign = reigns_[body.epoch];
  reign.highest_head = std::max(reign.highest_head, body.head);
  for (const auto& [epoch, other] : reigns_) {
    if (epoch >= body.epoch || other.highest_head <= body.head) continue;
    failures_.add(Promise::kOrder, "epoch {} published head {}, and epoch {} goes back to {}", epoch,
                  other.highest_head, body.epoch, body.head);
  }
  settle(head, body.head - (window_ticks(tick_rate_) + 1), false);

  if (body.confirms_nothing() && want_fewer_confirmed_.contains(link.connection)) return;
  const auto& ring = reign.frames[link.player];
  const Published& reference = ring[(body.number - body.reference_age).value % ring.size()];
  if (reference.number != body.number - body.reference_age) return;
  scratch_ = reference.view;
  if (!apply_delta(body.confirmed_delta, scratch_) || witness_in(scratch_).tick != body.confirmed.value) {
    return failures_.add("protocol", "frame {} of epoch {} does not hold confirmed tick {}", body.number,
                         body.epoch, body.confirmed);
  }
  settle(witness_in(scratch_), body.confirmed, true);
  check_joins(witness_in(scratch_));
  check_no_order_follows_the_end(witness_in(scratch_));
}

void Auditor::check_no_order_follows_the_end(const Witness& confirmed) {
  if (confirmed.ended_at == 0) return;
  if (std::exchange(orders_at_the_end_, confirmed.orders).value_or(confirmed.orders) != confirmed.orders)
    failures_.add(Promise::kOnce, "the game had an order after it was over, at tick {}", confirmed.ended_at);
}

void Auditor::check_joins(const Witness& confirmed) {
  for (std::size_t index = 0; index < players_.size(); ++index) {
    std::optional<Tick>& stamp = players_[index].awaits_join;
    if (!stamp) continue;
    const bool joined = confirmed.page_of(index).joined_at[Witness::slot_of(index)] > stamp->value;
    if (!joined && Tick{confirmed.tick} <= *stamp + tick_rate_) continue;
    if (!joined)
      failures_.add(Promise::kWindow, "player {}'s stamp {} was in order, and refused", index, *stamp);
    stamp.reset();
  }
}

void Auditor::settle(const Witness& state, Tick through, bool confirmed) {
  settled_.resize(std::max<std::size_t>(settled_.size(), through.value + 1));
  for (Tick tick = Tick{state.tick} - (Witness::kTicksKept - 1); tick <= through; ++tick) {
    std::optional<Settled>& settled = settled_[tick.value];
    if (settled && settled->chain != state.chain_at(tick.value)) {
      return settled->confirmed && confirmed
                 ? failures_.add(Promise::kOneHistory, "tick {} was confirmed in two ways", tick)
                 : failures_.add(Promise::kOrder, "tick {} changed after it had left the window", tick);
    }
    settled = Settled{state.chain_at(tick.value), confirmed || (settled && settled->confirmed)};
  }
}

Instant Auditor::made_by(PlayerIndex viewer, Position position) const {
  Instant latest = timeline_.now();
  for (const Published& other : reigns_.at(std::get<Epoch>(position)).frames.at(viewer)) {
    if (other.number > std::get<FrameNumber>(position)) latest = std::min(latest, other.first_seen);
  }
  return latest;
}

void Auditor::check_holds_acknowledged(const Witness& head, PlayerIndex viewer, Position position,
                                       bool direct, bool in_lease) {
  const auto is_owed = [&](const Acknowledged& input, std::size_t owner) {
    // Each player's numbers are its own. Frames that leave the authority itself are seen in order.
    Position with = input.with;
    if (owner != viewer) std::get<FrameNumber>(with) = direct ? FrameNumber{} : FrameNumber{0xffffffff};
    const bool same_epoch = std::get<Epoch>(with) == std::get<Epoch>(position);
    const bool own_earlier = same_epoch && owner == viewer && std::get<Tick>(with) != kAfterEveryHead &&
                             std::get<FrameNumber>(with) <= std::get<FrameNumber>(position);
    const bool earlier = with <= position || own_earlier ||
                         (in_lease && input.at < (same_epoch ? made_by(viewer, position) : timeline_.now()));
    return earlier && input.tick.value <= head.tick;
  };
  for (std::size_t index = 0; index < players_.size(); ++index) {
    const std::span<const Acknowledged> all = players_[index].acknowledged;
    // Older ones have left the view's receipts. Its chain answers for them.
    for (const Acknowledged& input : all.last(std::min<std::size_t>(all.size(), 2 * Witness::kInputsKept))) {
      const Witness::Receipt& receipt =
          head.page_of(index).receipts[Witness::slot_of(index)][input.seq.value % Witness::kInputsKept];
      if (receipt.seq > input.seq.value || (receipt.seq == input.seq.value && receipt.marks == input.mark))
        continue;
      if (!is_owed(input, index)) continue;
      return failures_.add(Promise::kOnce,
                           "head {} of epoch {} does not have player {}'s seq {} once, at tick {}", head.tick,
                           std::get<Epoch>(position), index, input.seq, input.tick);
    }
  }
}

void Auditor::told(PlayerIndex index, InputSeq seq, const Verdict& verdict, Position with,
                   std::optional<Tick> head) {
  Player& player = players_[index];
  if (seq.value < player.verdicts.size()) {
    if (player.verdicts[seq.value] == verdict) return;
    return failures_.add(Promise::kOnce, "the verdict of player {}'s seq {} changed", index, seq);
  }
  if (seq.value > player.verdicts.size() || seq.value >= player.inputs.size()) {
    return failures_.add(Promise::kWindow, "player {} got the verdict of seq {} out of turn", index, seq);
  }
  player.verdicts.push_back(verdict);
  check_window(index, seq, verdict, std::get<Epoch>(with));
  if (!is_accepted(verdict.fate)) return;

  const Input& input = player.inputs[seq.value].input;
  const Tick tick = verdict.fate == Fate::kMoved ? input.stamp + verdict.late_ticks : input.stamp;
  if (tick > head.value_or(tick)) {
    failures_.add(Promise::kOnce, "player {}'s seq {} was acknowledged ahead of its state", index, seq);
  }
  tw_input applied{seq.value, static_cast<std::uint16_t>(std::min(verdict.late_ticks, 0xffffU)), index,
                   input.bytes.size};
  std::ranges::copy(input.bytes.data, applied.bytes);
  player.acknowledged.push_back({seq, tick, mark_of(tick.value, applied), timeline_.now(), with});
  player.first_tick = std::max(player.first_tick, input.stamp + 1);
}

void Auditor::check_window(PlayerIndex index, InputSeq seq, const Verdict& verdict, Epoch epoch) {
  Player& player = players_[index];
  const Submission& submission = player.inputs[seq.value];
  const Reign& reign = reigns_[epoch];
  const Tick stamp = submission.input.stamp;
  const std::optional<Successions::Loss> loss = successions_.find_loss(index, seq, stamp, verdict, epoch);
  if (steady_ && submission.at > reign.first_frame) told_in_turn_.push_back({index, seq, epoch});
  if (verdict.fate == Fate::kTooFarAhead) {
    if (loss) check_pause_was_played(index, seq, loss->epoch);
    return;
  }
  const bool was_open = loss && stamp > loss->closed;
  // This needs no clock, and so holds while one slips or is yet to be shown.
  if (was_open && loss->due + 1 - stamp <= kRewindWindow * tick_rate_ / 1s) {
    failures_.add(Promise::kWindow, "player {}'s seq {} lost tick {} in epoch {}, when only {} was due",
                  index, seq, stamp, loss->epoch, loss->due);
  }
  // An input that is younger than the epoch which tells its verdict was decided in no other. For the rest,
  // the log says which it was.
  if (submission.at <= reign.first_frame) {
    if (was_open && !hear({index, seq, *loss})) appeals_.push_back({index, seq, *loss});
    return;
  }
  if (!submission.arrival || submission.arrival->epoch != epoch) return;
  const std::optional<Duration> late = lateness(epoch, stamp, submission.arrival->clock);
  if (!late || !was_readable(*submission.arrival)) return;
  ++arrivals_checked_;
  if (*late >= kRewindWindow) return;

  if (verdict.fate == Fate::kOutOfOrder && stamp >= player.first_tick) player.awaits_join = stamp;
  // A successor's clock may have slipped back into a window that its predecessor saw end.
  if (loss && loss->epoch == epoch && !was_open) return;
  if (verdict.fate == Fate::kTooLate || verdict.fate == Fate::kMoved) {
    failures_.add(Promise::kWindow, "player {}'s seq {} arrived {} us after tick {} was due, and was {}",
                  index, seq, to_us(*late), stamp, verdict.fate == Fate::kMoved ? "moved" : "refused");
  }
}

void Auditor::check_not_antedated(PlayerIndex index, InputSeq seq, const Verdict& verdict, Epoch epoch) {
  const Submission& submission = players_[index].inputs[seq.value];
  if (submission.under != epoch || !submission.clock) return;
  const Instant left{clocks_.least_time(epoch, *submission.clock)};
  const MatchClock clock{{}, tick_rate_};
  const Tick stamp = submission.input.stamp;
  const Tick due = clock.tick_at(left);
  const Duration late = left - clock.due(stamp);
  if (verdict.fate == Fate::kApplied && (late >= kRewindWindow || stamp + verdict.late_ticks <= due)) {
    failures_.add(Promise::kWindow,
                  "player {}'s seq {} left {} us after tick {} was due, and was applied {} ticks late", index,
                  seq, to_us(late), stamp, verdict.late_ticks);
  }
  if (verdict.fate == Fate::kTooFarAhead && stamp <= due + ahead_ticks_max(tick_rate_)) {
    failures_.add(Promise::kWindow,
                  "player {}'s seq {} left when tick {} was due, and tick {} was too far ahead", index, seq,
                  due, stamp);
  }
}

void Auditor::check_pause_was_played(PlayerIndex index, InputSeq seq, Epoch successor) {
  const Submission& submission = players_[index].inputs[seq.value];
  const Tick stamp = submission.input.stamp;
  if (!steady_ || stamp > successions_.owed_through(successor)) return;
  const std::optional<Duration> time =
      clocks_.time_by(successions_.inherited_by(successor).value(), submission.at);
  if (!time || MatchClock{{}, tick_rate_}.due(stamp) > Instant{*time + kOrdinaryLead}) return;
  failures_.add(Promise::kWindow,
                "player {}'s seq {} was in time for tick {} by the clock that epoch {} inherited, and was "
                "too far ahead",
                index, seq, stamp, successor);
}

bool Auditor::was_readable(const Arrival& arrival) const {
  return arrival.link == nullptr || links_.was_held(*arrival.link, arrival.clock);
}

bool Auditor::hear(const Appeal& appeal) {
  const Reign& reign = reigns_[appeal.loss.epoch];
  if (!reign.authority) return false;
  const Submission& submission = players_[appeal.player].inputs[appeal.seq.value];
  const Successions::Run* const run =
      successions_.completing(*reign.authority, reign.process_started, appeal.player, submission.connection,
                              appeal.loss.first_decided, appeal.seq);
  if (run == nullptr) return true;
  // What came before anybody had voted is owed its tick by any clock.
  const auto vote = first_vote_.find(appeal.loss.epoch);
  const bool inherited = vote != first_vote_.end() && run->at < vote->second;
  const Epoch epoch = appeal.loss.epoch;
  std::optional<Duration> late = lateness(epoch, submission.input.stamp, run->clock);
  if (late && appeal.loss.first_slip)
    *late += clocks_.unread_slip({epoch, *appeal.loss.first_slip}, successions_.inherited_by(epoch).value(),
                                 run->clock);
  if (!(inherited || late) || !links_.was_held(*run->link, run->clock)) return false;
  ++arrivals_checked_;
  if (!inherited && *late >= kRewindWindow) return true;
  failures_.add(Promise::kWindow,
                "player {}'s seq {} reached the authority of epoch {} {}, and lost tick {}, though the "
                "inherited log had closed only {}",
                appeal.player, appeal.seq, appeal.loss.epoch,
                inherited ? "before its election" : fmt::format("{} us late", to_us(*late)),
                submission.input.stamp, appeal.loss.closed);
  return true;
}

std::optional<Duration> Auditor::lateness(Epoch epoch, Tick stamp, Instant arrival) const {
  // One that took office at the final tick has no clock to speak of: the ticks were due at its predecessor.
  const Reign& reign = reigns_.at(epoch);
  return reign.highest_head > reign.first_head ? clocks_.lateness(epoch, stamp, arrival) : std::nullopt;
}

Instant Auditor::published_since(Epoch epoch, Tick head) const {
  if (const auto reign = reigns_.find(epoch); reign != reigns_.end()) {
    if (const auto found = reign->second.published.find(head); found != reign->second.published.end())
      return found->second;
  }
  return Instant{};
}

}  // namespace tw::sim
