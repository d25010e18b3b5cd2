#include "session/event_stream.h"

namespace tw {
namespace {

constexpr congestion::Tuning kStreamTuning{.stall_allowance = 3 * up::Receipt::kPeriod,
                                           .burst = 1000ms / TW_TICK_RATE_MIN};
constexpr std::uint32_t kStreamOpeningBytes = 10 * kDatagramBytesMax;
/// Bytes a second: about twice what the busiest game can emit, so that a client catches up.
constexpr std::int64_t kStreamRateMax = 700'000;
/// No burst stands for more time than this.
constexpr Duration kTurnMax = 120ms;
/// Jitter may let one that left this much later arrive first.
constexpr Duration kReordering = 40ms;
/// Beyond a round trip. Then an empty batch asks for a receipt.
constexpr Duration kReceiptWithin = 2 * up::Receipt::kPeriod;
/// Large datagrams are given up once one batch has been lost so often, or so many of them in a row.
constexpr unsigned kVainTriesMax = 3;
constexpr unsigned kVainLossesMax = 12;
/// A full buffer also drops large datagrams first. The least size is nearly half headers, and needs more
/// proof.
constexpr Duration kVainFor = 1s;
/// While events are this late in leaving, states get a third of a full path.
constexpr Duration kLateAfter = 1s;
constexpr std::size_t kEventBytesPerStateByte = 2;
/// The floor, in multiples of what arrives. Behind a long queue, more would only lengthen it.
constexpr double kUsualGain = 2;
constexpr double kDrainingGain = 0.9;
constexpr Duration kLongQueue = 150ms;
/// A player that gets no frames soon cannot send inputs. So events make room for one, unless that is in vain
/// or they cannot afford it.
constexpr double kYieldingGain = 0.7;
constexpr Duration kYieldsAfter = 400ms;
constexpr Duration kYieldsUntil = 3s;
constexpr Duration kYieldingLagMax = 2500ms;
/// Where states fill the line whatever this sends, the controller would take such loss for the path's own.
constexpr float kLossOfFullPath = 0.3F;
/// On a full path, fewer events wait this long for more, since headers would take as much of it as they do.
constexpr std::int64_t kEventsWorthADatagram = 14;
constexpr Duration kBatchingMax = 150ms;
constexpr Duration kLargerTryGap = 1s;
/// A message's code, and all its fields but the events.
constexpr std::size_t kRunFieldBytesMax = 22;

constexpr std::size_t room_at(std::size_t size_step) {
  return up::kDatagramSteps[size_step] - DownHeader::datagram_bytes(kRunFieldBytesMax);
}

/// A batch ends with the event that reaches this size.
std::size_t full_batch_at(std::size_t size_step) {
  return room_at(size_step) - wire_bytes({}) - TW_EVENT_BYTES_MAX;
}

bool is_large(std::size_t bytes, std::size_t size_step) {
  return size_step + 1 < up::kDatagramSteps.size() && bytes > room_at(size_step + 1);
}

Duration time_of(Tick tick, const EventStream::Source& source) {
  return Duration{1s} * tick.value / source.tick_rate;
}

}  // namespace

EventStream::EventStream(Instant clock)
    : controller_(kStreamTuning, kStreamOpeningBytes),
      next_serial_(static_cast<std::uint32_t>(to_us(clock.time_since_epoch()))) {}

void EventStream::sent_state(std::size_t bytes, Duration wait_max, Instant now) {
  if (!is_late_ || !is_path_full(now) || floor_.is_resting(now)) return;
  const Duration wait =
      Duration{1s} * static_cast<std::int64_t>(kEventBytesPerStateByte * bytes) / floor_.arriving();
  states_at_ = std::min(std::max(states_at_, now) + wait, now + wait_max);
}

void EventStream::take(const up::Receipt& receipt, Instant arrival) {
  const auto newest = std::ranges::find(in_flight_, receipt.newest, &Sent::serial);
  if (newest == in_flight_.end() || !receipt.has(receipt.newest)) return;
  // What an outage took says nothing of the path's width, or of the size that it carries.
  const bool ends_outage = may_end_outage(receipt, *newest, arrival);
  heard_at_ = arrival;
  std::size_t largest = 0;
  for (const Sent& sent : in_flight_)
    largest = std::max(largest, receipt.has(sent.serial) ? sent.datagram_bytes : 0);
  for (Sent& sent : in_flight_) sent.fits_path = sent.fits_path || sent.datagram_bytes <= largest;
  const congestion::Mark mark = newest->mark;
  const Instant overdue_before = mark.sent + receipt.held_ms * 1ms - kReordering;
  const auto end = std::next(newest);
  auto waiting = in_flight_.begin();
  for (auto each = waiting; each != end; ++each) {
    if (receipt.has(each->serial)) {
      note_arrival(*each, arrival);
    } else if (each->mark.sent < overdue_before) {
      if (!ends_outage) judge_loss(*each, arrival);
      keep_for_repeat(*each);
    } else {
      std::iter_swap(waiting++, each);
    }
  }
  in_flight_.erase(waiting, end);
  controller_.confirmed(mark, receipt.held_ms * 1ms, arrival);
}

bool EventStream::may_end_outage(const up::Receipt& receipt, const Sent& newest, Instant now) const {
  if (now - heard_at_ <= EventFloor::kOutage) return false;
  // A near client's second receipt soon follows its first. A far one cannot afford to wait for that.
  if (heard_at_ == kLongAgo && now - newest.mark.sent < kReceiptWithin) return true;
  // A path that passes only probes is also silent, for two round trips at a time. An outage takes them too.
  return !newest.is_probe() || std::ranges::any_of(in_flight_, [&](const Sent& sent) {
    return sent.is_probe() && sent.mark.sent < newest.mark.sent && !receipt.has(sent.serial);
  });
}

void EventStream::note_arrival(const Sent& sent, Instant now) {
  controller_.count(1, 0);
  floor_.take_arrival(sent.datagram_bytes, now);
  kept_bytes_ -= sizeof sent + sent.kept.bytes;
  // One that is only a little larger than this step may fit a path that the next does not.
  while (size_step_ > 0 &&
         (sent.datagram_bytes >= vain_bytes_[size_step_] || sent.kept.bytes >= full_batch_at(size_step_ - 1)))
    --size_step_;
  if (is_large(sent.kept.bytes, size_step_)) {
    large_arrived_at_ = now;
    vain_losses_ = 0;
  }
}

void EventStream::judge_loss(Sent& sent, Instant now) {
  controller_.count(0, 1);
  Kept& kept = sent.kept;
  const bool in_vain = is_large(kept.bytes, size_step_) && !sent.fits_path;
  kept.vain_tries = in_vain ? kept.vain_tries + 1 : 0;
  vain_losses_ += in_vain ? 1 : 0;
  if ((kept.vain_tries >= kVainTriesMax || vain_losses_ >= kVainLossesMax) && in_vain &&
      (size_step_ == 0 || now >= large_arrived_at_ + kVainFor)) {
    vain_losses_ = 0;
    vain_bytes_[++size_step_] = sent.datagram_bytes;
    larger_tried_at_ = large_arrived_at_ = now;
  }
}

void EventStream::keep_for_repeat(Sent& sent) {
  Kept& kept = sent.kept;
  if (const EventNumber begin = kept.batch.begin; begin < kept.batch.end) {
    lost_.emplace(begin, std::move(kept));
  } else {
    kept_bytes_ -= sizeof sent;
  }
}

std::size_t EventStream::send(const Source& source, const Send& send, Instant now) {
  const Ledger& ledger = source.ledger;
  acknowledged_ = source.acknowledged;
  sent_end_ = std::max(sent_end_, acknowledged_);
  sent_end_ = std::max(sent_end_, std::min(first_to_send(ledger, sent_end_, source.tick_rate), source.end));
  for (; !lost_.empty() && lost_.begin()->second.batch.end <= acknowledged_; lost_.erase(lost_.begin()))
    kept_bytes_ -= sizeof(Sent) + lost_.begin()->second.bytes;

  const auto unsent = [&] {
    return time_of(sent_end_ < source.end ? ledger.events()[sent_end_ - ledger.oldest_event()].event.tick
                                          : ledger.sealed(),
                   source);
  };
  if (controller_.rate_limit() > 0 || controller_.loss() > kLossOfFullPath) full_at_ = now;
  const Duration span = std::min(now - std::exchange(turn_at_, now), kTurnMax);
  const Duration lag = time_of(ledger.sealed(), source) - unsent();
  const Duration stateless = now - state_arrived_at_;
  const bool yields =
      is_path_full(now) && stateless > kYieldsAfter && stateless < kYieldsUntil && lag < kYieldingLagMax;
  const double gain = yields                                   ? kYieldingGain
                      : controller_.queue_delay() > kLongQueue ? kDrainingGain
                                                               : kUsualGain;
  floor_.begin_turn(span, unsent(), lag, gain, now);
  is_late_ = lag > kLateAfter;

  std::size_t bytes = 0;
  for (const auto budget = static_cast<std::size_t>(kStreamRateMax * span / 1s); bytes <= budget;) {
    const bool repeats = !lost_.empty();
    if (!repeats && (sent_end_ >= source.end || kept_bytes_ >= source.kept_bytes_max)) break;
    if (!repeats && is_path_full(now) && now < batched_at_ + kBatchingMax &&
        source.end - sent_end_ < kEventsWorthADatagram)
      break;
    const bool has_room = ((!yields && controller_.loss() <= kLossOfFullPath) || floor_.has_credit()) &&
                          controller_.may_send(now);
    if (!has_room && !(repeats ? floor_.allows_repeat(now) : floor_.allows(unsent(), now))) break;
    if (!repeats) floor_.sent_new(unsent());
    bytes += transmit(repeats ? take_lost() : take_new(source, now), send, now);
  }
  if (in_flight_.empty()) return bytes;
  const Instant waiting_since = std::max({in_flight_.front().mark.sent, heard_at_, probed_at_});
  if (now < waiting_since + controller_.round_trip() + kReceiptWithin || kept_bytes_ >= 2 * kKeptBytesMax)
    return bytes;
  probed_at_ = now;
  return bytes + transmit({{sent_end_, sent_end_}}, send, now);
}

const down::EventBatch* EventStream::oldest_kept() const {
  const down::EventBatch* oldest = lost_.empty() ? nullptr : &lost_.begin()->second.batch;
  for (const Sent& sent : in_flight_) {
    const down::EventBatch& batch = sent.kept.batch;
    if (batch.end > acknowledged_ && (oldest == nullptr || batch.begin < oldest->begin)) oldest = &batch;
  }
  return oldest;
}

EventStream::Kept EventStream::take_lost() {
  Kept kept = std::move(lost_.extract(lost_.begin()).mapped());
  kept_bytes_ -= sizeof(Sent) + kept.bytes;
  if (kept.bytes <= room_at(size_step_)) return kept;

  std::vector<MatchEvent>& events = kept.batch.events;
  Kept rest;
  auto cut = events.end();
  while (kept.bytes - rest.bytes > room_at(size_step_)) rest.bytes += wire_bytes(*--cut);
  rest.batch = {cut->number, kept.batch.end, {cut, events.end()}};
  events.erase(cut, events.end());
  kept.batch.end = rest.batch.begin;
  kept.bytes -= rest.bytes;
  kept.vain_tries = 0;
  kept_bytes_ += sizeof(Sent) + rest.bytes;
  lost_.emplace(kept.batch.end, std::move(rest));
  return kept;
}

EventStream::Kept EventStream::take_new(const Source& source, Instant now) {
  const bool tries_larger = size_step_ > 0 && now >= larger_tried_at_ + kLargerTryGap;
  if (tries_larger) larger_tried_at_ = now;
  batched_at_ = now;
  const std::size_t size = full_batch_at(size_step_ - (tries_larger ? 1 : 0));
  Kept kept{event_batch(source.ledger, sent_end_, source.end, {.bytes = size}, source.may_hear)};
  for (const MatchEvent& event : kept.batch.events) kept.bytes += wire_bytes(event);
  sent_end_ = kept.batch.end;
  return kept;
}

std::size_t EventStream::transmit(Kept kept, const Send& send, Instant now) {
  const down::EventBatch* const oldest = oldest_kept();
  const EventNumber first = oldest != nullptr ? std::min(oldest->begin, kept.batch.begin) : kept.batch.begin;
  const std::size_t bytes = send({next_serial_, first, kept.batch});
  floor_.sent(bytes);
  kept_bytes_ += sizeof(Sent) + kept.bytes;
  in_flight_.push_back({next_serial_++, controller_.sent(bytes, now), bytes, std::move(kept)});
  return bytes;
}

}  // namespace tw
