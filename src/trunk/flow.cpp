#include "trunk/flow.h"

#include <numeric>
#include <utility>

namespace tw {
namespace {

/// One trunk carries many players' frames, so it wins a rate back faster than one player's path would.
constexpr congestion::Tuning kTuning{.queue_target = 30ms,
                                     .stall_allowance = 80ms,
                                     .loss_tolerance = 0.1F,
                                     .window_min_bytes = 32'000,
                                     .rate_min = 16'000,
                                     .even_growth = 15,
                                     .clean_trial_max = 300ms};

/// Requests thin out while they go unanswered, so that those remembered span any round trip.
constexpr Duration kRequestGapMin = 10ms;
constexpr Duration kRequestGapMax = 100ms;
constexpr int kWaitPerRequestGap = 32;
constexpr std::uint32_t kUnrequestedBytesMax = kTuning.window_min_bytes / 2;
constexpr std::uint32_t kNumberMask = TrunkReceipt::kNumberMask;

/// Under a rate, frames may run this far ahead of it, which leaves nothing for the classes after them.
constexpr Duration kFramesAhead = 40ms;
/// With no queue. A full link thins frames as far.
constexpr Duration kSkippedMax = 100ms;
/// A longer queue may be on the receiver's way in, which all its peers would be repeating themselves into.
constexpr Duration kQueueForSpareMax = 60ms;
constexpr Duration kBasePeriod = 30s;
/// What was lost in a longer silence was lost to an outage, and says nothing of a full link.
constexpr Duration kSilenceMax = 100ms;
/// A trunk on a full link rests, and then sends only a dozen in the time that is judged.
constexpr std::int32_t kDatagramsToJudgeLoss = 8;
/// Whoever reads the evidence allows for this much.
constexpr Duration kJitterOrdinary = 2ms;
constexpr int kDatagramsPerMean = 32;

}  // namespace

Flow::Flow() : controller_(kTuning) {}

bool Flow::admits(Traffic traffic, Instant now) {
  if (traffic < Traffic::kFrames || controller_.may_send(now))
    return traffic != Traffic::kSpare ||
           (controller_.rate_limit() == 0 && figures().queueing < kQueueForSpareMax);
  return traffic == Traffic::kFrames && !controller_.is_stalled() &&
         controller_.ready_at() < now + kFramesAhead;
}

/// The rate is a guess. Behind a queue that comes and goes by itself, each trial begins from what the last
/// one left, until hundreds of players share the least rate. So it holds nobody back for much longer than the
/// queue that it is there to shorten. If that queue is ours, it grows until they wait long enough.
bool Flow::admits_frames(Duration waited, Instant now) {
  return admits(Traffic::kFrames, now) ||
         (!controller_.is_stalled() && waited >= kSkippedMax + figures().queueing);
}

bool Flow::needs_receipt() const {
  return last_mark_.bytes - requested_bytes_ > kUnrequestedBytesMax;
}

void Flow::request(std::uint64_t number, Instant now) {
  if (requests_made_ - first_open_ == requests_.size()) ++first_open_;
  requests_[requests_made_++ % requests_.size()] = {last_mark_,
                                                    static_cast<std::uint32_t>(number & kNumberMask)};
  requested_bytes_ = last_mark_.bytes;
  const Duration waited = now - requests_[first_open_ % requests_.size()].mark.sent;
  next_request_ = now + std::clamp(waited / kWaitPerRequestGap, kRequestGapMin, kRequestGapMax);
}

void Flow::confirm(const TrunkReceipt& receipt, std::uint64_t peer_run, Instant arrival) {
  std::uint32_t at = first_open_;
  while (at != requests_made_ && requests_[at % requests_.size()].number != receipt.number) ++at;
  if (at == requests_made_) return;
  first_open_ = at + 1;
  const congestion::Mark mark = requests_[at % requests_.size()].mark;
  const auto held = std::chrono::duration_cast<Duration>(TrunkReceipt::Held{receipt.held});
  controller_.confirmed(mark, held, arrival);

  const TrunkReceipt last = std::exchange(last_receipt_, receipt);
  if (std::exchange(peer_run_, peer_run) == peer_run) {
    const auto all = static_cast<std::int32_t>((receipt.number - last.number) & kNumberMask);
    const std::int32_t arrived = static_cast<std::uint16_t>(receipt.arrived - last.arrived);
    if (arrival - outward_.counted < kSilenceMax) {
      const std::int32_t lost = all - arrived - overcounted_;
      overcounted_ = std::max(-lost, 0);
      controller_.count(arrived, std::max(lost, 0));
    }
    outward_.add(all, all - arrived, arrival);
  }
  // A clock that jumped must not pass for a shorter route.
  if (const Duration trip = arrival - mark.sent - held; trip > Duration{}) time(trip, arrival);
}

void Flow::time(Duration round_trip, Instant now) {
  if (now - least_since_ > kBasePeriod) {
    least_ = {kUnknown, least_[0]};
    least_since_ = now;
  }
  least_[0] = std::min(least_[0], round_trip);
  latest_ = std::exchange(latest_is_told_, false) ? round_trip : std::min(latest_, round_trip);
  timed_at_ = now;
}

void Flow::hear(std::int64_t missing, Instant arrival) {
  const auto lost = static_cast<std::int32_t>(std::clamp<std::int64_t>(missing, -1, kNumberMask));
  inward_.add(lost + 1, lost, arrival);
  disorder_.hear(missing, arrival);
}

void Flow::Disorder::hear(std::int64_t missing, Instant arrival) {
  const std::int64_t number = next_number_ + missing;
  next_number_ = std::max(next_number_, number + 1);
  mean_of_all_ -= mean_of_all_ / kDatagramsPerMean;
  if (missing > 0) leaps_[leap_count_++ % leaps_.size()] = {number, arrival};
  if (missing >= 0) return;
  Instant overtaken = arrival;
  for (const Leap& leap : leaps_) {
    if (leap.number > number) overtaken = std::min(overtaken, leap.arrival);
  }
  const Duration late = std::clamp(arrival - overtaken - kJitterOrdinary, Duration{}, kSilenceMax);
  mean_of_all_ += late / kDatagramsPerMean;
  mean_of_overtaken_ += (late - mean_of_overtaken_) / (late > mean_of_overtaken_ ? 2 : 8);
}

/// A datagram is overtaken by only a part of its delay, the less the sparser they are.
/// But a rare straggler explains little, since queues are judged by the quickest.
Duration Flow::Disorder::jitter() const {
  return std::min(2 * mean_of_overtaken_, 8 * mean_of_all_);
}

void Flow::Losses::add(std::int32_t all, std::int32_t lost, Instant now) {
  if (now - std::exchange(counted, now) >= kSilenceMax) return;
  counts[0].all += all;
  counts[0].lost += lost;
}

double Flow::Losses::turn_over() {
  const LossCount sum = std::reduce(counts.begin(), counts.end());
  std::shift_right(counts.begin(), counts.end(), 1);
  counts[0] = {};
  is_judged = sum.all >= kDatagramsToJudgeLoss;
  return is_judged ? std::max(sum.lost, 0) / static_cast<double>(sum.all) : 0;
}

TrunkFigures Flow::figures() const {
  if (latest_ == kUnknown) return {.stalled = controller_.is_stalled()};
  return {base(), std::max(latest_ - base(), Duration{}), controller_.loss(), controller_.is_stalled()};
}

std::optional<Evidence> Flow::testify(Instant now) {
  const double loss = std::max(outward_.turn_over(), inward_.turn_over());
  latest_is_told_ = true;
  if (now - timed_at_ > kSilenceMax) return std::nullopt;
  const Duration jitter = (jitter_ms() + last_receipt_.jitter_ms) * 1ms;
  return Evidence{std::max(figures().queueing - jitter, Duration{}), loss};
}

}  // namespace tw
