#include "lab/sim/true_clocks.h"

namespace tw::sim {
namespace {

/// The last that is early enough, or else the first.
const TrueClocks::Reading& last_of(const std::vector<TrueClocks::Reading>& readings, const auto& is_early) {
  return *std::prev(std::partition_point(readings.begin() + 1, readings.end(), is_early));
}

Duration match_time(const TrueClocks::Reading& reading, Instant true_time) {
  return reading.machine->read(true_time) - reading.kept.clock.origin;
}

}  // namespace

void TrueClocks::note(const Reading& reading) {
  std::vector<Reading>& known = readings_[reading.kept.last_record.epoch];
  if (!known.empty() && known.back().kept.clock.origin == reading.kept.clock.origin) return;
  known.push_back(reading);
  if (reading.machine != nullptr) known.back().began = reading.machine->read(reading.true_time);
}

std::optional<Duration> TrueClocks::lateness(Epoch epoch, Tick tick, Instant arrival) const {
  if (!readings_.contains(epoch)) return std::nullopt;
  const Reading& then = last_of(readings_.at(epoch), [&](const Reading& each) { return each.at < arrival; });
  return arrival - then.kept.clock.due(tick);
}

std::optional<Instant> TrueClocks::read(Epoch epoch, Instant true_now) const {
  if (!readings_.contains(epoch)) return std::nullopt;
  return readings_.at(epoch).front().machine->read(true_now);
}

Duration TrueClocks::least_time(Epoch epoch, Instant reading) const {
  const std::vector<Reading>& readings = readings_.at(epoch);
  const Reading& then = last_of(readings, [&](const Reading& each) { return each.began < reading; });
  Duration least = reading - then.kept.clock.origin;
  for (const Reading& later : std::span(&then + 1, &readings.back() + 1)) {
    const Instant slipped_by = later.began - Duration{1s} / later.kept.clock.tick_rate;
    least = std::min(least, std::max(slipped_by, reading) - later.kept.clock.origin);
  }
  return least;
}

std::optional<Duration> TrueClocks::time_by(Position record, Instant true_time) const {
  if (!readings_.contains(record.epoch)) return std::nullopt;
  const auto is_before_record = [&](const Reading& each) {
    return each.kept.last_record.index < record.index;
  };
  return match_time(last_of(readings_.at(record.epoch), is_before_record), true_time);
}

Duration TrueClocks::unread_slip(Position record, Position inherited, Instant arrival) const {
  const Reading& first = readings_.at(record.epoch).front();
  if (record.index > first.kept.last_record.index + 1) return {};
  const Duration slip = -gain(record.epoch, inherited).value_or(Duration{});
  return std::max(Duration{}, std::min(slip, first.at - arrival));
}

std::optional<Duration> TrueClocks::gain(Epoch epoch, Position record) const {
  if (!readings_.contains(epoch) || !readings_.contains(record.epoch)) return std::nullopt;
  const Reading& first = readings_.at(epoch).front();
  return match_time(first, first.true_time) - time_by(record, first.true_time).value();
}

}  // namespace tw::sim
