#include "lab/mesh/relay_line.h"

namespace tw::lab {

void RelayLine::set(const Bottleneck& bottleneck, bool timed) {
  buffer_ = bottleneck.buffer;
  bit_s_ = bottleneck.bit_s;
  datagrams_s_ = bottleneck.datagrams_s;
  timed_ = timed;
}

std::optional<Instant> RelayLine::allow(const Bottleneck& bottleneck, Instant now) {
  for (Instant before = *spent_until_;;) {
    Instant after = before;
    const std::optional<Instant> turn = bottleneck.allow(after, now);
    if (after == before || spent_until_->compare_exchange_weak(before, after)) return turn;
  }
}

std::optional<Instant> RelayLine::pass(Instant now, std::size_t payload_bytes) {
  if (!limits()) return now;
  const Bottleneck bottleneck{bit_s_, buffer_, datagrams_s_};
  const std::optional<Instant> turn = allow(bottleneck, now);
  Instant empty_at = empty_at_;
  std::optional<Instant> left = turn;
  if (turn && bottleneck.limits()) {
    do {
      left = bottleneck.pass(empty_at, *turn, payload_bytes);
    } while (left && !empty_at_.compare_exchange_weak(empty_at, *left));
  }

  const Instant waits_until = std::max(empty_at, turn.value_or(now));
  if (!left || waits_until - now > kWaitOrdinary) note_full(now, waits_until);
  if (timed_ && left) bytes_ += payload_bytes + kPacketHeaderBytes;
  if (timed_ && !left) ++dropped_;
  return left;
}

void RelayLine::note_full(Instant now, Instant until) {
  constexpr Duration kGrain = 50ms;
  if (until <= noted_until_.load()) return;
  noted_until_ = until + kGrain;
  full_times_.note({now, until + kGrain});
}

}  // namespace tw::lab
