#include "control/endings/skips.h"

#include <algorithm>

#include "control/results/store.h"

namespace tw {

bool leaves_gap(const Skip& skip, const std::optional<SecondCopies>& copies,
                const std::function<std::optional<std::int64_t>(RelayId)>& pulled_at,
                std::optional<Skip>& last) {
  const std::optional<std::int64_t> since_s = pulled_at(skip.log);
  if (!since_s) return false;
  const auto is_long_unread = [&](RelayId log) {
    return skip.at_s == store::kUndated || pulled_at(log) <= skip.at_s - kLongUnreadS;
  };
  const bool is_second =
      copies && last && last->at_s >= *since_s && std::ranges::count(copies->mates, last->log) == 0;
  if (!is_long_unread(skip.log)) return is_second;
  // A skip with no date cannot be compared with the next.
  if (!copies || skip.at_s == store::kUndated) return true;
  last = skip;
  // An unread log may never be read again, and so never be seen to skip.
  return is_second || std::ranges::any_of(copies->unread, is_long_unread);
}

}  // namespace tw
