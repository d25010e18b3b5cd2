#include "trunk/link_limit.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "protocol/terms.h"

namespace tw {
namespace {

/// The link is full when such a queue has stood for a few reviews. Players' own controllers bear more, so
/// frames are thinned evenly before any player's are singled out.
constexpr Duration kQueueFull = 12ms;
/// Or sooner, if it has grown to this.
constexpr Duration kQueueFlooded = 30ms;
constexpr Duration kQueueBegun = 5ms;
/// Inputs still have half of their window behind it.
constexpr Duration kQueueBearable = kRewindWindow / 2;
/// A queue that has begun but is not full holds the limit still for a while, and in the end counts as
/// the paths' own.
constexpr Duration kShortQueueWait = 500ms;
constexpr Duration kShortQueueMax = 1200ms;
constexpr std::size_t kReviewsToStand = 3;
/// With a shallow buffer only loss shows. One burst stays in the evidence for four reviews.
constexpr double kLossTolerance = 0.04;
constexpr int kLossyReviewsToStand = 6;

/// A link that has been full in so many reviews, with no long break, was not merely stalled.
constexpr int kFullReviewsToBeSure = 8;

constexpr std::size_t kReviewsPerRate = 4;
/// About how old a round trip is when it is reviewed, apart from its time in the queue.
constexpr Duration kEvidenceAge = 20ms;
constexpr Duration kDrainTime = 250ms;
constexpr double kFirstGuessMax = 1.5;
constexpr double kGainMin = 0.6;
constexpr double kGainInLoss = 0.9;
/// Shards' parts of a link shift, so no frame is given up for a little more than a limit that is not fresh.
constexpr Duration kLimitFresh = 2s;
constexpr double kGainWhenStale = 1.15;
/// As a share of the demand: what each clear review in a row adds to the growth of the next. From two fifths
/// of the demand it takes 0.6 s to carry all of it, and shards that share a link come to thin alike.
constexpr double kGrowth = 0.002;
/// The demand wavers, and frames are not thinned for that.
constexpr double kOvershoot = 0.05;
/// A limit that is not used is not tried. Frames may have been thinned for want of time.
constexpr double kUsedToGrow = 0.7;
/// Times what the link carried when it was last full.
constexpr double kLifted = 1.3;
/// Time for a probe, if the relay can make one.
constexpr Duration kUntriedMax = 1500ms;

/// A full link delivers as much when it is sent less. Paths that deliver less have a delay or a loss of their
/// own.
constexpr Duration kSettling = 125ms;
constexpr Duration kJitter = 10ms;
constexpr double kFutileBelow = 0.7;
constexpr double kFutileBelowInLoss = 0.55;
/// A buffer on the way in stays full until the players have heard that they should send less.
constexpr Duration kOverflowMax = 800ms;
/// A buffer that is just full drops frames, and lets the trunks' smaller datagrams by.
constexpr Duration kBrimmingMax = 2500ms;
constexpr Duration kProbation = 1s;
constexpr double kOwnLossMax = 0.45;
constexpr Duration kExhaustedMax = 300ms;

/// A probe rises smoothly, so that it has made only a short queue by the time that it learns of one.
constexpr double kProbeFrom = 0.7;
constexpr double kProbeRangeMax = 8;
constexpr Duration kProbeDoubling = 175ms;
/// Even a short queue makes frames larger, since their bases are older, and on a link with little room that
/// can fill it. So a probe rises more slowly near a limit that probes have found, and once any delay shows.
constexpr int kCautiousDoublings = 3;
constexpr double kCautiousUse = 0.65;
constexpr Duration kQueueHinted = 2ms;
constexpr Duration kProbeHeld = 175ms;
/// At the first sign of a queue, while it waits to see whether that stands.
constexpr double kProbeEased = 0.75;
constexpr double kLoweredByProbe = 0.9;
/// The same if it met only a short queue, which frames' own bursts can make at any rate.
constexpr double kLoweredByShortQueue = 0.98;
constexpr Duration kProbeSlack = 4ms;
constexpr std::size_t kReviewsPerProbe = 16;
/// A shaper lets a burst through at any rate, so a shorter span without a queue proves nothing.
constexpr std::size_t kReviewsToProve = 7;
constexpr Duration kProbeAnswered = 100ms;
/// A first finding is tried again as soon as its queue has gone, if that is within this.
constexpr Duration kProbeDrained = 250ms;
/// A probe that fills the link below this many times the last finding has met the same limit.
constexpr double kSameLimit = 1.25;
/// A limit this many times the use is forgotten if a probe reaches it.
constexpr double kAmple = 2.5;

/// Probes meet a real limit more often than this. A shard with no trunk to probe on must not keep one for
/// good.
constexpr Duration kLimitKept = 15s;

constexpr Duration kSilenceBorne = 400ms;
/// After a pause, what was sent and heard says nothing of the link for a while.
constexpr Duration kPause = 100ms;

}  // namespace

void LinkLimit::review(const Reading& reading, Instant now) {
  if (now - at(0).at > kPause) blind_until_ = now + 2 * kPause;
  const bool seen = reading.evidence && now >= blind_until_;
  // A link that is full enough swallows the evidence too.
  if (!seen && spell_ && now - full_at_ < kSilenceBorne) {
    const Duration last = queueing();
    samples_[++newest_ % samples_.size()] = {now, static_cast<double>(reading.bytes_sent), last};
    return;
  }
  const double loss = weigh(seen ? *reading.evidence : own_, reading.bytes_sent, now);

  const double sent =
      (at(0).bytes_sent - at(kReviewsPerRate).bytes_sent) / to_seconds(now - at(kReviewsPerRate).at);
  use_ = std::max(reading.demand, probe_ ? use_ : limit_ > 0 ? sent : 0);

  // A standby may have a single busy trunk. No probe can then show that its link has widened again.
  const bool cannot_probe = probe_ && !reading.evidence;
  if (probe_ && !seen) probe_.reset();
  // Padding leaves in bursts, and a datagram that was overtaken counts as lost until the next review.
  if (probe_) return follow_probe(lossy_reviews_ > 1 ? loss : 0, now);
  const bool flooded = std::min(at(0).queueing, at(1).queueing) > kQueueFull && queueing() > kQueueFlooded;
  if (standing_queue() > kQueueFull || flooded || lossy_reviews_ >= kLossyReviewsToStand)
    return back_off(reading, loss, now);
  spell_.reset();
  if (!tight_) slack_at_ = now;
  // It has neither drained nor grown, though the limit has.
  if (now - std::max(slack_at_, full_at_) > kShortQueueMax) {
    own_.queueing += standing_queue();
    slack_at_ = now;
  }
  const Duration unmet = now - std::max(full_at_, probe_filled_at_);
  if (doubt_ && unmet > kSwing) drop_doubted_limit();
  if (limit_ > 0 && unmet > (cannot_probe ? kLimitFresh : kLimitKept)) proven_ = std::exchange(limit_, 0);
  gain_ = now - full_at_ > kLimitFresh ? kGainWhenStale : 1;
  advance(reading.demand, sent, loss);
}

/// Takes a sample, and returns the loss that the paths' own does not explain.
double LinkLimit::weigh(const Evidence& evidence, std::uint64_t bytes_sent, Instant now) {
  const auto is_lossy = [&] { return evidence.loss > own_.loss + std::max(kLossTolerance, own_.loss / 3); };
  lossy_reviews_ = is_lossy() ? lossy_reviews_ + 1 : 0;
  // Sending more again has made more loss, so it was the link after all.
  if (lossy_reviews_ == kLossyReviewsToStand && now - excused_at_ < kProbation) own_ = own_before_;
  if (!is_lossy() && !spell_) own_.loss += (std::min(evidence.loss, kOwnLossMax) - own_.loss) / 32;
  longest_queue_.note(std::min(evidence.queueing, std::exchange(last_queue_, evidence.queueing)), now);
  const Duration seen = trouble_.is_excused ? longest_queue_.at(now) : evidence.queueing;
  own_.queueing -= std::max(own_.queueing - seen, Duration{}) / 8;

  samples_[++newest_ % samples_.size()] = {now, static_cast<double>(bytes_sent),
                                           std::max(evidence.queueing - own_.queueing, Duration{})};
  if (std::chrono::abs(queueing() - steady_queue_) > kJitter) {
    steady_queue_ = queueing();
    steady_since_ = now;
  }
  tight_ = standing_queue() > kQueueBegun || lossy_reviews_ >= kLossyReviewsToStand;
  return is_lossy() ? (evidence.loss - own_.loss) / (1 - own_.loss) : 0;
}

Duration LinkLimit::standing_queue() const {
  Duration least = at(0).queueing;
  for (std::size_t age = 1; age < kReviewsToStand; ++age) least = std::min(least, at(age).queueing);
  return least;
}

double LinkLimit::bytes_sent_by(Instant when) const {
  std::size_t age = 1;
  while (age + 1 < samples_.size() && at(age).at > when) ++age;
  const Sample& before = at(age);
  const Sample& after = at(age - 1);
  const double share = std::clamp(to_seconds(when - before.at) / to_seconds(after.at - before.at), 0.0, 1.0);
  return before.bytes_sent + share * (after.bytes_sent - before.bytes_sent);
}

/// The queue is first in, first out: all that was sent before its newest arrival has left it too.
double LinkLimit::rate_heard_of() const {
  const auto heard_by = [&](const Sample& sample) {
    return bytes_sent_by(sample.at - kEvidenceAge - sample.queueing);
  };
  const Sample& first = at(kReviewsPerRate);
  return std::max(heard_by(at(0)) - heard_by(first), 0.0) / to_seconds(at(0).at - first.at);
}

void LinkLimit::back_off(const Reading& reading, double loss, Instant now) {
  if (!spell_) spell_ = {limit_};
  if (limit_ == 0 || (!trouble_.is_excused && now - full_at_ > kSwing))
    trouble_ = {now, 0, trouble_.is_excused && own_.queueing > kQueueBegun};
  // Sending more again has made a longer queue, so it was ours after all.
  if (trouble_.since == excused_at_ && std::exchange(trouble_.is_excused, false)) own_ = own_before_;
  if (!doubt_ && !was_surely_full_lately()) doubt_ = {limit_};
  if (doubt_ && ++doubt_->full_reviews >= kFullReviewsToBeSure) doubt_.reset();
  if (!doubt_) surely_full_at_ = now;
  const Passage passage{rate_heard_of(), 1 - loss};
  const double delivered = passage.sent * passage.share;
  // A link that fills at once hides its rate behind the leap in delay, so the limit falls by steps.
  const double before = limit_ > 0 ? limit_ : std::min(reading.demand, kFirstGuessMax * delivered);
  limit_ = limit_when_full_ = std::max(before + (delivered - before) / 3, 1.0);
  gain_ = std::clamp(1 - to_seconds(queueing() - kQueueBegun) / to_seconds(kDrainTime), kGainMin,
                     loss > 0 ? kGainInLoss : 1);
  clear_reviews_ = 0;
  full_at_ = now;
  if (queueing() > kQueueFlooded) flooded_at_ = now;

  const bool is_steady = is_futile(reading, passage, now);
  // A link that we fill ourselves does so at the same rate each time. Another sender's queue, or a route that
  // wavers, comes back however little is sent.
  const bool is_bearable = loss == 0 && !spell_->overflowed && longest_queue_.at(now) < kQueueBearable;
  trouble_.most = is_bearable ? std::max(trouble_.most, limit_) : 0;
  const bool keeps_coming = limit_ < kFutileBelow * trouble_.most && queueing() >= at(1).queueing &&
                            now - trouble_.since > kProbation;
  if (!is_steady && !keeps_coming) return;
  own_before_ = own_;
  excused_at_ = now;
  if (is_steady) {
    own_ = {own_.queueing + queueing(), std::min(own_.loss + loss * (1 - own_.loss), kOwnLossMax)};
    limit_ = limit_when_full_ = spell_->limit_before;
  } else {
    own_.queueing = longest_queue_.at(now);
    trouble_ = {now, 0, true};
  }
  gain_ = 1;
  lossy_reviews_ = 0;
  samples_[newest_ % samples_.size()].queueing = {};
  spell_.reset();
}

/// A queue moves when less is sent, and a full buffer loses less. A path's own delay and loss stay as they
/// are.
bool LinkLimit::is_futile(const Reading& reading, const Passage& passage, Instant now) {
  Spell& spell = *spell_;
  const bool lossy = passage.share < 1;
  const bool overflows = lossy && queueing() > kQueueFull;
  spell.overflowed = spell.overflowed || overflows;
  if (now - steady_since_ < kSettling) {
    spell = {spell.limit_before, spell.overflowed};
    return false;
  }
  if (passage.sent > spell.most.sent) spell.most = passage;
  spell.exhausted_since = reading.exhausted ? std::min(spell.exhausted_since, now) : kNever;
  const Duration patience = overflows ? kOverflowMax : spell.overflowed ? kBrimmingMax : kSettling;
  // No path that is worth sending on loses half by itself.
  if (passage.share < 1 - kOwnLossMax || now - steady_since_ < patience) return false;
  if (!lossy && limit_ < kFutileBelow * spell.most.sent) return true;
  // Had the link been full, the share that gets through would have risen by as much as the rate has fallen.
  if (const double fall = passage.sent / spell.most.sent; fall < kFutileBelowInLoss)
    return passage.share * std::sqrt(fall) < spell.most.share;
  return !overflows && now - spell.exhausted_since >= kExhaustedMax;
}

/// Frames that are being thinned try a higher limit by themselves.
void LinkLimit::advance(double demand, double sent, double loss) {
  const bool waits = tight_ && at(0).at - std::max(slack_at_, full_at_) < kShortQueueWait;
  if (limit_ == 0) {
    proven_ = std::max(proven_, demand);
  } else if (limit_ >= demand * (gain_ > 1 ? 1 : 1 + kOvershoot)) {
    // The demand leaps about while matches move, and the limit must not start its climb afresh each time.
    clear_reviews_ = std::max(clear_reviews_ - 1, 0);
  } else if (!waits && loss == 0 && sent > kUsedToGrow * limit_) {
    limit_ = std::min(limit_ + demand * kGrowth * ++clear_reviews_, demand * (1 + kOvershoot));
    if (limit_ < demand * (1 + kOvershoot) || sent < kLifted * limit_when_full_) return;
    // Whatever narrowed the link is over, so what was known of it before holds again.
    if (doubt_) return drop_doubted_limit();
    proven_ = limit_;
    limit_ = limit_probed_ > limit_ ? limit_probed_ : 0;
    if (limit_ == 0) untried_until_ = at(0).at + kUntriedMax;
  }
}

double LinkLimit::allowed() const {
  return limit_ > 0 && probe_ ? std::max(limit_ * gain_, probe_->rate) : limit_ * gain_;
}

double LinkLimit::sure_limit() const {
  if (!doubt_) return limit_;
  return doubt_->limit_before > 0 ? std::max(doubt_->limit_before, limit_) : 0;
}

void LinkLimit::drop_doubted_limit() {
  // Proving little has it probe, in case there was something in it.
  if (limit_ > 0) proven_ = limit_;
  limit_ = limit_when_full_ = sure_limit();
  doubt_.reset();
}

void LinkLimit::forget_if_unreached() {
  if (probe_ || limit_ <= kLifted * use_) return;
  proven_ = std::exchange(limit_, 0);
  limit_probed_ = 0;
  doubt_.reset();
}

double LinkLimit::proven() const {
  if (sure_limit() > 0) return sure_limit();
  // What a probe sent one doubling ago has been heard of by now.
  return probe_ ? std::max(proven_, probe_->rate / 2) : proven_;
}

void LinkLimit::probe(double extra, Instant now) {
  // Frames that are still thinned would stay so until it ended.
  if (probe_ || tight_ || now < blind_until_ || (doubt_ && limit_ > 0 && limit_ < use_)) return;
  if (doubt_ && doubt_->limit_before > 0) drop_doubted_limit();
  // What was proven long ago may be far beyond what the link now allows, and then nothing would be heard.
  const double proven_part = std::min(kProbeFrom * proven(), kProbeRangeMax * use_);
  const double first = std::max({use_, proven_part, limit_ > 0 ? 0 : extra / kProbeRangeMax});
  // Frames leave in bursts, so a link that is half full has a short queue already, and a probe that stopped
  // at that would find too low a limit.
  probe_ = {std::min(first, use_ + extra), use_ + extra, now, standing_queue()};
}

Duration LinkLimit::probe_doubling() const {
  const auto is_near = [&](double rate) {
    return rate > kLoweredByProbe * limit_ && rate < kLifted * limit_;
  };
  const bool near_limit =
      use_ > kCautiousUse * limit_ && (doubt_ || is_near(limit_probed_)) && is_near(probe_->rate);
  return kProbeDoubling * (near_limit || queueing() > kQueueHinted ? kCautiousDoublings : 1);
}

std::size_t LinkLimit::padding_due(std::uint64_t bytes_sent, Instant now) {
  if (!probe_ || probe_->ended != kNever) return 0;
  Probe& probe = *probe_;
  const double elapsed = to_seconds(now - std::exchange(probe.paced_at, now));
  probe.rate = std::min(probe.rate * std::exp2(elapsed / to_seconds(probe_doubling())), probe.top);
  if (probe.rate == probe.top) probe.topped = std::min(probe.topped, now);
  // What could not go in its time is not made up, since a burst would be a queue of its own.
  const auto sent = static_cast<double>(bytes_sent);
  const double slack = std::max(probe.rate * to_seconds(kProbeSlack), 2.0 * kDatagramBytesMax);
  probe.bytes_due =
      std::min((probe.bytes_due > 0 ? probe.bytes_due : sent) + probe.rate * elapsed, sent + slack);
  return static_cast<std::size_t>(std::max(probe.bytes_due - sent, 0.0));
}

/// The rate at which the recent traffic would have made such a queue, and no longer one, in any `span`
/// reviews or more.
double LinkLimit::rate_that_queues(Duration queue, std::size_t span) const {
  double rate = 0;
  for (std::size_t last = 0; last < kReviewsPerProbe; ++last) {
    for (std::size_t first = last + span; first <= kReviewsPerProbe; ++first) {
      rate = std::max(rate, (at(last).bytes_sent - at(first).bytes_sent) /
                                to_seconds(at(last).at - at(first).at + queue));
    }
  }
  return rate;
}

void LinkLimit::follow_probe(double loss, Instant now) {
  Probe& probe = *probe_;
  // A queue that has gone by itself was not usual, and must not hide the beginning of the probe's own.
  probe.usual_queueing = std::min(probe.usual_queueing, std::max(at(0).queueing, at(1).queueing));
  // A short queue must show in two reviews in a row, which jitter seldom spoils.
  const Duration added = at(0).queueing - probe.usual_queueing;
  const Duration added_before = at(1).queueing - probe.usual_queueing;
  if (std::min(added, added_before) > kQueueBegun || added > kQueueFull)
    probe.worst_queueing = std::max({probe.worst_queueing, added, added_before});
  if (added > kQueueBegun) probe.rate *= kProbeEased;
  probe.worst_loss = std::max(probe.worst_loss, loss);
  if (now - probe.topped >= kProbeHeld || probe.worst_queueing > Duration{} || loss > 0)
    probe.ended = std::min(probe.ended, now);
  // What it sent one doubling ago has been heard of, and that was well past the limit.
  if (probe.ended == kNever && !doubt_ && limit_ > 0 && probe.rate / 2 > kLifted * limit_)
    proven_ = std::exchange(limit_, 0);
  const bool drained = added <= kQueueBegun && loss == 0;
  if (now - probe.ended >= (drained || limit_ > 0 ? kProbeAnswered : kProbeDrained))
    conclude_probe(drained, now);
}

void LinkLimit::conclude_probe(bool drained, Instant now) {
  const Probe probe = *std::exchange(probe_, std::nullopt);
  const bool filled = probe.worst_queueing > Duration{} || probe.worst_loss > 0;
  const double carried = (filled ? rate_that_queues(probe.worst_queueing, kReviewsPerRate)
                                 : rate_that_queues(kQueueBegun, kReviewsToProve)) *
                         (1 - probe.worst_loss);
  if (filled) {
    probe_filled_at_ = now;
    const bool is_news = sure_limit() == 0 && carried > kSameLimit * limit_;
    doubt_ = is_news ? std::optional(Doubt{}) : std::nullopt;
    // Frames' own bursts can end a probe early, so one probe lowers a known limit only a little.
    const bool was_short = probe.worst_queueing <= kQueueFull && probe.worst_loss == 0;
    limit_ = std::max({carried, use_, limit_ * (was_short ? kLoweredByShortQueue : kLoweredByProbe)});
    if (is_news && drained)
      probe_ = {std::max(use_, kProbeFrom * limit_), probe.top, now, probe.usual_queueing};
  } else {
    if (doubt_) drop_doubted_limit();
    proven_ = std::max(limit_ > 0 ? limit_ : proven_, carried);
    limit_ = limit_ == 0 || carried > kAmple * use_ ? 0 : proven_;
  }
  if (!doubt_) untried_until_ = kLongAgo;
  limit_probed_ = sure_limit();
  limit_when_full_ = limit_;
}

}  // namespace tw
