#include "control/admission/strain.h"

#include <utility>

namespace tw::control {
namespace {

constexpr double kPressed = 0.7;
constexpr double kOverloaded = 0.92;
constexpr double kOverloadedIfSlowing = 0.75;
/// Longer than the rush of a mass takeover, which ends by itself.
constexpr Duration kOverloadTolerated = 3s;

/// A thread that does not run for this long costs each of its matches a frame.
constexpr Duration kStall = 20ms;
/// Of the seconds remembered. They are far apart, so that matches move only to a machine that is clearly
/// steadier.
constexpr std::size_t kStallsUnsteady = 3;
constexpr std::size_t kStallsTooMany = 10;

/// A relay that has to give matches up again waits twice as long as before, and this much more.
constexpr Duration kWaitStep = 10s;
constexpr Duration kWaitMax = 10min;
/// It starts afresh once it has been open for this long without shedding.
constexpr Duration kForgiven = 5min;

}  // namespace

void Strain::note(std::size_t lane, double use, const report::Load& load, Instant now) {
  Lane& its = lanes_.at(lane);
  its.use = use;
  const bool overloaded = use > (load.slowed > 0 ? kOverloadedIfSlowing : kOverloaded);
  its.overloaded_since = overloaded ? std::min(its.overloaded_since, now) : kNever;
  note_stall(load.longest_wait >= kStall && use < kPressed, now);
  if (load.leading > 0 && (now - its.overloaded_since >= kOverloadTolerated || keeps_stalling()))
    note_shedding(now);
}

void Strain::note_stall(bool stalled, Instant now) {
  const std::int64_t second = now.time_since_epoch() / 1s;
  stalls_ <<= static_cast<std::size_t>(std::max<std::int64_t>(0, second - std::exchange(second_, second)));
  if (stalled) stalls_.set(0);
}

bool Strain::keeps_stalling() const {
  return stalls_.count() >= kStallsTooMany;
}

void Strain::note_shedding(Instant now) {
  if (now > shed_at_ + wait_ + kForgiven) {
    wait_ = {};
  } else if (now > shed_at_ + std::max(wait_, kOverloadTolerated)) {
    wait_ = std::min(2 * wait_ + kWaitStep, kWaitMax);
  }
  shed_at_ = now;
}

Shedding Strain::shedding(Instant now) const {
  Shedding shedding{.stalling = keeps_stalling()};
  for (std::size_t index = 0; index < lanes_.size(); ++index)
    shedding.overloaded[index + 1] = now - lanes_[index].overloaded_since >= kOverloadTolerated;
  return shedding;
}

bool Strain::is_pressed(Instant now) const {
  double use = 0;
  for (const Lane& lane : lanes_) use += lane.use;
  return use > kPressed * static_cast<double>(lanes_.size()) || stalls_.count() >= kStallsUnsteady ||
         now < shed_at_ + wait_;
}

}  // namespace tw::control
