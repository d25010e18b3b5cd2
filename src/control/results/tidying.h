// Has our disk do the work that can wait, and empties the results that have expired.
//
// A result expires only by a date that is the same on every disk. If it has no agreed one of its own, its
// copies are *open* until the homes have *fixed* one. Each takes the middle of all their dates, and fixes it
// once all show it. Any other copy, from a backup too, then takes that date, or the mark that it has left.
#pragma once

#include <map>
#include <set>

#include "control/repair/repair.h"
#include "control/results/upkeep.h"

namespace tw::control {

class Tidying {
 public:
  Tidying(Context& context, const Watch& watch, Repair& repair, const Upkeep& upkeep)
      : context_(context), watch_(watch), repair_(repair), upkeep_(upkeep) {}

  void on(RelayId from, const AskDates& ask);
  void on(RelayId from, const Dates& dates);
  void beat();

 private:
  struct Due {
    std::set<RelayId> answered{};
    std::set<RelayId> sure{};  ///< See Tell::sure.
    std::map<RelayId, Dates::Held> copies{};

    [[nodiscard]] std::size_t count(store::Dating dating) const;
    /// A mark and its copies count as one.
    [[nodiscard]] std::size_t marks() const;
  };

  void tidy();
  [[nodiscard]] bool is_silent(RelayId relay) const;
  void begin_round(const std::vector<MatchId>& due);
  [[nodiscard]] bool have_all_answered_that_can(const MatchId& match, const Due& due) const;
  [[nodiscard]] bool have_all_shown_theirs(const MatchId& match, const Due& due) const;
  [[nodiscard]] std::optional<std::uint64_t> sure_under() const;
  [[nodiscard]] bool may_empty(const Dates::Held& ours, const Due& due) const;
  [[nodiscard]] std::int64_t believed_end_s(const store::Copy& copy) const;
  [[nodiscard]] std::int64_t proposal_for(const Dates::Held& ours, std::vector<std::int64_t> dates_s) const;
  [[nodiscard]] std::optional<store::Task> vote(const Dates::Held& ours, const Due& due) const;
  std::optional<store::Task> weigh_old_mark(const Dates::Held& ours, const Due& due);
  std::optional<store::Task> decide(const Dates::Held& ours, const Due& due);
  void end_round();

  Context& context_;
  const Watch& watch_;
  Repair& repair_;
  const Upkeep& upkeep_;
  std::map<MatchId, Due> due_;                ///< By our own dates, or open.
  std::int64_t horizon_s_ = store::kUndated;  ///< By which they are.
  std::map<Question, std::pair<RelayId, std::vector<MatchId>>> asked_;
  std::uint64_t layout_ = 0;  ///< As the round began.
  bool more_ = false;
  Instant tidy_at_ = kLongAgo;  ///< A round that is under way ends then.
  Instant probe_at_ = context_.now;
};

}  // namespace tw::control
