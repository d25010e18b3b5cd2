#include "client/play.h"

#include <limits>

#include "protocol/delta.h"
#include "protocol/final_scene.h"

namespace tw::client {
namespace {

static_assert(TW_OPEN_INPUTS_MAX == kOpenInputsMax);
static_assert(int{TW_FATE_MATCH_OVER} == static_cast<int>(Fate::kLast));
static_assert(int{TW_MATCH_GAME_EVENT} == static_cast<int>(MatchEvent::Kind::kLast));

/// How much later than usual counts as trouble, on a steady path and on the most jittery. Three ticks at
/// 60 Hz, but in time, because what they race is the rewind window.
constexpr Duration kOverdueMin = 50ms;
constexpr Duration kOverdueMax = 100ms;
/// A second interface is cheaper than the standbys, and so is tried sooner.
constexpr Duration kUnheardMin = 35ms;
constexpr Duration kUnheardMax = 50ms;
/// An input that took this much longer sat out a stall, and says nothing of when to send the next.
constexpr Duration kStale = 200ms;
constexpr std::uint64_t kHearingsToLearn = 64;

/// Less lateness than this cannot put a head far out.
constexpr Duration kLateEnoughToHoldBack = 40ms;

/// Two ticks at 60 Hz.
constexpr Duration kBatchingMax = 35ms;

tw_verdict to_api(InputSeq seq, Tick stamp, const Verdict& verdict) {
  return {seq.value, static_cast<std::uint32_t>(verdict.fate), stamp.value, verdict.late_ticks};
}

/// Then the head may be up to a window old. One that is not held back for a late player runs ahead of the
/// confirmed tick instead.
bool seems_held_back(const down::Frame& frame, TickRate rate) {
  return frame.tail.lead.value_or(0) * down::kLeadUnit < -kLateEnoughToHoldBack &&
         frame.body.head - frame.body.confirmed < window_ticks(rate.per_second());
}

}  // namespace

Play::Play(const Ticket& ticket, std::optional<Duration> fixed_lead)
    : rate_(ticket.tick_rate),
      player_(ticket.player),
      frame_gap_(rate_.period()),
      hearing_delay_({}),
      verdict_delay_({}),
      views_(rate_, ticket.view_bytes),
      clock_(rate_, fixed_lead) {}

void Play::start(const down::Standing& standing, Instant arrived, Duration rtt) {
  const Duration match_time = rate_.time_of(standing.due) + std::chrono::microseconds{standing.due_for_us};
  clock_.start(arrived - std::min(rtt, InputClock::kRoundTripMax) - match_time, standing.first_tick, arrived);
  clock_.take_first_round_trip(rtt, standing.first_tick, arrived);
  inputs_ = OpenInputs(standing.next_seq);
  joined_after_the_end_ = standing.first_tick == down::Standing::kNoMoreStamps;
  next_lead_ = standing.next_seq;
  frame_at_ = arrived + rtt + rate_.period();
  hearing_delay_ = Expectation(rtt + 2 * rate_.period());
  verdict_delay_ = Expectation(rtt + 4 * rate_.period());

  InputSeq seq = standing.next_seq - std::ssize(standing.earlier_verdicts);
  for (const Verdict& verdict : standing.earlier_verdicts) {
    earlier_verdicts_.push_back(to_api(seq, Tick{}, verdict));
    ++seq;
  }
  events_.push(TW_EVENT_JOINED, arrived).joined = {
      standing.next_seq.value, standing.first_tick.value, earlier_verdicts_.data(),
      static_cast<std::uint32_t>(earlier_verdicts_.size()), standing.next_command.value};
}

Play::News Play::take_frame(const down::Frame& frame, Instant arrived, Duration spread, Duration rtt) {
  const down::FrameBody& body = frame.body;
  // The final state can come alone, with verdicts that a frame which it has overtaken would undo.
  if (over_ && !body.final) return {.decoded = true};
  const bool first = views_.newest() == 0;
  const Views::Label last = views_.label(views_.newest());
  events_.make_way_for(body, views_);
  if (events_.is_full() && (!body.final || has_final_view_)) return {.decoded = true};
  const Views::Added added = views_.add(body, arrived);
  if (added != Views::Added::kNo)
    note_played(
        body.confirmed + (body.head - body.confirmed > ticks_past_last_max(rate_.per_second()) ? 1 : 0),
        arrived);
  if (added == Views::Added::kOvertaken) take_confirmed(body, arrived);
  if (added != Views::Added::kNewest) return {.decoded = added == Views::Added::kOvertaken};

  ++frames_;
  stride_ = body.stride;
  one_path_ = body.one_path;
  clock_.set_batching(batching());
  over_ = over_ || body.final;
  if (!first) frame_gap_.add(arrived - frame_at_ - (stride_ - 1) * rate_.period());
  frame_at_ = arrived;
  frame_spread_ = spread;
  if (body.head > last.head && !over_)
    clock_.take_head(body.head, arrived, rtt, seems_held_back(frame, rate_));

  take_head(body, last, arrived);
  take_confirmed(body, arrived);
  const std::optional<Hearing> hearing = take_hearing(frame.tail, arrived);
  take_verdicts(frame.tail, arrived);
  events_pending_ = frame.tail.events.has_value();
  if (frame.tail.events) match_events_.take(*frame.tail.events, events_, arrived);
  return {true, hearing};
}

bool Play::take_events(down::Events events, Instant arrived) {
  const EventNumber before = match_events_.next();
  if (!events_.is_full()) match_events_.take(std::move(events), events_, arrived);
  return match_events_.next() > before;
}

bool Play::take_events(down::EventRun run, Instant arrived) {
  const EventNumber before = match_events_.next();
  if (!events_.is_full()) match_events_.take(std::move(run), events_, arrived);
  return match_events_.next() > before;
}

void Play::take_final_view(const down::Scene& scene) {
  if (!scene.final || scene.baseline_age != 0 || lone_final_) return;
  note_authority(down::epoch_of(scene));
  Bytes view(views_.view(views_.newest()).size());
  if (apply_delta(scene.delta, view)) lone_final_ = {scene.tick, std::move(view)};
}

void Play::give_final_view(const down::Reckoning& reckoning, Instant now) {
  // Events can come apart from frames, which may have stopped.
  if (reckoning.event_count && match_events_.next() >= *reckoning.event_count) events_pending_ = false;
  if (!lone_final_) return;
  held_.view.reset();
  if (!confirmed_ || lone_final_->tick > *confirmed_) {
    confirmed_ = lone_final_->tick;
    events_.push_confirmed(std::move(lone_final_->view), now).confirmed = {authority_epoch_.value,
                                                                           confirmed_->value, 1};
  }
  if (!reckoning.account) return;
  over_ = has_final_view_ = true;
  events_pending_ = match_events_.next() < reckoning.event_count.value_or(down::EventBatch::kUnknownEnd);
  give_last_verdicts(reckoning, now);
}

void Play::begin_batching() {
  one_path_ = true;
  stride_ = std::max(stride_, static_cast<std::uint8_t>(1 + kBatchingMax / period()));
}

void Play::take_head(const down::FrameBody& body, const Views::Label& last, Instant arrived) {
  const bool same_epoch = body.epoch == last.epoch;
  if (same_epoch) frames_missed_ += body.number - last.number - 1;

  // Across a lost frame or a takeover, all that is known is what the promises rule out.
  const Tick corrected_from =
      same_epoch && body.number == last.number + 1
          ? last.head + 1 - std::int64_t{body.corrected_ticks}
          : std::max(last.head - window_ticks(rate_.per_second()), confirmed_.value_or(Tick{}) + 1);
  events_.push(TW_EVENT_FRAME, arrived, views_.newest()).frame = {
      .epoch = body.epoch.value,
      .number = body.number.value,
      .head = body.head.value,
      .corrected_from = corrected_from <= last.head ? corrected_from.value : 0,
      .replayed_ticks = body.corrected_ticks};
}

void Play::take_confirmed(const down::FrameBody& body, Instant arrived) {
  if (body.confirms_nothing() || (held_.view && body.confirmed < held_.tick)) return;
  if (body.confirmed > confirmed_) {
    const std::optional<ViewSerial> reference = views_.find(body.epoch, body.number - body.reference_age);
    if (!reference) return;
    held_.view = reference;
    held_.epoch = body.epoch;
    held_.tick = body.confirmed;
    held_.delta.assign(body.confirmed_delta.begin(), body.confirmed_delta.end());
    if (body.final || body.confirmed < played_) give_held(body.final, arrived);
  }
  has_final_view_ = has_final_view_ || body.final;
}

void Play::note_played(Tick tick, Instant arrived) {
  played_ = std::max(played_, tick);
  if (held_.view && held_.tick < played_) give_held(false, arrived);
}

void Play::give_held(bool final, Instant arrived) {
  confirmed_ = held_.tick;
  events_.push(TW_EVENT_CONFIRMED, arrived, *held_.view, held_.delta).confirmed = {
      held_.epoch.value, held_.tick.value, final ? 1 : 0};
  held_.view.reset();
}

std::optional<Play::Hearing> Play::take_hearing(const down::FrameTail& tail, Instant arrived) {
  const InputSeq heard_end = tail.first_verdict + tail.heard_count;
  inputs_.set_heard(heard_end, first_word(tail.also_heard));
  if (heard_end <= std::max(next_lead_, inputs_.first()) || heard_end > inputs_.end()) return std::nullopt;

  const InputSeq seq = heard_end - 1;
  const OpenInputs::Entry& entry = inputs_[seq];
  if (entry.sent == kNever) return std::nullopt;
  next_lead_ = heard_end;
  const bool stale =
      ++hearings_ > kHearingsToLearn && arrived - entry.sent > hearing_delay_.limit(kStale, kStale);
  hearing_delay_.add(arrived - entry.sent);
  std::optional<Duration> match_time;
  if (tail.lead) {
    const Duration lead = *tail.lead * down::kLeadUnit;
    events_.push(TW_EVENT_LEAD, arrived).lead = {seq.value, static_cast<std::int32_t>(to_us(lead))};
    // A lead at the end of its range says little, and the heads will set the clock sooner without it.
    if (std::abs(*tail.lead) < std::numeric_limits<std::int16_t>::max()) {
      if (!stale) clock_.take_lead(entry.input.stamp, entry.sent, lead);
      match_time = rate_.time_of(entry.input.stamp) - lead;
    }
  }
  if (!entry.mark) return std::nullopt;
  return Hearing{{*entry.mark, entry.sent}, match_time};
}

void Play::take_verdicts(const down::FrameTail& tail, Instant arrived) {
  const InputSeq end = std::min(tail.first_verdict + tail.verdict_count, inputs_.end());
  if (tail.first_verdict > inputs_.first() || end <= inputs_.first()) return;
  std::array<Verdict, kOpenInputsMax> verdicts;
  if (!down::read_verdicts(tail, verdicts)) return;

  const Instant sent = std::min(inputs_[end - 1].sent, arrived);
  verdict_at_ = arrived;
  verdict_delay_.add(arrived - sent);
  for (; inputs_.first() < end; inputs_.close_first()) {
    const InputSeq seq = inputs_.first();
    const Verdict& verdict = verdicts[seq - tail.first_verdict];
    const Tick stamp = inputs_[seq].input.stamp;
    events_.push(TW_EVENT_VERDICT, arrived).verdict = to_api(seq, stamp, verdict);
    if (is_accepted(verdict.fate)) note_played(stamp, arrived);
  }
}

void Play::settle(const down::Reckoning& reckoning, Tick final_tick, Instant now) {
  give_final_view(reckoning, now);
  if (held_.view) give_held(held_.tick == final_tick, now);
  if (!over_ || events_pending_)
    match_events_.finish(reckoning.event_count.value_or(down::EventBatch::kUnknownEnd), events_, now);
  give_last_verdicts(reckoning, now);
}

void Play::give_last_verdicts(const down::Reckoning& reckoning, Instant now) {
  // A final frame had the verdict of every input that the match took. Without either, nothing is known.
  for (; (over_ || reckoning.account) && inputs_.count() > 0; inputs_.close_first()) {
    const InputSeq seq = inputs_.first();
    const Verdict verdict =
        reckoning.account ? reckoning.account->verdict_of(seq) : Verdict{Fate::kMatchOver};
    events_.push(TW_EVENT_VERDICT, now).verdict = to_api(seq, inputs_[seq].input.stamp, verdict);
  }
}

std::optional<Tick> Play::take_tick(Instant now) {
  if (over_) return std::nullopt;
  return clock_.take_tick(now);
}

up::Inputs Play::acknowledgement(Instant now) const {
  const Views::Label& newest = views_.label(views_.newest());
  // From the frame's first piece, or a large frame on a thin line would look like a queue.
  const Duration held = now - frame_at_ + frame_spread_;
  return {.epoch = newest.epoch,
          .frame = newest.epoch != Epoch{} ? newest.number : up::Inputs::kWillReport,
          .held_ms = static_cast<std::uint8_t>(std::clamp<std::int64_t>(to_ms(held), 0, 255)),
          .next_event = match_events_.next(),
          .first_open = inputs_.first()};
}

Duration Play::batching() const {
  return one_path_ ? std::min<std::int64_t>(stride_ - 1, kBatchingMax / period()) * period() : Duration{};
}

Duration Play::frame_patience() const {
  return frame_gap_.limit(kUnheardMin, kOverdueMax) + (stride_ - 1) * rate_.period();
}

bool Play::is_hearing_overdue(Instant now) const {
  return inputs_.heard_end() < inputs_.end() &&
         now - inputs_[inputs_.heard_end()].sent >
             hearing_delay_.limit(kUnheardMin, kUnheardMax) + (stride_ - 1) * rate_.period();
}

bool Play::have_verdicts_stopped(Instant now) const {
  return inputs_.count() > 0 && now - verdict_at_ > frame_patience() &&
         now - inputs_[inputs_.first()].sent >
             verdict_delay_.limit(kOverdueMin, kOverdueMax) + (stride_ - 1) * rate_.period();
}

std::optional<tw_screen> Play::screen(Instant now) {
  return views_.newest() == 0 ? std::nullopt : std::optional(views_.screen(now));
}

const void* Play::predict(void (*move)(void* view, const tw_input* input)) {
  if (views_.newest() == 0) return nullptr;
  const ByteView newest = views_.view(views_.newest());
  predicted_.assign(newest.begin(), newest.end());
  const Tick head = views_.label(views_.newest()).head;
  for (InputSeq seq = inputs_.first(); move != nullptr && seq < inputs_.end(); ++seq) {
    const Input& input = inputs_[seq].input;
    // One that the authority has not heard will be rewound in, however old its stamp.
    if (inputs_.is_heard(seq) && input.stamp <= head) continue;
    tw_input step{.seq = seq.value, .player = player_, .size = input.bytes.size};
    std::ranges::copy(input.bytes.data, step.bytes);
    move(predicted_.data(), &step);
  }
  return predicted_.data();
}

void Play::add_stats(tw_client_stats& stats) const {
  stats.frames = frames_;
  stats.frames_missed = frames_missed_;
  stats.open_inputs = inputs_.count();
  stats.epoch = epoch().value;
  stats.frame_stride = stride_;
  stats.target_lead_us = static_cast<std::int32_t>(to_us(clock_.target_lead()));
}

}  // namespace tw::client
