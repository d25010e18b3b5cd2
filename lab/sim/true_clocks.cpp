#include "lab/sim/true_clocks.h"

namespace tw::sim {
namespace {

/// The last that is early enough, or else the first.
const TrueClocks::Reading& last_of(const std::vector<TrueClocks::Reading>& readings, const auto& is_early) {
  return *std::prev(std::partition_point(readings.begin() + 1, readings.end(), is_early));
}

}  // namespace

void TrueClocks::note(const Reading& reading) {
  std::vector<Reading>& known = readings_[reading.kept.last_record.epoch];
  if (known.empty() || known.back().kept.clock.origin != reading.kept.clock.origin) known.push_back(reading);
}

std::optional<Duration> TrueClocks::lateness(Epoch epoch, Tick tick, Instant arrival) const {
  if (!readings_.contains(epoch)) return std::nullopt;
  const Reading& then = last_of(readings_.at(epoch), [&](const Reading& each) { return each.at < arrival; });
  return arrival - then.kept.clock.due(tick);
}

std::optional<Duration> TrueClocks::gain(Epoch epoch, Position record) const {
  if (!readings_.contains(epoch) || !readings_.contains(record.epoch)) return std::nullopt;
  const Reading& first = readings_.at(epoch).front();
  const auto match_time = [&](const Reading& reading) {
    return reading.machine->read(first.true_time) - reading.kept.clock.origin;
  };
  const auto is_before_record = [&](const Reading& each) {
    return each.kept.last_record.index < record.index;
  };
  return match_time(first) - match_time(last_of(readings_.at(record.epoch), is_before_record));
}

}  // namespace tw::sim
