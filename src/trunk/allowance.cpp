#include "trunk/allowance.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

namespace tw {
namespace {

// In reviews, of which there are 40 a second.
constexpr int kReviewsRising = 14;
constexpr int kReviewsAtTop = 6;
constexpr int kReviewsToArrive = 4;
constexpr int kReviewsToDrain = 12;
constexpr int kReviewsBetweenMin = 20;
constexpr int kReviewsBetweenMax = 2400;
constexpr double kReviewsToBeUsual = 16;

/// Beyond what is usual.
constexpr Evidence kSignOfALimit{5ms, 0.03};
/// So many may only have been overtaken. On a lossy path it is also in standard deviations.
constexpr double kDropsBeyondChance = 5;
constexpr double kSameAllowance = 1.1;
constexpr double kRetriedUpTo = 1.14;
/// Too little for LinkLimit to act on, but an allowance that drops is passed by no more than it loses.
constexpr double kLossToExplain = 0.005;
/// Any machine is allowed the first, and less padding than the second would show nothing.
constexpr double kPlayersWorthProbing = 3000;
constexpr double kPaddingWorthSending = 300;
/// A finding that no probe can reach must not last for good.
constexpr double kRisePerSecond = 0.0001;

bool is_queued(const Evidence& evidence, const Evidence& usual) {
  return evidence.queueing > 2 * usual.queueing + kSignOfALimit.queueing;
}

/// A loss is counted over some tens of datagrams, so the usual one strays by up to about its square root.
bool is_troubled(const Evidence& evidence, const Evidence& usual) {
  return is_queued(evidence, usual) ||
         evidence.loss > usual.loss + 0.7 * std::sqrt(usual.loss) + kSignOfALimit.loss;
}

}  // namespace

void Allowance::review(const Reading& reading, Duration elapsed) {
  is_unexplained_ = reading.was_full || (reading.has_limit && (is_unexplained_ || !last_.has_limit));
  last_ = reading;
  std::shift_right(offered_.begin(), offered_.end(), 1);
  offered_[0] = reading.offered;
  std::shift_right(queueing_.begin(), queueing_.end(), 1);
  queueing_[0] = reading.evidence.value_or(usual_).queueing;
  found_ *= 1 + kRisePerSecond * to_seconds(elapsed);

  if (!reading.evidence) probe_.reset();
  if (probe_ && reading.evidence) return follow_probe(*reading.evidence);
  reviews_since_probe_ = std::min(reviews_since_probe_ + 1, 2 * kReviewsBetweenMax);
  if (is_suspected() && reviews_since_probe_ > 2 * kReviewsBetweenMin) findings_ = 0;
  if (findings_ == 0 && reviews_since_probe_ >= 2 * reviews_between_probes_)
    reviews_between_probes_ = kReviewsBetweenMin;
  if (!reading.evidence) return;
  usual_.loss += (reading.evidence->loss - usual_.loss) / kReviewsToBeUsual;
  usual_all_ += (reading.count.all - usual_all_) / kReviewsToBeUsual;
  usual_lost_ += (reading.count.lost - usual_lost_) / kReviewsToBeUsual;
  usual_.queueing += (reading.evidence->queueing - usual_.queueing) / static_cast<int>(kReviewsToBeUsual);
}

bool Allowance::wants_probe() const {
  if (probe_ || !last_.evidence || last_.affordable < kPaddingWorthSending) return false;
  const bool is_due = reviews_since_probe_ >= reviews_between_probes_;
  const bool is_in_reach = last_.use + last_.affordable > found_;
  // More players are no reason to meet it again, since they would share the drops.
  if (found_with_players() > 0) return is_due && is_in_reach;
  const double growth_borne = last_.affordable * (last_.peers_are_short ? 0.1 : 0.4);
  if (is_suspected() || last_.players > std::max(players_probed_ + growth_borne, kPlayersWorthProbing))
    return true;
  if (proven_ahead().value_or(1) <= 0) return true;
  return is_due && (findings_ > 0 ? is_in_reach : is_unexplained_ || usual_.loss > kLossToExplain);
}

double Allowance::found_with_players() const {
  return had_players_ ? found() : 0;
}

std::optional<double> Allowance::proven_ahead() const {
  if (found() > 0 || last_.players < kPlayersWorthProbing) return std::nullopt;
  if (is_suspected()) return 0;
  return last_.peers_are_short || is_unexplained_ ? std::optional(players_proven_ - last_.players)
                                                  : std::nullopt;
}

double Allowance::padding_to_retry() const {
  return is_suspected() ? first_top_ : found_with_players() > 0 ? padding_to_pass() : 0;
}

double Allowance::padding_to_pass() const {
  return std::pow(kRetriedUpTo, passes_ + 1) * found_ - last_.use;
}

void Allowance::probe() {
  if (probe_ || !last_.evidence || is_troubled(*last_.evidence, usual_)) return;
  // A first finding may be far too low.
  const double top = findings_ > 1 ? std::min(last_.affordable, padding_to_pass()) : last_.affordable;
  if (last_.affordable >= kPaddingWorthSending)
    probe_ = {.from = last_.use, .top = std::max(top, kPaddingWorthSending)};
}

double Allowance::padding() const {
  if (!probe_ || probe_->carried > 0) return 0;
  const double ramp = probe_->top * std::min(probe_->reviews + 1, kReviewsRising) / kReviewsRising;
  return std::max(ramp - probe_->yielded, 0.0);
}

bool Allowance::count_drops() {
  const double all = last_.count.all;
  const double expected = all * std::max(usual_lost_, 0.0) / std::max(usual_all_, 1.0);
  probe_->surplus = std::max(probe_->surplus + last_.count.lost - expected - kSignOfALimit.loss * all, 0.0);
  return probe_->surplus > kDropsBeyondChance * (1 + std::sqrt(expected));
}

void Allowance::follow_probe(const Evidence& evidence) {
  Probe& probe = *probe_;
  probe.troubled = is_troubled(evidence, usual_) ? probe.troubled + 1 : 0;
  ++probe.reviews;
  if (probe.carried > 0) return await_calm();
  probe.loss += (evidence.loss - probe.loss) / kReviewsAtTop;
  if (findings_ > 1)
    probe.yielded = std::max(std::midpoint(probe.yielded, last_.offered - probe.from - padding()), 0.0);
  // One narrow peer would raise the count too, but not the loss that the paths have in common.
  const bool drops = count_drops() && (last_.most_lose || evidence.loss > usual_.loss + kLossToExplain);
  if (drops || probe.troubled >= 2) {
    // The evidence is of the four reviews before the last two, which is a tenth of a second.
    const double offered = std::reduce(offered_.begin() + 2, offered_.end()) / 4;
    const double queued = std::max(to_seconds(queueing_.front() - queueing_.back()), 0.0) / 0.1;
    // An allowance that drops lets a burst through first, so the loss shows only about half of the excess.
    const double kept = std::pow(1 - std::max(evidence.loss - usual_.loss, 0.0), 2);
    probe.carried = std::max(offered * kept / (1 + queued), probe.from);
    probe.reviews = 0;
    probe.met_a_queue = is_queued(evidence, usual_);
  } else if (probe.troubled == 0 && probe.reviews >= kReviewsRising + kReviewsAtTop) {
    conclude_probe(0);
  }
}

/// Nothing has been learned if the trouble outlasts the padding, or if what was missing arrives after all.
/// The least jitter shuffles a snapshot's burst, and dozens of its datagrams are then missing for a review or
/// two.
void Allowance::await_calm() {
  Probe& probe = *probe_;
  probe.surplus += last_.count.lost;
  const bool were_overtaken = !probe.met_a_queue && probe.surplus < 0;
  if (!were_overtaken && probe.troubled == 0 && (probe.met_a_queue || probe.reviews >= kReviewsToArrive))
    return conclude_probe(probe.carried);
  if (!were_overtaken && probe.reviews < kReviewsToDrain) return;
  probe_.reset();
  reviews_since_probe_ = 0;
}

/// `carried` is 0 if it met no limit.
void Allowance::conclude_probe(double carried) {
  const Probe probe = *std::exchange(probe_, std::nullopt);
  reviews_since_probe_ = 0;
  reviews_between_probes_ = std::min(3 * reviews_between_probes_, kReviewsBetweenMax);
  players_probed_ = last_.players;
  if (carried == 0) {
    if (probe.loss < kSignOfALimit.loss || !last_.was_full) {
      players_proven_ = last_.players + probe.top / 2;
      is_unexplained_ = false;
    }
    if (findings_ > 1 && probe.loss > kLossToExplain + usual_.loss) return;
    const double tried = last_.use + probe.top;
    const bool passed = passes_ > 0 || tried > kSameAllowance * found_;
    if (passed && findings_ > 1) reviews_since_probe_ = reviews_between_probes_;
    if (is_suspected() || (passed && ++passes_ == 2)) findings_ = passes_ = 0;
    found_ = std::max(found_, tried / kSameAllowance);
    return;
  }
  passes_ = 0;
  found_ = findings_ > 0 ? std::min(std::midpoint(found_, carried), kSameAllowance * carried) : carried;
  if (findings_ == 0) first_top_ = probe.top;
  had_players_ = last_.players > kPlayersWorthProbing;
  if (++findings_ == 1) reviews_between_probes_ = kReviewsBetweenMin;
}

}  // namespace tw
