#include "session/event_feed.h"

namespace tw {
namespace {

/// Events are repeated until they are acknowledged, but no more often than this, however long that takes.
constexpr int kBatchesPerRoundTrip = 6;
/// Beyond a round trip, for the client's next datagram and for jitter.
constexpr Duration kAcknowledgedWithin = 60ms;
/// With its last event, a batch of so many bytes fits a datagram of 1,200, 548 or 256.
constexpr std::array<std::size_t, 3> kApartBytes{1000, 400, 120};
/// Loss alone seldom takes the same batch so many times.
constexpr unsigned kVainRepeatsMax = 4;
constexpr Duration kSmallerFor = 5s;
/// Bytes a second: about twice what the busiest game can emit, so that a player catches up.
constexpr std::int64_t kApartRateMax = 600'000;
/// No burst stands for more time than this.
constexpr Duration kBurstMax = 120ms;
/// With more, a client would take its path for dead.
constexpr Duration kHeadStartMax = 80ms;
constexpr Duration kHeadStartStep = 20ms;
constexpr int kHeadStartDecay = 32;

down::EventBatch batch_of(const EventFeed::Source& source, EventNumber from, EventNumber until,
                          BatchSize size) {
  const Tick holder_since = source.ledger.tenure(source.player).tick;
  return event_batch(source.ledger, from, until, size, [&](const Ledger::Event& one) {
    const tw_audience audience = one.audience;
    if (audience.scope == TW_SCOPE_EVERYONE) return true;
    return one.event.tick >= holder_since &&
           audience.index == (audience.scope == TW_SCOPE_TEAM ? source.team : source.player);
  });
}

Duration patience(const EventFeed::Source& source) {
  return source.path.round_trip() + kAcknowledgedWithin;
}

}  // namespace

/// No time-out could allow for every game's loop and every line's jitter. A batch has failed once the client
/// has its frame or a later one, and still lacks it.
std::size_t EventFeed::large_allowance(const Source& source, Instant now) {
  if (carried_) {
    const bool failed = next_ < carried_->end;
    if (failed && source.acknowledged < carried_->frame) return 0;
    head_start_ = failed ? std::min(head_start_ + kHeadStartStep, kHeadStartMax)
                         : head_start_ - head_start_ / kHeadStartDecay;
    carried_.reset();
  }
  return large_.allowance(next_, {}, now);
}

std::optional<down::EventBatch> EventFeed::for_frame(const Source& source, std::size_t body_bytes,
                                                     Instant now) {
  if (next_ >= source.confirmed) return std::nullopt;
  // An empty batch still says that there are more, and which are forgotten.
  if (owes_apart(source.confirmed)) return batch_of(source, next_, source.confirmed, {});

  const std::size_t large = is_far_behind(source.confirmed) ? large_allowance(source, now) : 0;
  // A final frame with no events says that there are no more.
  if (large == 0 && !source.final &&
      now - in_frame_at_ < source.path.base_round_trip() / kBatchesPerRoundTrip)
    return std::nullopt;
  in_frame_at_ = now;
  const std::size_t room =
      LargeBatches::kMessageBytesMax - std::min(body_bytes, LargeBatches::kMessageBytesMax);
  down::EventBatch batch =
      batch_of(source, next_, source.confirmed, {down::EventBatch::kUsualCount, std::min(large, room)});
  if (large == 0) return batch;
  large_.sent(batch.end, source.confirmed, now);
  carried_ = {source.frame, batch.end};
  held_until_ = now + head_start_;
  return batch;
}

std::size_t EventFeed::send_apart(const Source& source, const Send& send, Instant now) {
  const EventNumber first = std::clamp(source.ledger.oldest_event(), next_, source.confirmed);
  if (now >= due_at_ && repeat_from_ >= repeat_end_ && first < due_end_) {
    repeat_from_ = first;
    repeat_end_ = due_end_;
    vain_repeats_ = std::exchange(last_hole_, first) == first ? vain_repeats_ + 1 : 0;
    if (vain_repeats_ % kVainRepeatsMax == 0 && vain_repeats_ != 0 && size_step_ + 1U < kApartBytes.size()) {
      ++size_step_;
      resized_at_ = now;
    }
  } else if (size_step_ > 0 && now > resized_at_ + kSmallerFor) {
    --size_step_;
    resized_at_ = now;
  }
  repeat_from_ = std::max(repeat_from_, first);
  sent_end_ = std::max(sent_end_, first);

  // On a full path the frames are skipped until it has carried this, so they get their share as well.
  const std::int64_t rate = source.path.rate_limit() > 0 ? source.path.rate_limit() : kApartRateMax;
  const Duration span = std::min(now - std::exchange(apart_at_, now), kBurstMax);
  const auto budget = static_cast<std::size_t>(std::min(rate, kApartRateMax) * span / 1s);
  std::size_t bytes = 0;
  const auto send_from = [&](EventNumber& from, EventNumber until) {
    while (from < until && bytes <= budget) {
      down::Events events{from == source.ledger.oldest_event(),
                          batch_of(source, from, until, {.bytes = kApartBytes[size_step_]})};
      from = events.batch.end;
      bytes += send(std::move(events));
    }
  };
  send_from(repeat_from_, repeat_end_);
  send_from(sent_end_, source.confirmed);

  if (now >= due_at_ && repeat_from_ >= repeat_end_) {
    due_end_ = sent_end_;
    due_at_ = now + patience(source);
  }
  return bytes;
}

}  // namespace tw
