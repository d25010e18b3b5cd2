// The reference for the log of endings: what EndingsTables does, in memory.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "control/results/store.h"

namespace tw {

class MemoryEndings {
 public:
  void add(const MatchEnding& ending, std::int64_t now_s);
  LogMark add(const store::LogEndings& task, std::int64_t now_s);
  [[nodiscard]] EndingsPage read(const store::ReadEndings& task) const;
  void trim(std::int64_t horizon_s);

 private:
  struct Row {
    LogMark mark;
    std::int64_t logged_at_s = 0;
    std::optional<MatchEnding> ending;  ///< None in the first row, or a gap.
  };

  struct Pulled {
    LogMark mark;
    std::int64_t at_s = store::kUndated;
  };

  void note_skip(const store::LogEndings::Stretch& stretch, std::int64_t now_s);
  void append(const std::optional<MatchEnding>& ending, std::int64_t now_s);

  std::deque<Row> rows_{Row{}};  ///< The first stands for all that was trimmed.
  std::set<std::pair<MatchId, bool>> known_;
  std::map<RelayId, Pulled> pulled_;
  std::optional<std::int64_t> first_pull_s_;
  std::optional<Skip> last_skip_;
  bool partial_ = false;
};

}  // namespace tw
