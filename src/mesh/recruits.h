#pragma once

#include <array>
#include <map>

#include "base/ids.h"
#include "base/time.h"

namespace tw {

/// Loads in a view are at most about this stale.
inline constexpr Duration kLoadAgeMax = 500ms;

/// The standbys that one thread has asked for too lately to show in its view's loads. Without them, a burst
/// of choices would all fall on the relay that looked idlest.
class Recruits {
 public:
  void note(RelayId relay, Instant now) {
    const std::int64_t number = now.time_since_epoch() / kLoadAgeMax;
    Period& period = periods_[number & 1];
    if (period.number != number) period = {number};
    ++period.counts[relay];
  }

  [[nodiscard]] int at(RelayId relay, Instant now) const {
    int count = 0;
    for (const Period& period : periods_) {
      const auto found = period.counts.find(relay);
      if (found != period.counts.end() && period.number + 1 >= now.time_since_epoch() / kLoadAgeMax)
        count += found->second;
    }
    return count;
  }

 private:
  struct Period {
    std::int64_t number = 0;
    std::map<RelayId, int> counts{};
  };

  std::array<Period, 2> periods_{};
};

}  // namespace tw
