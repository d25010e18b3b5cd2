#include "congestion/controller.h"

#include <utility>

namespace tw::congestion {
namespace {

constexpr Duration kRound = 95ms;
/// After a pause, a sender under a rate may catch up by this much.
constexpr Duration kBurst = 20ms;

/// Probes thin out as a silence lasts, so that they neither fill a stalled buffer nor miss its end by much.
constexpr Duration kProbeGapMin = 30ms;
constexpr Duration kProbeGapMax = 250ms;
constexpr int kSilencePerProbeGap = 4;
/// They also stay below this share of what the path last carried, which matters if they are large.
constexpr float kProbeShare = 0.4F;
constexpr Duration kLargeProbeGapMax = 1s;

/// One stall or one burst of loss can spoil one round, but not two.
constexpr int kRoundsToLimit = 2;
/// Loss that outlasts this many cuts, or delay that outlasts this much slowing, is not of the sender's
/// making.
constexpr int kFutileCuts = 2;
constexpr float kFutileSlowing = 0.6F;
constexpr Duration kShrinkage = 4ms;
constexpr float kLossLessened = 0.7F;
constexpr float kCut = 0.9F;
constexpr float kDeepestCut = 0.5F;
/// An excess of queue is worked off over this long, and a base round trip.
constexpr Duration kDrainTime = 200ms;
/// Each clear round in a row adds this to the growth of the next.
constexpr float kGrowth = 0.05F;
constexpr int kClearRoundsMax = 16;
/// A rate this many times what the sender uses is lifted.
constexpr float kAmple = 2;
constexpr std::uint32_t kDatagramsToJudgeLoss = 24;
constexpr float kBytesMax = 1 << 30;

float seconds(Duration duration) {
  return std::chrono::duration<float>(duration).count();
}

Duration time_for(std::size_t bytes, float rate) {
  return Duration{static_cast<std::int64_t>(static_cast<float>(bytes) / std::max(rate, 1.0F) * 1e9F)};
}

}  // namespace

Mark Controller::sent(std::size_t bytes, Instant now) {
  if (in_flight() == 0) heard_at_ = now;
  sent_ += static_cast<std::uint32_t>(bytes);
  // What went without asking is paid for, but cannot silence the sender for long.
  if (rate_ > 0) paced_at_ = std::clamp(paced_at_, now - kBurst, now + kProbeGapMax) + time_for(bytes, rate_);
  if (is_stalled()) {
    const float rate = passed_ > 0 ? passed_ : static_cast<float>(window_) / seconds(kRound);
    probe_at_ =
        now + std::max(std::clamp((now - heard_at_) / kSilencePerProbeGap, kProbeGapMin, kProbeGapMax),
                       std::min(time_for(bytes, rate * kProbeShare), kLargeProbeGapMax));
  }
  return {sent_, now};
}

void Controller::confirmed(Mark mark, Duration held, Instant now) {
  const std::uint32_t bytes = mark.bytes - confirmed_;
  if (bytes == 0 || bytes > in_flight()) return;
  confirmed_ = mark.bytes;
  // While confirmations keep coming, a full window opens by itself.
  probe_at_ = now + std::clamp(2 * (now - std::exchange(heard_at_, now)), kProbeGapMin, kLargeProbeGapMax);
  const Instant arrived = now - held;
  time_round_trip(
      std::chrono::duration_cast<Micros>(std::clamp<Duration>(arrived - mark.sent, 1us, kUnknown)));

  if (held_ && rate_ == 0 && queue_delay() < tuning_->queue_target)
    window_ = std::min(window_ + bytes, static_cast<std::uint32_t>(kBytesMax));
  if (round_began_ == kNever) {
    round_began_ = arrived;
    round_from_ = confirmed_;
  } else if (arrived - round_began_ >= kRound) {
    end_round(mark, arrived);
  }
}

void Controller::time_round_trip(Micros sample) {
  if (smoothed_ == Micros{}) smoothed_ = recent_ = sample;
  smoothed_ += (sample - smoothed_) / 16;
  recent_ = std::min(sample, recent_ + (sample - recent_) / 4);
  least_ = std::min(least_, sample);
  base_ = std::min(base_, sample);
}

void Controller::end_round(Mark mark, Instant now) {
  const float passed = static_cast<float>(confirmed_ - std::exchange(round_from_, confirmed_)) /
                       seconds(now - std::exchange(round_began_, now));
  passed_ = passed_ == 0 ? passed : (passed_ + passed) / 2;
  recent_ = std::max(recent_, least_);

  const bool shows_trial = mark.sent >= trial_began_;
  if (lossy_ && !shows_trial) arrived_ = lost_ = 0;
  if (rate_ == 0) {
    watch(judge_loss(), now);
  } else if (!lossy_ && shows_trial && is_queue_futile()) {
    base_ = least_;
    lift();
  } else {
    steer(judge_loss(), now);
  }

  const float wanted = static_cast<float>(tuning_->window_min_bytes) +
                       std::max(passed, passed_) * seconds(base_ * 5 / 4 + tuning_->stall_allowance);
  window_ = std::max(static_cast<std::uint32_t>(std::min(wanted, kBytesMax)), window_ - window_ / 8);
  least_ = kUnknown;
  was_held_ = std::exchange(held_, false);
}

Controller::Loss Controller::judge_loss() {
  const std::uint32_t total = arrived_ + lost_;
  if (total < kDatagramsToJudgeLoss) return Loss::kUnjudged;
  const float before = std::exchange(loss_, static_cast<float>(lost_) / static_cast<float>(total));
  arrived_ = lost_ = 0;
  const bool tolerable = loss_ <= own_loss_ + tuning_->loss_tolerance;
  if (rate_ == 0 || tolerable) own_loss_ += (loss_ - own_loss_) / 16;
  if (tolerable) {
    heavy_losses_ = 0;
    return Loss::kTolerable;
  }
  heavy_losses_ = lossy_ && loss_ < before * kLossLessened ? 1 : heavy_losses_ + 1;
  return Loss::kHeavy;
}

/// With no rate: looks for the signs of a full path.
void Controller::watch(Loss loss, Instant now) {
  const bool queued = least_ - base_ > tuning_->queue_target * 3 / 2;
  const bool draining = least_ < std::exchange(last_least_, least_) - kShrinkage;
  queued_rounds_ = !queued ? 0 : draining ? 1 : queued_rounds_ + 1;
  // A route that is a little longer than it was does not count as a queue for ever.
  if (!queued) base_ += (least_ - base_) / 128;

  if (queued_rounds_ >= kRoundsToLimit) {
    rate_ = std::max(passed_ * kCut, static_cast<float>(tuning_->rate_min));
    trial_began_ = now;
    last_least_ = kUnknown;
    queued_rounds_ = clear_rounds_ = 0;
  } else if (loss == Loss::kHeavy && heavy_losses_ >= kRoundsToLimit) {
    rate_ = passed_;
    heavy_losses_ = 1;
    cut_for_loss(now);
  }
}

/// A queue of the sender's own moves when the sender slows. A longer route, or a stranger's queue, does not.
bool Controller::is_queue_futile() {
  const Duration target = tuning_->queue_target;
  const bool stands =
      least_ - base_ > target * 5 / 4 && least_ > last_least_ - target / 2 && least_ < last_least_ + target;
  if (!stands) {
    last_least_ = least_;
    trial_rate_ = passed_;
    queued_rounds_ = 0;
    return false;
  }
  queued_rounds_ = static_cast<std::uint8_t>(std::min(queued_rounds_ + 1, kRoundsToLimit));
  const bool slowed =
      passed_ < trial_rate_ * kFutileSlowing || rate_ <= static_cast<float>(tuning_->rate_min);
  return slowed && queued_rounds_ == kRoundsToLimit;
}

void Controller::cut_for_loss(Instant now) {
  const float kept = std::max((1 - loss_) / (1 - own_loss_) * kCut, kDeepestCut);
  rate_ = std::max(std::min(rate_, passed_) * kept, static_cast<float>(tuning_->rate_min));
  lossy_ = true;
  trial_began_ = now;
  queued_rounds_ = clear_rounds_ = 0;
}

/// Under a rate: keeps the queue at its target, and feels for more room while there is none.
void Controller::steer(Loss loss, Instant now) {
  if (loss == Loss::kHeavy) {
    if (heavy_losses_ <= kFutileCuts) return cut_for_loss(now);
    own_loss_ = std::min(loss_, kCut);
    return lift();
  }
  const auto rate_min = static_cast<float>(tuning_->rate_min);
  if (queue_delay() < tuning_->queue_target / 2) {
    if (lossy_ && loss == Loss::kUnjudged) return;
    clear_rounds_ = static_cast<std::uint8_t>(std::min(clear_rounds_ + 1, kClearRoundsMax));
    if (!is_limiting() && (lossy_ || rate_ > kAmple * passed_)) return lift();
    // What is sent now shows only a round trip later, so growth waits for what has passed to follow.
    const float grown = passed_ * (1 + 2 * kGrowth * static_cast<float>(clear_rounds_)) + rate_min / 8;
    rate_ = std::min(std::max(rate_, grown), kBytesMax);
    return;
  }
  // A round trip tells of the queue as it was. What is in flight shows whether it has drained since.
  const Duration queue =
      std::min(queue_delay(), time_for(in_flight(), passed_) - base_ + tuning_->queue_target);
  const float gain = 1 - seconds(queue - tuning_->queue_target) / seconds(kDrainTime + base_);
  if (lossy_ && gain > 1 && loss == Loss::kUnjudged) return;
  lossy_ = false;
  clear_rounds_ = 0;
  // The constant term evens out the shares of senders in one queue.
  rate_ = std::max(passed_ * std::max(gain, kDeepestCut) + rate_min / 4, rate_min);
}

void Controller::lift() {
  rate_ = 0;
  paced_at_ = kLongAgo;
  lossy_ = false;
  queued_rounds_ = heavy_losses_ = 0;
}

bool Controller::is_worsening() const {
  return rate_ > 0 || is_stalled() || queue_delay() > tuning_->queue_target / 2 ||
         loss_ > own_loss_ + tuning_->loss_tolerance / 2;
}

}  // namespace tw::congestion
