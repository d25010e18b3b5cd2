#include "lab/bench/series.h"

#include <algorithm>

namespace tw::bench {

Series Series::at(std::size_t matches) {
  Series series(matches);
  series.aim(static_cast<double>(matches));
  series.sizing_ = false;
  series.fixed_ = true;
  return series;
}

bool Series::add(const Measurement& measurement) {
  runs_.push_back({matches_, !sizing_ && measurement.held && !measurement.is_void, measurement});
  if (fixed_ || (measurement.is_void && !sizing_)) return runs_.back().counts;
  if (!sizing_ && !measurement.held) ceiling_ = matches_ * 4 / 5;
  aim(kBusy * measurement.matches_per_core);
  const bool climbing = matches_ > runs_.back().matches * 11 / 10;
  sizing_ = sizing_ && climbing && runs_.size() < kSizingRunsMax;
  return runs_.back().counts;
}

void Series::aim(double matches) {
  const std::size_t wanted = std::min(static_cast<std::size_t>(matches), ceiling_);
  matches_ = std::max(wanted / kMatchesMin * kMatchesMin, kMatchesMin);
}

std::optional<double> Series::median() const {
  std::vector<double> figures;
  for (const Run& run : runs_) {
    if (run.counts) figures.push_back(run.measurement.matches_per_core);
  }
  if (figures.empty()) return std::nullopt;
  std::ranges::sort(figures);
  return (figures[(figures.size() - 1) / 2] + figures[figures.size() / 2]) / 2;
}

}  // namespace tw::bench
