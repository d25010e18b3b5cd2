#include "congestion/controller.h"

#include <utility>

namespace tw::congestion {
namespace {

constexpr Duration kRound = 95ms;

/// Probes thin out as a silence lasts, so that they neither fill a stalled buffer nor miss its end by much.
constexpr Duration kProbeGapMin = 30ms;
constexpr Duration kProbeGapMax = 250ms;
constexpr int kSilencePerProbeGap = 4;
/// They also stay below this share of what the path last carried, which matters if they are large.
/// Early in a silence that is waived, since a large message is also the likeliest to have been lost.
constexpr float kProbeShare = 0.4F;
constexpr Duration kHeardGapMax = 1s;

/// Even the least round trip of a round can be this many times the jitter above the base.
constexpr int kJitterAllowed = 3;
constexpr std::chrono::milliseconds kSwingMax = 100ms;
constexpr int kLongQueueTargets = 4;
/// One stall or one burst of loss can spoil one round, but not two.
constexpr int kRoundsToLimit = 2;
/// Delay that outlasts this much slowing is not of the sender's making, nor is loss that a cut leaves so
/// high.
constexpr float kFutileSlowing = 0.45F;
constexpr float kFutileLoss = 0.45F;
constexpr Duration kShrinkage = 4ms;
constexpr float kCut = 0.9F;
constexpr float kDeepestCut = 0.5F;
constexpr float kDeepestCutForLoss = 0.25F;
/// An excess of queue is worked off over this long, and a base round trip.
constexpr Duration kDrainTime = 200ms;
/// Under a rate the base is out of sight, and may have moved either way. So the queue is let run out in each
/// period of the clock, by all of a machine's senders at once, since they may share it.
constexpr Duration kDrainPeriod = 2s;
constexpr std::uint8_t kDrainRounds = 3;
/// Senders on other machines may keep a queue up through that, so only this many targets of it are forgiven.
constexpr int kForgivenTargets = 2;
/// Each clear round in a row, beyond those that a drain explains, adds this to the growth of the next.
constexpr float kGrowth = 0.1F;
/// A slow sender takes seconds to judge its loss, so after a while it grows a little in each round meanwhile.
constexpr Duration kTrialHeld = 1s;
constexpr float kCreep = 1.025F;
constexpr int kClearRoundsMax = 16;
/// A rate this many times what the sender uses is lifted.
constexpr float kAmple = 2;
constexpr std::uint32_t kDatagramsToJudgeLoss = 24;
constexpr float kBytesMax = 1 << 30;

/// Bytes a second.
float rate_of(std::uint64_t bytes, Duration time) {
  return static_cast<float>(static_cast<double>(bytes) / to_seconds(time));
}

Duration time_for(std::size_t bytes, float rate) {
  return Duration{static_cast<std::int64_t>(static_cast<float>(bytes) / std::max(rate, 1.0F) * 1e9F)};
}

}  // namespace

Mark Controller::sent(std::size_t bytes, Instant now) {
  if (in_flight() == 0) heard_at_ = now;
  sent_ += static_cast<std::uint32_t>(bytes);
  // What went without asking is paid for, but cannot silence the sender for long.
  if (rate_ > 0)
    paced_at_ = std::min(std::max(paced_at_, now - tuning_->burst) + time_for(bytes, rate_),
                         now + tuning_->probe_gap_max);
  sent_at_ = now;
  last_bytes_ = static_cast<std::uint32_t>(bytes);
  return {sent_, now};
}

Instant Controller::probe_at() const {
  const Duration gap = std::clamp((sent_at_ - heard_at_) / kSilencePerProbeGap, kProbeGapMin, kProbeGapMax);
  const float rate = passed_ > 0 ? passed_ : rate_of(window_, kRound);
  const Duration share = std::min({time_for(last_bytes_, rate * kProbeShare), tuning_->probe_gap_max,
                                   std::max(kRound, (sent_at_ - heard_at_) / 3)});
  // While confirmations keep coming, a full window opens by itself.
  return std::max(sent_at_ + std::max(gap, share),
                  heard_at_ + std::max<Duration>(2 * heard_gap_, kProbeGapMin));
}

void Controller::progressed(Instant now) {
  // It grows only by steps, since one long gap is a stall and not a slow path.
  const Duration most = std::min<Duration>(2 * heard_gap_ + kProbeGapMin, kHeardGapMax);
  heard_gap_ =
      std::chrono::duration_cast<Micros>(std::clamp(now - std::exchange(heard_at_, now), Duration{}, most));
}

void Controller::confirmed(Mark mark, Duration held, Instant now) {
  const std::uint32_t bytes = mark.bytes - confirmed_;
  if (bytes == 0 || bytes > in_flight()) return;
  confirmed_ = mark.bytes;
  progressed(now);
  // With nothing in flight the sender is adding to no queue, however low its rate has fallen.
  if (in_flight() == 0) paced_at_ = std::min(paced_at_, sent_at_ + kRound);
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
  // The allowance is for stalls to come. Behind a long queue it would only keep that from draining.
  if (queue_delay() > kLongQueueTargets * tuning_->queue_target + kJitterAllowed * jitter_)
    window_ = std::min(window_, window_for(passed_, base_));
}

std::uint32_t Controller::window_for(float rate, Duration span) const {
  return tuning_->window_min_bytes +
         static_cast<std::uint32_t>(std::min<double>(rate * to_seconds(span), kBytesMax));
}

void Controller::time_round_trip(Micros sample) {
  if (smoothed_ == Micros{}) smoothed_ = recent_ = last_ = sample;
  const Micros change = sample - std::exchange(last_, sample);
  const bool turned = (change > Micros{}) != (last_change_ > Micros{});
  const Micros swing = turned ? std::min({abs(change), abs(last_change_), Micros{kSwingMax}}) : Micros{};
  jitter_ += (swing - jitter_) / 16;
  last_change_ = change;
  smoothed_ += (sample - smoothed_) / 16;
  recent_ = std::min(sample, recent_ + (sample - recent_) / 4);
  least_ = std::min(least_, sample);
  base_ = std::min(base_, sample);
}

void Controller::end_round(Mark mark, Instant now) {
  const float passed =
      rate_of(confirmed_ - std::exchange(round_from_, confirmed_), now - std::exchange(round_began_, now));
  passed_ = passed_ == 0 ? passed : (passed_ + passed) / 2;
  recent_ = std::max(recent_, least_);

  review_base(now);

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

  window_ = std::max(window_for(std::max(passed, passed_), base_ * 5 / 4 + tuning_->stall_allowance),
                     window_ - window_ / 8);
  least_ = kUnknown;
  was_held_ = std::exchange(held_, false);
}

void Controller::review_base(Instant now) {
  period_least_ = std::min(period_least_, least_);
  const auto period = static_cast<std::uint8_t>(now.time_since_epoch() / kDrainPeriod);
  const bool over = std::exchange(period_, period) != period;
  if (rate_ == 0) {
    period_least_ = forgiven_ = {};
  } else if (over) {
    const Micros most =
        std::chrono::duration_cast<Micros>(kForgivenTargets * tuning_->queue_target) - forgiven_;
    const Micros rise = std::exchange(period_least_, kUnknown) - base_;
    if (rise > tuning_->queue_target / 2 && rise <= most) {
      base_ += rise;
      forgiven_ += rise;
    }
    drain_rounds_ = kDrainRounds;
  }
}

Controller::Loss Controller::judge_loss() {
  const std::uint32_t total = arrived_ + lost_;
  if (total < kDatagramsToJudgeLoss) return Loss::kUnjudged;
  loss_ = static_cast<float>(lost_) / static_cast<float>(total);
  arrived_ = lost_ = 0;
  const bool heavy = loss_ > own_loss_ + tuning_->loss_tolerance;
  // One trial can mistake a full path for a lossy one, so heavy loss is put to the test again in time.
  if (rate_ == 0 && queue_delay() < tuning_->queue_target)
    own_loss_ += (std::min(loss_, tuning_->loss_tolerance) - own_loss_) / 16;
  heavy_losses_ = heavy ? heavy_losses_ + 1 : 0;
  return heavy ? Loss::kHeavy : Loss::kTolerable;
}

/// With no rate: looks for the signs of a full path.
void Controller::watch(Loss loss, Instant now) {
  const bool queued = least_ - base_ > tuning_->queue_target * 3 / 2 + kJitterAllowed * jitter_;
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
  const float kept = std::max((1 - loss_) / (1 - own_loss_) * kCut, kDeepestCutForLoss);
  rate_ = std::max(std::min(rate_, passed_) * kept, static_cast<float>(tuning_->rate_min));
  lossy_ = true;
  trial_loss_ = loss_;
  trial_began_ = now;
  queued_rounds_ = clear_rounds_ = 0;
}

/// Under a rate: keeps the queue at its target, and feels for more room while there is none.
void Controller::steer(Loss loss, Instant now) {
  if (trial_loss_ > 0 && loss == Loss::kUnjudged && queue_delay() < tuning_->queue_target &&
      now < trial_began_ + kTrialHeld)
    return;
  if (trial_loss_ > 0 && loss != Loss::kUnjudged) {
    const float before = std::exchange(trial_loss_, 0);
    if (loss_ - own_loss_ > (before - own_loss_) * kFutileLoss && queue_delay() < tuning_->queue_target) {
      own_loss_ = std::min((before + loss_) / 2, kCut);
      return lift();
    }
  }
  if (loss == Loss::kHeavy) return cut_for_loss(now);
  const auto rate_min = static_cast<float>(tuning_->rate_min);
  // A sender that has all it asks for is not what fills the path.
  if (queue_delay() < (is_limiting() ? tuning_->queue_target / 2 : tuning_->queue_target * 3 / 2)) {
    if (lossy_ && loss == Loss::kUnjudged) {
      if (held_ && heavy_losses_ == 0) rate_ = std::min(rate_ * kCreep, kBytesMax);
      return;
    }
    drain_rounds_ = 0;
    clear_rounds_ = static_cast<std::uint8_t>(std::min(clear_rounds_ + 1, kClearRoundsMax));
    if (!is_limiting() && (lossy_ || rate_ > kAmple * passed_)) return lift();
    // What is sent now shows only a round trip later, so growth waits for what has passed to follow.
    const float grown =
        passed_ *
            (1 + kGrowth * static_cast<float>(std::max(clear_rounds_ - (lossy_ ? 0 : kDrainRounds), 1))) +
        rate_min / 8;
    rate_ = std::min(std::max(rate_, grown), kBytesMax);
    return;
  }
  // A round trip tells of the queue as it was. What is in flight shows whether it has drained since.
  const Duration queue =
      std::min(queue_delay(), time_for(in_flight(), passed_) - base_ + tuning_->queue_target);
  float gain =
      static_cast<float>(1 - to_seconds(queue - tuning_->queue_target) / to_seconds(kDrainTime + base_));
  if (lossy_ && gain > 1 && loss == Loss::kUnjudged) return;
  lossy_ = false;
  trial_loss_ = 0;
  clear_rounds_ = 0;
  if (drain_rounds_ > 0) {
    --drain_rounds_;
    gain = 0;
  }
  // The constant term evens out the shares of senders in one queue.
  rate_ = std::max(passed_ * std::max(gain, kDeepestCut) + rate_min / 4, rate_min);
}

void Controller::lift() {
  rate_ = 0;
  paced_at_ = kLongAgo;
  lossy_ = false;
  trial_loss_ = 0;
  queued_rounds_ = heavy_losses_ = 0;
}

bool Controller::is_worsening() const {
  return rate_ > 0 || is_stalled() || queue_delay() > tuning_->queue_target / 2 + kJitterAllowed * jitter_ ||
         loss_ > own_loss_ + tuning_->loss_tolerance / 2;
}

}  // namespace tw::congestion
