// Picks the intact rows of a log of endings out of a wreck's.
#pragma once

#include <map>

#include "control/results/store.h"
#include "store/wreck_pages.h"

namespace tw {

/// A row's only check is the chain from the row before it, which may be on a page that is read later.
class LooseEndings {
 public:
  /// Appends each ending that this row proves intact: its own, or the next. Returns whether it did its own.
  bool add(const LooseRow& row, std::vector<MatchEnding>& intact);

 private:
  std::map<std::int64_t, std::uint64_t> chains_;  ///< By position, of rows whose next has yet to be proved.
  std::map<std::int64_t, LooseRow> unproved_;     ///< By the position before theirs.
};

}  // namespace tw
