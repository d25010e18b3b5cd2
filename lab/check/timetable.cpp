#include "lab/check/timetable.h"

namespace tw::check {
namespace {

/// The promises let a relay's clock run 3% fast.
constexpr Duration kSecondMin = 970ms;

}  // namespace

Timetable::Timetable(const Facts& facts) : tick_rate_(facts.tick_rate()) {
  for (const std::vector<InputFact>& inputs : facts.inputs) {
    auto next = origins_.begin();
    for (const InputFact& fact : inputs) {
      // Only if one epoch spans the input's whole life is it known whose clock judged it.
      const Epoch epoch = fact.submitted_after.epoch;
      if (!fact.judged_with || fact.judged_with->epoch != epoch || fact.verdict->fate != Fate::kApplied)
        continue;
      next = origins_.try_emplace(next, {epoch, fact.arrival()}, kLongAgo);
      Instant& origin = next++->second;
      origin = std::max(origin, fact.submitted_at - least_length_of(fact.arrival()));
    }
  }
  const std::pair<const Position, Instant>* before = nullptr;
  for (auto& entry : origins_) {
    if (before != nullptr && before->first.epoch == entry.first.epoch)
      entry.second = std::max(entry.second, before->second);
    before = &entry;
  }
}

Duration Timetable::least_length_of(Tick ticks) const {
  return kSecondMin * ticks.value / tick_rate_;
}

Instant Timetable::earliest(const Sight& frame) const {
  const auto after = origins_.upper_bound({frame.epoch, frame.tick});
  if (after == origins_.begin() || std::prev(after)->first.epoch != frame.epoch) return kLongAgo;
  return std::prev(after)->second + least_length_of(frame.tick);
}

}  // namespace tw::check
