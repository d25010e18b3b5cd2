#include "lab/check/clocks.h"

#include <algorithm>

namespace tw::check {
namespace {

constexpr std::size_t kFramesToJudgeClock = 30;

}  // namespace

MatchClocks::MatchClocks(const Facts& facts) : tick_rate_(facts.tick_rate()) {
  for (const Sight& frame : facts.provisional) {
    Clock& clock = clocks_[frame.epoch];
    clock.latest_origin = std::min(clock.latest_origin, frame.at - length_of(frame.tick));
    clock.first_frame = std::min(clock.first_frame, frame.at);
    clock.oldest_head = std::min(clock.oldest_head, frame.tick);
    clock.newest_head = std::max(clock.newest_head, frame.tick);
    ++clock.frames;
    // One that was held back is older than its time says.
    if (frame.made_by > frame.tick) continue;
    clock.origin = std::min(clock.origin, frame.at - length_of(frame.tick));
    if (++clock.prompt_frames <= kFramesToJudgeClock) clock.known_from = frame.tick;
  }
  for (auto& [epoch, clock] : clocks_) {
    if (clock.prompt_frames < kFramesToJudgeClock) continue;
    for (const Sight& sight : facts.confirmed) {
      const Tick freed = sight.tick + facts.window();
      clock.ungated |= clock.oldest_head <= sight.tick && freed <= clock.newest_head &&
                       sight.at < clock.origin + length_of(freed);
    }
  }
  for (const std::vector<InputFact>& inputs : facts.inputs) {
    for (std::size_t seq = 0; seq < inputs.size(); ++seq) {
      // If it was noted with a later input, its own datagram may have gone by a way that is not noted.
      const InputFact& input = inputs[seq];
      const bool by_its_own =
          input.delivered && (seq + 1 == inputs.size() || inputs[seq + 1].delivered != input.delivered);
      note_delivery(input, by_its_own ? *input.delivered : input.submitted_at);
    }
  }
}

void MatchClocks::note_delivery(const InputFact& input, Instant at) {
  const Epoch epoch = input.submitted_after.epoch;
  if (!input.judged_with || input.judged_with->epoch != epoch || input.verdict->fate != Fate::kApplied)
    return;
  const auto found = clocks_.find(epoch);
  if (found == clocks_.end() || frames_date(found->second, input.arrival())) return;
  found->second.deliveries.emplace(input.arrival(), at);
}

bool MatchClocks::knows(Epoch epoch) const {
  const auto found = clocks_.find(epoch);
  return found != clocks_.end() && found->second.frames >= kFramesToJudgeClock;
}

bool MatchClocks::served_by(Epoch epoch, Instant at) const {
  const auto found = clocks_.find(epoch);
  return found != clocks_.end() && found->second.first_frame <= at;
}

std::optional<Instant> MatchClocks::earliest_due(Epoch epoch, Tick tick) const {
  if (!knows(epoch)) return std::nullopt;
  const Clock& clock = clocks_.at(epoch);
  const std::optional<Instant> origin =
      frames_date(clock, tick) ? clock.origin : origin_by_inputs(clock, tick);
  if (!origin) return std::nullopt;
  return std::min(*origin, clock.latest_origin) + length_of(tick) - kClockSlack;
}

/// Goes by the last second of inputs up to `tick`, since a match's clock may slip but never leaps ahead.
std::optional<Instant> MatchClocks::origin_by_inputs(const Clock& clock, Tick tick) const {
  const auto last = std::make_reverse_iterator(clock.deliveries.upper_bound(tick));
  std::vector<Instant> origins;
  for (auto each = last; each != clock.deliveries.rend() && last->first - each->first < tick_rate_; ++each)
    origins.push_back(each->second - length_of(each->first));
  if (origins.empty()) return std::nullopt;
  // The latest tenth is left out: a lab that stalls notes a delivery long after it.
  std::ranges::sort(origins);
  return origins[(origins.size() - 1) * 9 / 10];
}

}  // namespace tw::check
