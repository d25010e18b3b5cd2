#include "congestion/controller.h"

#include <cstdlib>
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
/// A slow path carries this many times the least rate.
constexpr float kSlowPathRates = 4;

/// Even the least round trip of a round can be this many times the jitter above the base.
constexpr int kJitterAllowed = 3;
/// Under a rate it is the least of a few, and much further up. Only jitter beyond what skipping makes counts.
constexpr int kRoughnessAllowed = 10;
constexpr Duration kPacingJitter = 5ms;
constexpr std::chrono::milliseconds kSwingMax = 100ms;
constexpr int kLongQueueTargets = 4;
/// One stall or one burst of loss can spoil one round, but not two.
constexpr int kRoundsToLimit = 2;
constexpr Duration kQueueChangeMin = 4ms;

/// Loss is judged over this many messages, or sooner once this many datagrams are gone.
constexpr std::uint32_t kMessagesToJudgeLoss = 24;
constexpr std::uint32_t kLossesToJudge = 8;
/// A small buffer overflows before its queue is long enough to count. The two signs then add up.
constexpr float kToleranceBehindQueue = 1.0F / 3;
/// One trial can mistake a full path for a lossy one, so what it found fades over this many judgements.
constexpr float kOwnLossMemory = 32;
constexpr float kArrivingMin = 0.25F;

/// A trial sends this share of what arrived, and less while there is a queue to work off.
constexpr float kCut = 0.9F;
constexpr float kDeepestCut = 0.5F;
constexpr Duration kDrainTime = 200ms;
/// A queue that stands through rounds whose due cuts multiply to this is not the sender's, nor is loss of
/// which this much is left.
constexpr float kFutileCuts = 0.1F;
constexpr float kFutileLoss = 0.35F;
constexpr Duration kLossTrialMax = 1s;

/// After a trial the rate starts at this share of what arrived before it. It grows gently while the limit
/// that was found is near, and by this share in a round after a second, by four times that after two.
constexpr float kResumption = 0.95F;
constexpr float kGrowth = 0.3F;
constexpr Duration kGrowthTimeMax = 2s;
/// It is lifted once it has grown for this long, to this many times what the sender uses.
constexpr Duration kClearToLift = 1s;
constexpr float kAmple = 2;
/// Beyond this many times what arrived before a loss, the path is no longer what it was.
constexpr float kSpacedUpTo = 1.25F;
constexpr float kBytesMax = 1 << 30;

/// Bytes a second.
float rate_of(std::uint64_t bytes, Duration time) {
  return static_cast<float>(static_cast<double>(bytes) / to_seconds(time));
}

Duration time_for(std::size_t bytes, float rate) {
  return Duration{static_cast<std::int64_t>(static_cast<float>(bytes) / std::max(rate, 1.0F) * 1e9F)};
}

/// The share to send that works off a queue in that time.
float cut_for(Duration queue, Duration time) {
  return std::clamp(static_cast<float>(1 - to_seconds(queue) / to_seconds(time)), kDeepestCut, kCut);
}

}  // namespace

void Controller::pace(std::size_t bytes, Instant now) {
  const Duration time = time_for(bytes, rate_);
  // A message in pieces is a burst already, and two together would overflow a small buffer at any rate.
  const bool spaced = pieces_ > 1 && overflowed_ && rate_ < kSpacedUpTo * level_;
  const Duration burst = spaced ? std::min(tuning_->burst, time / 2) : tuning_->burst;
  // What went without asking is paid for, but cannot silence the sender for long.
  paced_at_ = std::min(std::max(paced_at_, now - burst) + time, now + tuning_->probe_gap_max);
}

Instant Controller::probe_at() const {
  const Duration gap = std::clamp((sent_at_ - heard_at_) / kSilencePerProbeGap, kProbeGapMin, kProbeGapMax);
  const float rate = passed_ > 0 ? passed_ : rate_of(window_, kRound);
  const Duration share = std::min({time_for(last_bytes_, rate * kProbeShare), tuning_->probe_gap_max,
                                   std::max(kRound, (sent_at_ - heard_at_) / 3)});
  // While confirmations keep coming, a full window opens by itself. But they may be far apart only because
  // probes were, so the wait is long only for a probe that could burden a slow path.
  const Duration patience = std::max(
      tuning_->probe_gap_max, time_for(last_bytes_, kSlowPathRates * static_cast<float>(tuning_->rate_min)));
  return std::max(sent_at_ + std::max(gap, share),
                  heard_at_ + std::clamp<Duration>(2 * heard_gap_, kProbeGapMin, patience));
}

