// Has our disk do the work that can wait, and empties the results that have expired.
//
// Each home dated its own copy, and a date may be wrong. So a result is emptied only when it is due by the
// latest date that its homes have. A home that cannot give one is waited for, but not for ever. A copy
// without a date takes theirs, and today's only if they have none.
#pragma once

#include <map>
#include <set>

#include "control/results/upkeep.h"

namespace tw::control {

class Tidying {
 public:
  Tidying(Context& context, const Watch& watch, const Upkeep& upkeep)
      : context_(context), watch_(watch), upkeep_(upkeep) {}

  void on(RelayId from, const AskDates& ask);
  void on(RelayId from, const Dates& dates);
  void beat();

 private:
  struct Due {
    std::int64_t latest_s = store::kUndated;
    std::set<RelayId> answered{};
    std::set<RelayId> dated{};  ///< Those of them whose copies have a date, or have been emptied.
    std::size_t emptied = 0;
  };

  void tidy();
  [[nodiscard]] bool is_silent(RelayId relay) const;
  void begin_round(const std::vector<MatchId>& due);
  [[nodiscard]] bool have_all_answered_that_can(const MatchId& match, const Due& due) const;
  [[nodiscard]] bool may_empty(const MatchId& match, const Due& due) const;
  void end_round();

  Context& context_;
  const Watch& watch_;
  const Upkeep& upkeep_;
  std::map<MatchId, Due> due_;                ///< By our own dates, or for want of one.
  std::int64_t horizon_s_ = store::kUndated;  ///< By which they are.
  std::map<Question, std::pair<RelayId, std::vector<MatchId>>> asked_;
  bool more_ = false;
  Instant tidy_at_ = kLongAgo;  ///< A round that is under way ends then.
  Instant probe_at_ = context_.now;
};

}  // namespace tw::control
