// How far results may have expired, whatever the retention is now. Relays keep this on disk and pass it on.
// It may be one relay's mistake, or another mesh's date, so it only makes a read wait for more homes.
#pragma once

#include "control/results/store.h"

namespace tw {

struct Expiry {
  std::int64_t possible_s = store::kUndated;  ///< Some relay may have emptied results up to this date.

  /// By the agreed calendar, `horizon_s` is due at `date_s`.
  void advance(std::int64_t date_s, std::int64_t horizon_s);
  void merge(const Expiry& other);
  /// Whether the disk needs this in place of what it has.
  [[nodiscard]] bool supersedes(const Expiry& written, std::int64_t horizon_s) const;

  [[nodiscard]] bool may_cover(std::int64_t date_s) const;

  bool operator==(const Expiry&) const = default;
  void fields(auto& io) { io(possible_s); }
};

}  // namespace tw
