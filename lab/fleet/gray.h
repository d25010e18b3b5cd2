// When a fleet's machines were gray: up, but slow. The lab says so from its own meters, and never a relay.
#pragma once

#include "lab/fleet/tally.h"

namespace tw::lab::fleet {

/// A machine stays gray for this long after its trouble.
inline constexpr Duration kGrayAfter = 10s;

class Grayness {
 public:
  Grayness(const Circumstances& around, const Tally& all);

  /// From each stall of 50 ms, 5 s with a fifth stolen, or slow fault, until kGrayAfter later.
  [[nodiscard]] const Intervals& of_part(std::size_t part) const { return by_part_.at(part); }
  [[nodiscard]] const Intervals& of_relay(RelayNumber relay) const { return by_relay_.at(relay); }
  /// Only the players' own machine excuses a wait of a second, and only for as long as it was gray.
  [[nodiscard]] bool excuses(const Stall& stall, std::size_t part) const;
  /// When the spell began in which the relay was gray then, if it was.
  [[nodiscard]] std::optional<Instant> gray_since(RelayNumber relay, Instant at) const;
  /// Or the fault that struck it, until 2 s after its end.
  [[nodiscard]] std::optional<Instant> unsound_since(RelayNumber relay, Instant at) const;

 private:
  const Circumstances& around_;
  std::map<std::size_t, Intervals> by_part_;
  std::vector<Intervals> by_relay_;
};

/// How much of `interval` they cover.
Duration overlap(const Intervals& intervals, const Interval& interval);

}  // namespace tw::lab::fleet
