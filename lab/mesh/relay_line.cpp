#include "lab/mesh/relay_line.h"

namespace tw::lab {

void RelayLine::set(const Bottleneck& bottleneck, bool timed) {
  buffer_ = bottleneck.buffer;
  bit_s_ = bottleneck.bit_s;
  timed_ = timed;
}

std::optional<Instant> RelayLine::pass(Instant now, std::size_t payload_bytes) {
  const Bottleneck bottleneck{bit_s_, buffer_};
  if (!bottleneck.limits()) return now;
  Instant empty_at = empty_at_;
  std::optional<Instant> left;
  do {
    left = bottleneck.pass(empty_at, now, payload_bytes);
  } while (left && !empty_at_.compare_exchange_weak(empty_at, *left));

  if (!left || empty_at - now > kWaitOrdinary) note_full(now, empty_at);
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
