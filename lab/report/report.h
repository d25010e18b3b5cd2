// report.json, as docs/lab.md describes it.
#pragma once

#include <ostream>

#include "api/json.h"
#include "lab/report/figures.h"
#include "lab/report/timeline.h"

namespace tw::lab {

struct RelayFigures {
  Duration cpu_time{};
  double peak_rss_mib = 0;
  std::size_t most_led = 0;
  std::map<std::string, std::uint64_t> counters;
  LineFigures line_out;
  LineFigures line_in;

  [[nodiscard]] double count(const std::string& counter) const {
    const auto found = counters.find(counter);
    return found == counters.end() ? 0 : static_cast<double>(found->second);
  }
};

/// What is not a sum over matches.
struct TrialTotals {
  std::uint32_t tick_rate = 0;
  std::uint64_t created = 0;
  std::uint64_t refused = 0;
  std::uint64_t saved = 0;
  std::uint64_t trunk_bytes = 0;
  Distribution steps_per_tick;
  std::vector<RelayFigures> relays;
  /// Whatever else keeps the service level from holding: a relay that crashed, say.
  std::vector<std::string> mishaps;
  Timeline timeline;
};

api::Json to_json(const Distribution& distribution);

/// `findings` is what the checker made of the histories.
api::Json make_report(const Circumstances& circumstances, const Figures& figures, const TrialTotals& totals,
                      const api::Json& findings);

/// The parts of the service level that a report misses, in words.
std::vector<std::string> missed_by(const api::Json& report, std::size_t concurrent);

void print_summary(const api::Json& report, std::ostream& out);

}  // namespace tw::lab
