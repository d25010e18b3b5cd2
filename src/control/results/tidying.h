// Has our disk do the work that can wait, and empties the results that have expired.
//
// Where a result has no agreed date of its own, each home dated its copy, and a date may be early or late. It
// is then due when most homes' copies are, and the rest take their date. A home that cannot give one is
// waited for, but not for ever. A copy without a date takes theirs, and today's only if they have none.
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
  void on(const Backdate& backdate);
  void beat();

 private:
  struct Due {
    std::set<RelayId> answered{};
    std::map<RelayId, std::int64_t>
        dates_s{};  ///< Of their copies that have one. kUndated for one that is emptied.
    std::size_t emptied = 0;
    bool agreed = false;  ///< See Dates::Held.
  };

  void tidy();
  [[nodiscard]] bool is_silent(RelayId relay) const;
  void begin_round(const std::vector<MatchId>& due);
  [[nodiscard]] bool have_all_answered_that_can(const MatchId& match, const Due& due) const;
  [[nodiscard]] bool may_empty(const MatchId& match, const Due& due, std::int64_t date_s) const;
  void decide(const MatchId& match, const Due& due);
  void change(store::Task task);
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
