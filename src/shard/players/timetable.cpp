#include "shard/players/timetable.h"

#include <numeric>
#include <span>

#include "protocol/terms.h"

namespace tw {
namespace {

constexpr Duration kAskEvery = 250ms;
constexpr Duration kAnswersLast = 3 * kAskEvery;
constexpr std::uint32_t kAnswersNeeded = 3;
/// As much as a client allows for what its samples are too few to show.
constexpr Duration kTrunkGuard = 2ms;
constexpr std::int64_t kRateMin = 60;

}  // namespace

std::uint32_t Timetable::rate_for(std::int64_t tick_rate) {
  constexpr std::int64_t kSecond = MatchClock::kSecond;
  const std::int64_t rate = std::lcm(tick_rate, kSecond / std::gcd(kSecond, kRewindWindow.count()));
  return static_cast<std::uint32_t>((kRateMin + rate - 1) / rate * rate);
}

bool Timetable::should_ask(Instant now) {
  if (now < asked_at_ + kAskEvery) return false;
  asked_at_ = now;
  return true;
}

void Timetable::hear(RelayId authority, std::uint32_t rate, Instant deadline, Instant now) {
  if (authority != authority_ || rate != earliest_.tick_rate || now > heard_at_ + kAnswersLast) count_ = 0;
  authority_ = authority;
  heard_at_ = now;
  deadlines_[count_++ % deadlines_.size()] = deadline;

  const Duration period = Duration{1s} / rate;
  Duration least{};
  Duration most{};
  for (const Instant other : std::span(deadlines_).first(std::min<std::size_t>(count_, deadlines_.size()))) {
    const Duration offset = ((other - deadline) % period + period + period / 2) % period - period / 2;
    least = std::min(least, offset);
    most = std::max(most, offset);
  }
  earliest_ = {deadline + least - 1s, rate};
  spread_ = most - least;
}

Instant Timetable::next_departure(RelayId authority, Instant now) const {
  if (authority != authority_ || count_ < kAnswersNeeded || now > heard_at_ + kAnswersLast) return kNever;
  const Instant beat = on_the_beat(now + 1ns);
  const Instant deadline = earliest_.due(earliest_.tick_at(beat - spread_) + 1);
  return std::max(beat, last_beat(deadline - kTrunkGuard));
}

}  // namespace tw
