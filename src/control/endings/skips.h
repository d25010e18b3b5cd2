// A log *skips* when it no longer has endings that we may never have pulled from it. Every saved ending is in
// the logs of two sites, so it takes two such logs to leave a gap in ours.
#pragma once

#include <functional>

#include "control/endings/endings.h"

namespace tw {

/// While a log has gone unread for less, the other logs still have what it took meanwhile.
inline constexpr std::uint32_t kLongUnreadS = kEndingsKeptMinS / 2;

struct Skip {
  RelayId log{};
  std::int64_t at_s = 0;
};

/// Where else the skipped endings are: in any log but its `mates`.
struct SecondCopies {
  std::vector<RelayId> mates{};  ///< That log, and those whose copies count as one with its own.
  std::vector<RelayId>
      unread{};  ///< Of the others, those that we are not sure to have read to the end lately.
};

/// `pulled_at`: when we last took from a log, if we have from any. `last`: the last skip of a log that was
/// long unread, which this may replace.
[[nodiscard]] bool leaves_gap(const Skip& skip, const std::optional<SecondCopies>& copies,
                              const std::function<std::optional<std::int64_t>(RelayId)>& pulled_at,
                              std::optional<Skip>& last);

}  // namespace tw
