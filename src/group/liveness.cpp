#include "group/liveness.h"

#include <cmath>

#include "group/timing.h"

namespace tw {

bool Liveness::review(const Moment& moment) {
  const Duration gap = std::max(moment.now - std::exchange(reviewed_at_, moment.now), Duration{});
  const bool is_long = timing::kMarginPerStall * stall_ > timing::kMarginMax;
  const Duration half_life = is_long ? timing::kLongStallHalfLife : timing::kStallHalfLife;
  const double kept = std::exp2(-std::chrono::duration<double>(gap) / half_life);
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
