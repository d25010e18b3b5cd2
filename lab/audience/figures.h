// The `spectators` of a trial's report.
#pragma once

#include "api/json.h"
#include "lab/audience/crowd.h"
#include "lab/report/match_record.h"

namespace tw::lab {

class AudienceFigures {
 public:
  void add(const MatchRecord& match, std::span<const Visit> visits);
  [[nodiscard]] api::Json to_json(const Scenario& scenario) const;

 private:
  struct Kind {
    std::uint64_t visits = 0;
    std::uint64_t served = 0;
    std::uint64_t saw_the_end = 0;
    Visit totals;
    Distribution first_state_ms;
    Distribution longest_wait_ms;
    Distribution behind_ms;
  };

  std::map<std::string, Kind> kinds_;
};

}  // namespace tw::lab
