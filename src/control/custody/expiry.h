// How far results have expired, whatever the retention is now. Marks alone cannot say: backups and repair can
// leave none. Relays keep this on disk and pass it on. It hides copies, and never empties one.
#pragma once

#include "control/results/store.h"

namespace tw {

struct Expiry {
  std::int64_t possible_s = store::kUndated;  ///< Some relay may have emptied results up to this date.
  std::int64_t certain_s = store::kUndated;   ///< Most sites have found them due, each by its own view.
  /// How often `certain_s` has been found to be in the future. A relay that was away has the wrong one still.
  std::uint32_t corrections = 0;

  /// By the agreed calendar, `horizon_s` is due at `date_s`, and most sites have said so of `by_most_s`.
  void advance(std::int64_t date_s, std::int64_t horizon_s, std::int64_t by_most_s);
  void merge(const Expiry& other);
  /// Whether the disk needs this in place of what it has.
  [[nodiscard]] bool supersedes(const Expiry& written, std::int64_t horizon_s) const;

  /// Whether a copy of this date counts as emptied. `marked`: another home has emptied its own.
  [[nodiscard]] bool covers(std::int64_t date_s, bool marked) const;
  [[nodiscard]] bool may_cover(std::int64_t date_s) const;

  bool operator==(const Expiry&) const = default;
  void fields(auto& io) { io(possible_s, certain_s, corrections); }
};

}  // namespace tw
