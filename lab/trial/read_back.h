#pragma once

#include <set>

#include "lab/report/report.h"
#include "lab/trial/backend.h"
#include "lab/trial/roles.h"

namespace tw::lab {

/// Reads every result once more, through any relay, after all the faults have done their worst.
class ReadBack {
 public:
  ReadBack(const std::vector<MatchId>& matches, Backend& backend, Directory& monitor, Filing& archive);

  void poll(Instant now);
  [[nodiscard]] bool done() const { return open_ == 0; }
  /// Counts the saved results, and makes a mishap of those in which the game broke.
  void add_to(TrialTotals& totals) const;
  /// A sentence for each last answer that was no result. It tells the matches that anybody had been told were
  /// saved from the rest, `never_saved`.
  [[nodiscard]] std::vector<std::string> unread(const std::set<MatchId>& never_saved) const;
  /// The saved results that a standby's replay checked.
  [[nodiscard]] Share checked() const { return {checked_, saved_}; }

 private:
  struct Reading {
    MatchId match;
    std::vector<history::ResultAnswer> answers;
  };

  void ask(Reading reading, Instant now);

  Backend& backend_;
  Directory& monitor_;
  Filing& archive_;
  std::multimap<Instant, Reading> due_;
  std::size_t open_;
  std::size_t saved_ = 0;
  std::size_t checked_ = 0;
  std::map<EndReason, std::vector<MatchId>> broken_;
  std::map<MatchId, std::string> unread_;  ///< With the last answer.
  Instant progressed_;
};

}  // namespace tw::lab
