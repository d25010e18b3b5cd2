// How a trial went over time, for the charts of report.html.
#pragma once

#include <map>

#include "api/json.h"
#include "lab/report/figures.h"

namespace tw::lab {

class Timeline {
 public:
  /// A longer trial takes longer steps.
  static constexpr std::int64_t kStepsMax = 300;

  void add(const RelayStatus& status, const Interval& timed);
  [[nodiscard]] api::Json to_json(const Circumstances& circumstances, const FailoverFigures& failover) const;

 private:
  struct Step {
    Share late;
    Share gated;
    std::size_t leading = 0;  ///< This and the next are the most that was seen.
    double busy = 0;
  };

  std::map<RelayNumber, std::vector<std::optional<Step>>> relays_;
};

}  // namespace tw::lab
