#include "lab/shaping/link.h"

#include <algorithm>

#include "base/check.h"

namespace tw::lab {

Trace::Trace(std::vector<Sample> samples) : samples_(std::move(samples)) {
  std::vector<Duration> answered;
  for (const Sample& sample : samples_) {
    if (!sample.lost) answered.push_back(sample.round_trip);
  }
  TW_CHECK(!answered.empty());
  std::ranges::sort(answered);
  median_round_trip_ = answered[answered.size() / 2];

  // The last sample lasts for the mean spacing, so that it gets its turn too.
  const Duration span = samples_.back().sent - samples_.front().sent;
  const auto gaps = std::max<std::int64_t>(1, std::ssize(samples_) - 1);
  period_ = std::max<Duration>(span + span / gaps, 1ms);
}

const Trace::Sample& Trace::at(Duration elapsed) const {
  const Duration sent = samples_.front().sent + (elapsed % period_ + period_) % period_;
  return *std::prev(std::ranges::upper_bound(samples_, sent, {}, &Sample::sent));
}

Bottleneck Link::bottleneck(Direction direction) const {
  const bool up_is_lower = up_kbit_s > 0 && (down_kbit_s == 0 || up_kbit_s < down_kbit_s);
  const bool up = direction == Direction::kAcross ? up_is_lower : direction == Direction::kUp;
  Bottleneck bottleneck{1000 * (up ? up_kbit_s : down_kbit_s)};
  if (bottleneck.limits()) bottleneck.buffer = buffer_kb > 0 ? bottleneck.time_for(1000 * buffer_kb) : 100ms;
  return bottleneck;
}

}  // namespace tw::lab
