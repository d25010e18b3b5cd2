#include "lab/report/timeline.h"

#include <cmath>

namespace tw::lab {
namespace {

using api::Json;

Duration step_of(const Interval& timed) {
  return 500ms * (1 + timed.length() / (500ms * Timeline::kStepsMax));
}

double to_hundredths(double value) {
  return std::round(100 * value) / 100;
}

/// A freeze is dated by its fault and also by the last frame before it, which may be in different seconds.
Json waits_json(const Waits& waits, const Interval& timed) {
  std::vector<Incident> distinct;
  for (const auto& [second, incident] : waits.longest_by_second) {
    Incident* const last = distinct.empty() ? nullptr : &distinct.back();
    if (last != nullptr && last->match == incident.match &&
        1000 * to_seconds(incident.at - last->at) < last->ms) {
      last->ms = std::max(last->ms, incident.ms);
    } else {
      distinct.push_back(incident);
    }
  }
  Json points = Json::array();
  for (const Incident& incident : distinct)
    points.push_back({to_hundredths(to_seconds(incident.at - timed.from)), to_hundredths(incident.ms)});
  return points;
}

}  // namespace

void Timeline::add(const RelayStatus& status, const Interval& timed) {
  if (!status.ready) return;
  std::vector<std::optional<Step>>& steps = relays_[status.relay];
  steps.resize(static_cast<std::size_t>((timed.length() - 1ns) / step_of(timed)) + 1);
  std::optional<Step>& slot = steps.at(static_cast<std::size_t>((status.at - timed.from) / step_of(timed)));
  Step& step = slot ? *slot : slot.emplace(Step{});
  const auto rise = [&](const char* counter) {
    const auto found = status.counters.find(counter);
    return found == status.counters.end() ? 0 : found->second;
  };
  step.late += {rise("late_ticks"), rise("ticks")};
  step.gated += {rise("gated_ticks"), rise("ticks")};
  step.leading = std::max(step.leading, status.leading);
  step.busy = std::max(step.busy, status.busy);
}

Json Timeline::to_json(const Circumstances& circumstances, const FailoverFigures& failover) const {
  Json relays = Json::object();
  for (const auto& [relay, steps] : relays_) {
    Json& series = relays[circumstances.scenario.relays[relay].name];
    for (const std::optional<Step>& step : steps) {
      series["late_pct"].push_back(step ? Json(to_hundredths(step->late.pct(0))) : Json());
      series["gated_pct"].push_back(step ? Json(to_hundredths(step->gated.pct(0))) : Json());
      series["leading"].push_back(step ? Json(step->leading) : Json());
      series["busy_pct"].push_back(step ? Json(to_hundredths(100 * step->busy)) : Json());
    }
  }
  Waits gaps = failover.gaps;
  gaps += failover.stalls;
  gaps += failover.entry_gaps;
  return {{"duration_s", to_seconds(circumstances.timed.length())},
          {"step_s", to_seconds(step_of(circumstances.timed))},
          {"gaps", waits_json(gaps, circumstances.timed)},
          {"handoff_gaps", waits_json(failover.handoff_gaps, circumstances.timed)},
          {"relays", std::move(relays)}};
}

}  // namespace tw::lab