void Controller::progressed(Instant now) {
  // It grows only by steps, since one long gap is a stall and not a slow path.
  const Duration most = std::min<Duration>(2 * heard_gap_ + kProbeGapMin, kHeardGapMax);
  heard_gap_ =
      std::chrono::duration_cast<Micros>(std::clamp(now - std::exchange(heard_at_, now), Duration{}, most));
}

void Controller::emptied(Instant now) {
  round_from_ += in_flight();
  confirmed_ = sent_;
  heard_at_ = now;
  heard_gap_ = {};
  paced_at_ = std::min(paced_at_, now);
}

void Controller::lengthen_to(Duration round_trip) {
  if (base_ == kUnknown) return;
  base_ = std::max(base_, std::chrono::duration_cast<Micros>(round_trip));
  smoothed_ = std::max(smoothed_, base_);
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

[[gnu::always_inline]] inline void Controller::time_round_trip(Micros sample) {
  if (smoothed_ == Micros{}) smoothed_ = recent_ = last_ = sample;
  const Micros change = sample - std::exchange(last_, sample);
  const bool turned = (change > Micros{}) != (last_change_ > Micros{});
  // Whether it turned is a toss of a coin, so nothing here branches on it.
  const Micros least{std::min(std::abs(change.count()), std::abs(last_change_.count()))};
  const Micros swing = std::min(least, Micros{kSwingMax}) * static_cast<int>(turned);
  jitter_ += (swing - jitter_) / 16;
  last_change_ = change;
  smoothed_ += (sample - smoothed_) / 16;
  recent_ = std::min(sample, recent_ + (sample - recent_) / 4);
  least_ = std::min(least_, sample);
  base_ = std::min(base_, sample);
}

void Controller::end_round(Mark mark, Instant now) {
  const Duration length = now - std::exchange(round_began_, now);
  const float passed = rate_of(confirmed_ - std::exchange(round_from_, confirmed_), length);
  passed_ = passed_ == 0 ? passed : (passed_ + passed) / 2;
  recent_ = std::max(recent_, least_);

  const bool shows_trial = mark.sent >= phase_began_;
  if (phase_ == Phase::kTryingLoss && !shows_trial) arrived_ = lost_ = 0;
  const bool judged = judge_loss(now);
  if (phase_ == Phase::kTryingQueue) {
    try_queue(shows_trial, now);
  } else if (phase_ == Phase::kTryingLoss) {
    try_loss(judged, now);
  } else {
    watch(length, now);
  }

  window_ = std::max(window_for(std::max(passed, passed_), base_ * 5 / 4 + tuning_->stall_allowance),
                     window_ - window_ / 8);
  least_ = kUnknown;
  was_held_ = std::exchange(held_, false);
}

bool Controller::judge_loss(Instant now) {
  const std::uint32_t total = arrived_ + lost_;
  const bool may_be_early =
      phase_ == Phase::kTryingLoss ? now >= phase_began_ + kLossTrialMax : lost_ >= kLossesToJudge;
  if (total < kMessagesToJudgeLoss * (may_be_early ? 1 : pieces_)) return false;
  loss_ = static_cast<float>(lost_) / static_cast<float>(total);
  arrived_ = lost_ = 0;
  const float borne = shows_some_queue() ? tolerance() * kToleranceBehindQueue : tolerance();
  lossy_rounds_ = loss_ > own_loss_ + borne ? lossy_rounds_ + 1 : 0;
  if (phase_ != Phase::kTryingLoss && queue_delay() < tuning_->queue_target)
    own_loss_ += (std::min(loss_, tolerance()) - own_loss_) / kOwnLossMemory;
  return true;
}

/// How far above the base the least round trip of a round may be by chance.
Duration Controller::noise() const {
  const Duration rough = phase_ == Phase::kFree ? Duration{} : std::max(jitter_ - kPacingJitter, Duration{});
  return kJitterAllowed * jitter_ + kRoughnessAllowed * rough;
}

/// Under a rate. A path that lost before it showed a queue has little room for one.
Duration Controller::queue_borne() const {
  return tuning_->queue_target * 3 / (overflowed_ ? 8 : 4);
}

/// Looks for the signs of a full path. One that was full lately needs less to be so again.
void Controller::watch(Duration length, Instant now) {
  const bool free = phase_ == Phase::kFree;
  const Duration bearable = free ? tuning_->queue_target * 3 / 2 : queue_borne();
  const bool queued = least_ - base_ > bearable + noise();
  const Micros change = least_ - std::exchange(last_least_, least_);
  queued_rounds_ = !queued ? 0 : change < -kQueueChangeMin ? 1 : queued_rounds_ + 1;

  if (queued_rounds_ >= (free ? kRoundsToLimit : 1)) {
    begin_trial(Phase::kTryingQueue, now);
    try_queue(false, now);
  } else if (lossy_rounds_ >= (free || passed_ < level_ ? kRoundsToLimit : 1)) {
    // The queue that overflowed is still full when the cut begins.
    begin_trial(Phase::kTryingLoss, now + kRound);
  } else if (!free) {
    grow(length, now);
  } else if (!queued) {
    // A route that is a little longer than it was does not count as a queue for ever.
    base_ += (least_ - base_) / 128;
  }
}

void Controller::begin_trial(Phase phase, Instant from) {
  trial_loss_ = loss_;
  overflowed_ = overflowed_ || phase == Phase::kTryingLoss;
  level_ = passed_;
  if (lossy_rounds_ > 0) level_ *= std::max((1 - loss_) / (1 - own_loss_), kArrivingMin);
  enter(phase, level_ * kCut, from);
}

/// A queue of the sender's own goes when the sender slows. A longer route, or a stranger's queue, does not.
void Controller::try_queue(bool shows_trial, Instant now) {
  const Duration target = tuning_->queue_target;
  if (queue_delay() < queue_borne() * 8 / 15 + noise()) {
    // What was lost so far was lost from that queue, and calls for no trial of its own.
    arrived_ = lost_ = 0;
    return enter(Phase::kGrowing, level_ * kResumption, now);
  }
  if (!shows_trial || least_ < last_least_ - target / 4 - noise() ||
      least_ > last_least_ + target + noise()) {
    last_least_ = least_;
    cuts_ = 1;
  } else if (cuts_ < kFutileCuts) {
    base_ = least_;
    return lift();
  }
  cuts_ *= cut_for(queue_delay(), kDrainTime);
  // A round trip tells of the queue as it was. What is in flight shows whether it has drained since.
  const Duration queue = std::min(queue_delay(), time_for(in_flight(), passed_) - base_ + target);
  set_rate(std::min(passed_, level_) * cut_for(queue, kDrainTime + base_));
}

/// A full path loses nothing once it is sent less than arrived. A lossy one loses as much as before.
void Controller::try_loss(bool judged, Instant now) {
  const bool clean = lost_ == 0 && arrived_ > 0;
  if (!judged && now < phase_began_ + (clean ? tuning_->clean_trial_max : kLossTrialMax)) return;
  if (judged && loss_ - own_loss_ > (trial_loss_ - own_loss_) * kFutileLoss) {
    // A queue has drained, so the path was full. The loss may be old news, or the cut too small.
    if (least_ < std::exchange(last_least_, least_) - tuning_->queue_target / 4)
      return enter(Phase::kTryingLoss, rate_ * kCut, now);
    own_loss_ = std::min((trial_loss_ + loss_) / 2, kCut);
    return lift();
  }
  own_loss_ = std::min(own_loss_, loss_);
  enter(Phase::kGrowing, level_ * kResumption, now);
}

void Controller::grow(Duration length, Instant now) {
  if (!is_limiting() && now >= phase_began_ + kClearToLift && rate_ > kAmple * passed_) return lift();
  const auto clear = static_cast<float>(to_seconds(std::min(now - phase_began_, kGrowthTimeMax)));
  // What is sent now shows only a round trip later, so growth waits for what has passed to follow.
  set_rate(std::max(rate_, passed_ * (1 + kGrowth * clear * clear)) +
           tuning_->even_growth * static_cast<float>(tuning_->rate_min * to_seconds(length)));
}

void Controller::enter(Phase phase, float rate, Instant from) {
  phase_ = phase;
  phase_began_ = from;
  queued_rounds_ = lossy_rounds_ = 0;
  set_rate(rate);
}

void Controller::set_rate(float rate) {
  rate_ = std::clamp(rate, static_cast<float>(tuning_->rate_min), kBytesMax);
}

void Controller::lift() {
  phase_ = Phase::kFree;
  overflowed_ = false;
  queued_rounds_ = lossy_rounds_ = 0;
  rate_ = 0;
  paced_at_ = kLongAgo;
}

bool Controller::shows_some_queue() const {
  return queue_delay() > tuning_->queue_target / 2 + kJitterAllowed * jitter_;
}

bool Controller::is_worsening() const {
  return rate_ > 0 || is_stalled() || shows_some_queue() ||
         (loss_ > 0 && loss_ > own_loss_ + tolerance() / 2);
}

}  // namespace tw::congestion
