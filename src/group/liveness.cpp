#include "group/liveness.h"

#include <cmath>

#include "group/timing.h"

namespace tw {
namespace {

Duration faded(Duration value, Duration elapsed, Duration half_life) {
  const double kept = std::exp2(-std::chrono::duration<double>(elapsed) / half_life);
  return std::chrono::duration_cast<Duration>(value * kept);
}

}  // namespace

void Liveness::introduce(PeerHealth& pair, std::uint32_t run, Instant arrival) {
  std::optional<Instant> restarted_at;
  bool knew_another_run = false;
  for (const PeerHealth* const other : pairs_) {
    const std::uint32_t known = other->granted_term().run;
    if (other->peer().relay != pair.peer().relay || known == 0) continue;
    knew_another_run = knew_another_run || known != run;
    if (known == run) restarted_at = std::min(restarted_at.value_or(kNever), other->restarted_at());
  }
  if (restarted_at || knew_another_run) pair.note_restart(restarted_at.value_or(arrival));
}

void Liveness::fade(Duration gap) {
  const bool is_long = timing::kMarginPerStall * stall_ > timing::kMarginMax;
  stall_ = faded(stall_, gap, is_long ? timing::kLongStallHalfLife : timing::kStallHalfLife);
  turn_ = faded(turn_, gap, timing::kStarvationHalfLife);
}

void Liveness::note_rest(Instant now) {
  fade(std::max(now - std::exchange(reviewed_at_, now), Duration{}));
}

/// A thread on a crowded core takes a few quick turns whenever it gets that core.
void Liveness::weigh_starvation(Duration gap) {
  smooth_for_ = gap > timing::kStarvedTurn ? Duration{} : smooth_for_ + gap;
  if (smooth_for_ > timing::kStarvedTurn) gaps_ = {};
  if (smooth_for_ > timing::kStarvationOverAfter) turn_ = {};
  if (gap <= timing::kStarvedTurn) return;
  gaps_ = {gap, gaps_[0], gaps_[1]};
  turn_ = std::max(turn_, std::ranges::min(gaps_));
}

bool Liveness::review(const Moment& moment) {
  const Duration gap = std::max(moment.now - std::exchange(reviewed_at_, moment.now), Duration{});
  fade(gap);
  weigh_starvation(gap);
  const Duration forbearance = std::min(timing::kForbearancePerTurn * starvation(), timing::kForbearanceMax);
  // No margin would have ridden out a longer one.
  if (gap <= timing::kMarginMax + forbearance) stall_ = std::max(stall_, gap);

  bool news = false;
  active_.clear();
  for (PeerHealth* const pair : pairs_) {
    if (pair->is_idle()) continue;
    active_.push_back(pair->peer());
    if (gap > timing::kPulsePeriod) pair->excuse(moment.now);
    if (gap > timing::kHarmAfter) pair->note_waking(moment.now);
    news = pair->review(moment, stall_, forbearance) || news;
  }
  return news;
}

}  // namespace tw
