#include "client/input_clock.h"

#include <numeric>
#include <span>
#include <utility>

#include "protocol/terms.h"

namespace tw::client {
namespace {

/// Covers what the samples are too few to show.
constexpr Duration kGuard = 2ms;
constexpr Duration kJitterGuess = 8ms;
constexpr std::size_t kSamplesForJitter = 16;

/// A change this large is a new route or a slipped match clock, and is followed at once.
constexpr Duration kStep = 40ms;
/// Noise can delay many inputs in a row, but cannot hurry them.
constexpr int kHurriedForStep = 3;
constexpr int kDelayedForStep = 10;

/// While it glides, a tick is longer or shorter by at most one part in this many.
constexpr int kGlideRatio = 16;
constexpr unsigned kHeadsForGuess = 30;
/// A round trip that is overrated by this much still gets no input refused as too far ahead. After a
/// slip, a greater rise may be the standstill that the probes sat out, and is believed only by degrees.
constexpr Duration kHarmlessError = 200ms;
constexpr int kHeadsPerPeriodOfRise = 4;

/// What would be at `rank` if they were sorted, which is between `least` and `most`. It halves that range
/// until just `rank` values are below it. std::nth_element mispredicts so often that it is far slower.
template <std::size_t N>
std::int32_t at_rank(const std::array<std::int32_t, N>& values, std::size_t rank, std::int32_t least,
                     std::int32_t most) {
  for (std::uint32_t below_least = 0; below_least < rank && least < most;) {
    const std::int32_t middle = std::midpoint(most, least);
    std::uint32_t below = 0;
    for (const std::int32_t value : values) below += value < middle ? 1 : 0;
    const bool is_above = below <= rank;
    least = is_above ? middle : least;
    below_least = is_above ? below : below_least;
    most = is_above ? most : middle - 1;
  }
  for (const std::int32_t value : values) most = std::min(most, value < least ? INT32_MAX : value);
  return most;
}

}  // namespace

void InputClock::start(Instant origin, Tick first_tick, Instant now) {
  reset(origin);
  next_ = std::max(first_tick, rate_.tick_at(now - send_origin_) + 1);
  wait_from_ = std::max(now, send_origin_ + rate_.time_of(next_)) + patience();
}

void InputClock::take_first_round_trip(Duration rtt, Tick first_tick, Instant now) {
  usual_rtt_ = std::min(rtt, kRoundTripMax);
  if (rtt > kHarmlessError) doubt_ = {now + usual_rtt_, first_tick};
}

void InputClock::reset(Instant origin) {
  origin_ = origin;
  jitter_ = kJitterGuess;
  sample_count_ = 0;
  strays_ = 0;
  unled_heads_ = 0;
  head_origin_ = kNever;
  send_origin_ = target();
}

Duration InputClock::patience() const {
  return rate_.time_of(Tick{kOpenInputsMax});
}

Duration InputClock::target_lead() const {
  if (fixed_lead_) return *fixed_lead_;
  return std::min(kGuard + jitter_ + std::max(long_game_delay_ - usual_game_delay_, Duration{}), kLeadMax);
}

void InputClock::take_lead(Tick tick, Instant sent, Duration lead) {
  if (sent < slipped_at_) return;  // It may have been measured by the clock as it was.
  // So was this: a match's clock slips before it gets so far past its head.
  if (rate_.time_of(tick) - lead > rate_.time_of(head_) + patience()) return;
  guessing_ = false;
  unled_heads_ = 0;
  head_origin_ = kNever;

  const Instant origin = sent + lead - rate_.time_of(tick);
  const Duration far = kStep + 2 * jitter_;
  if (origin > origin_ + far) {
    strays_ = std::max(strays_, 0) + 1;
  } else if (origin < origin_ - far) {
    strays_ = std::min(strays_, 0) - 1;
  } else {
    strays_ = 0;
  }
  if (strays_ >= kHurriedForStep || strays_ <= -kDelayedForStep) reset(origin);
  add_sample(origin);
}

void InputClock::add_sample(Instant origin) {
  samples_[sample_count_++ % kSamplesKept] = origin;
  if (sample_count_ < kSamplesForJitter || sample_count_ % kSamplesPerSummary == 0) summarise();
}

void InputClock::summarise() {
  const std::span kept = std::span(samples_).first(std::min(sample_count_, kSamplesKept));
  // Offsets from the old median are small enough to be compared several at once.
  std::array<std::int32_t, kSamplesKept> offsets_ns{};
  offsets_ns.fill(INT32_MAX);
  std::ranges::transform(kept, offsets_ns.begin(), [this](Instant sample) {
    return static_cast<std::int32_t>(std::clamp<Duration>(sample - origin_, -2s, 2s).count());
  });
  std::int32_t least = INT32_MAX;
  std::int32_t most = INT32_MIN;
  for (const std::int32_t offset : std::span(offsets_ns).first(kept.size())) {
    least = std::min(least, offset);
    most = std::max(most, offset);
  }
  const std::int32_t median_ns = at_rank(offsets_ns, kept.size() / 2, least, most);
  const Duration median{median_ns};
  origin_ += median;
  if (kept.size() < kSamplesForJitter) return;
  jitter_ = median - Duration{at_rank(offsets_ns, kept.size() / 20, least, median_ns)};
  // Where delays differ by over a tick, the slowest datagrams are overtaken and their leads never reported.
  jitter_ += std::max(jitter_ - rate_.period() / 2, Duration{});
}

void InputClock::take_head(Tick head, Instant arrived, Duration rtt, bool held_back) {
  head_ = head;
  rtt = std::min(rtt, kRoundTripMax);
  const Duration rtt_after_slip = std::min(rtt, usual_rtt_ + kHarmlessError);
  usual_rtt_ = std::min(rtt, usual_rtt_ + rate_.period() / kHeadsPerPeriodOfRise);
  const Instant seen = arrived - rate_.time_of(head);
  // An early input loses nothing.
  const Instant seen_at_best = held_back ? seen - kRewindWindow : seen;
  if (doubt_) {
    if (rtt > kHarmlessError && arrived < doubt_->until) return;
    return start(seen - rtt, std::exchange(doubt_, std::nullopt)->first_tick, arrived);
  }
  const Duration silence = arrived + patience() - std::exchange(wait_from_, arrived + patience());
  const bool may_have_slipped = silence + kStep > rate_.time_of(Tick{} + kOutageTicksMax);
  if (may_have_slipped && seen_at_best - rtt_after_slip > origin_ + kStep) {
    guessing_ = true;
    slipped_at_ = arrived;
    return reset(seen_at_best - rtt_after_slip);
  }
  if (guessing_ && seen_at_best - rtt_after_slip < origin_) return reset(seen_at_best - rtt_after_slip);
  // No tick can be simulated and back here before its deadline.
  if (seen < origin_ - kStep) return reset(seen - rtt);

  // A clock that was set back has no tick to give for a while. Leads are then missing for no fault of its
  // own, and a head is worth less than the last of them: `rtt` may date from a queue that has gone.
  if (send_origin_ + rate_.time_of(next_) > arrived + rate_.period() + kStep) return;
  head_origin_ = std::min(head_origin_, seen_at_best - rtt);
  if (++unled_heads_ < kHeadsForGuess) return;
  // The heads of a player who sends nothing may be held back by a window. If they are not, its next input is
  // only early, and that one's lead sets the clock.
  const Duration held_back_max = rate_.time_of(Tick{window_ticks(rate_.per_second())}) + kStep;
  if (head_origin_ < origin_ - rate_.period() || head_origin_ > origin_ + held_back_max) reset(head_origin_);
  unled_heads_ = 0;
  head_origin_ = kNever;
}

/// The usual delay follows the median, by nudges. A delay that the game's ordinary frame explains will come
/// again, so the long one takes it at once; a hitch only nudges it.
void InputClock::note_game_delay(Duration delay) {
  usual_game_delay_ += std::clamp<Duration>(delay - usual_game_delay_, -100us, 100us);
  const bool ordinary = frame_ <= usual_frame_ * 9 / 8 && delay <= frame_;
  long_game_delay_ += std::clamp<Duration>(delay - long_game_delay_, -20us, ordinary ? kLeadMax : 500us);
}

std::optional<Tick> InputClock::take_tick(Instant now) {
  if (now > asked_at_) {
    frame_ = now - std::exchange(asked_at_, now);
    usual_frame_ += std::clamp<Duration>(frame_ - usual_frame_, -500us, 500us);
  }
  if (now < next_tick_at()) return std::nullopt;
  const Duration delay = now - next_tick_at();
  note_game_delay(delay);

  // An input for a tick that is most of a window old would only be refused.
  const Duration useful = kRewindWindow * 2 / 3;
  const Tick tick = delay > useful ? rate_.tick_at(now - useful - send_origin_) + 1 : next_;
  if (send_origin_ + rate_.time_of(tick) > wait_from_) {
    next_ = rate_.tick_at(wait_from_ - send_origin_) + 1;
    return std::nullopt;
  }
  next_ = tick + 1;

  const Duration error = target() - send_origin_;
  const Duration glide = rate_.period() / kGlideRatio;
  send_origin_ += std::chrono::abs(error) > kStep ? error : std::clamp(error, -glide, glide);
  return tick;
}

}  // namespace tw::client
