#include "lab/shaping/shaper.h"

#include <algorithm>

namespace tw::lab {

Shaper::Shaper(const Link& link, std::uint64_t seed, Instant start, Duration trace_phase, Direction direction)
    : link_(&link),
      dice_(seed),
      trace_start_(start - trace_phase),
      queue_empty_at_(start),
      direction_(direction) {
  if (link.stall_every > 0s && link.stall > 0s) next_stall_ = start + calm_spell();
}

Passage Shaper::pass(Instant sent, std::size_t payload_bytes) {
  if (loses() || (link_->mtu > 0 && payload_bytes + kPacketHeaderBytes > link_->mtu)) return {};
  Duration delay = link_->delay;
  if (link_->trace) {
    const Trace::Sample& sample = link_->trace->at(sent - trace_start_);
    if (sample.lost) return {};
    delay += sample.round_trip / 2;
  }

  Passage passage{.copies = dice_.chance(link_->duplicate_pct / 100) ? 2U : 1U};
  const Instant released = after_stall(sent);
  if (const Bottleneck bottleneck = link_->bottleneck(direction_); bottleneck.limits()) {
    const std::optional<Instant> left = bottleneck.pass(queue_empty_at_, released, payload_bytes);
    if (!left) return {};
    queue_empty_at_ = *left;
    delay += *left - released;
  }
  for (std::size_t copy = 0; copy < passage.copies; ++copy) {
    const Duration hold = dice_.chance(link_->reorder_pct / 100) ? kReorderHold : Duration{};
    const Instant unstalled = sent + delay + dice_.between({}, link_->jitter) + hold;
    passage.times[copy] = std::max(unstalled, released + delay);
  }
  return passage;
}

// Gilbert's two states: a run of losses ends with chance 1 / burst, and begins just often enough to make
// up the loss rate. A rate too high for runs so short lengthens them.
bool Shaper::loses() {
  const double loss = link_->loss_pct / 100;
  if (link_->loss_burst == 0 || loss >= 1) return dice_.chance(loss);
  const double odds = loss / (1 - loss);
  const double burst = std::max(link_->loss_burst, odds);
  losing_ = losing_ ? !dice_.chance(1 / burst) : dice_.chance(odds / burst);
  return losing_;
}

Instant Shaper::after_stall(Instant sent) {
  while (next_stall_ + link_->stall <= sent) next_stall_ += link_->stall + calm_spell();
  return next_stall_ <= sent ? next_stall_ + link_->stall : sent;
}

Duration Shaper::calm_spell() {
  return dice_.exponential(std::max(link_->stall_every - link_->stall, Duration{}));
}

Duration draw_trace_phase(const Link& link, Dice& dice) {
  return link.trace ? dice.between({}, link.trace->period()) : Duration{};
}

}  // namespace tw::lab
