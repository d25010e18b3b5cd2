// Records that came before the one ahead of them. Taking them later is as if they had been delayed, and
// spares the authority a round trip for each datagram that was lost behind the first.
#pragma once

#include <map>

#include "group/log.h"

namespace tw {

/// Holds one authority's runs.
class EarlyRuns {
 public:
  void keep(const RecordRun& run) {
    if (run.records.empty() || runs_.size() >= kRunsMax || bytes_ + run.records.size() > kBytesMax) return;
    Run& kept = runs_[run.previous.index];
    if (run.records.size() <= kept.records.size()) return;
    bytes_ += run.records.size() - kept.records.size();
    kept = {run.previous, {run.records.begin(), run.records.end()}};
  }

  /// The log agrees with that authority's up to `agreed`. Merges what follows, and returns how far it then
  /// does.
  [[nodiscard]] LogIndex merge_into(Log& log, LogIndex agreed) {
    while (!runs_.empty() && runs_.begin()->first <= agreed) {
      const Run run = std::move(runs_.extract(runs_.begin()).mapped());
      bytes_ -= run.records.size();
      agreed = std::max(agreed, log.merge({run.previous, run.records}).value_or(agreed));
    }
    return agreed;
  }

 private:
  static constexpr std::size_t kRunsMax = 256;
  static constexpr std::size_t kBytesMax = 512 << 10;

  struct Run {
    Position previous;
    Bytes records;
  };

  std::map<LogIndex, Run> runs_;
  std::size_t bytes_ = 0;
};

}  // namespace tw
