#include "recording/eviction_check.h"

namespace tw::recording {

void EvictionCheck::beat() {
  const Usage& usage = figures_.usage;
  if (!sweep && usage.recordings > 0 && !usage.room().has_spare() && !usage.seems_younger &&
      (usage.evictions >= due_at_evictions_ || host_.now() >= due_at_)) {
    const auto count =
        static_cast<std::uint16_t>(std::min<std::uint64_t>(usage.recordings / 4 + 1, List::kOldestMax));
    covering_ = usage.evictions + count;
    due_at_evictions_ = usage.evictions + (count + 1) / 2;
    sweep.emplace(host_, outbox_, figures_, Sweep::Evicting{count});
  }
  if (!sweep) return;
  sweep->advance();
  if (!sweep->is_done()) return;
  covered_ = covering_;
  const Sweep::Tally& tally = sweep->tally();
  due_at_ = tally.has_work_left() || !tally.awaited.empty() ? host_.now() + Sweep::kRetryPause : kNever;
  sweep.reset();
}

}  // namespace tw::recording
