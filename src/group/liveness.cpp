#include "group/liveness.h"

#include <cmath>

#include "group/timing.h"

namespace tw {

bool Liveness::review(const Moment& moment) {
  const Duration gap = std::max(moment.now - std::exchange(reviewed_at_, moment.now), Duration{});
  const double kept = std::exp2(-std::chrono::duration<double>(gap) / timing::kStallHalfLife);
  stall_ = std::chrono::duration_cast<Duration>(stall_ * kept);
  // No margin would have ridden out a longer one.
  if (gap <= timing::kMarginMax) stall_ = std::max(stall_, gap);

  bool news = false;
  active_.clear();
  for (PeerHealth* const pair : pairs_) {
    if (pair->is_idle()) continue;
    active_.push_back(pair->peer());
    if (gap > timing::kPulsePeriod) pair->excuse(moment.now);
    news = pair->review(moment, stall_) || news;
  }
  return news;
}

}  // namespace tw
