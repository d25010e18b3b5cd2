// How much more this relay can take, from what its threads have measured.
#pragma once

#include <bitset>
#include <vector>

#include "control/context.h"

namespace tw::control {

class Capacity {
 public:
  explicit Capacity(const Context& context);

  void on(PortIndex port, report::Load load);

  /// The least loaded thread, which is charged for one more match at once. Nothing if there is no room,
  /// unless the match is pinned here.
  [[nodiscard]] std::optional<PortIndex> admit(bool pinned);

  [[nodiscard]] RelayLoad load() const;
  [[nodiscard]] std::bitset<256> shedding() const;
  /// Every thread has reported, well after `since`, that it holds no seat.
  [[nodiscard]] bool is_empty(Instant since) const;
  [[nodiscard]] std::vector<report::Load> reports() const;

 private:
  struct Lane {
    report::Load last;
    Instant reported_at = kLongAgo;
    std::uint32_t ordered = 0;  ///< Matches founded since then.
    double busy = 0;            ///< Smoothed over a few reports.
    double mean_work = 0;       ///< This and the next are smoothed over seconds. Their ratio is a cost.
    double mean_weight = 0;
    double mean_joined = 0;  ///< The part of that weight whose players have come.
    double peak_cost = 0;    ///< The most that a match has cost lately, while the thread was well loaded.
    Instant overloaded_since = kNever;
  };

  [[nodiscard]] double match_cost() const;
  [[nodiscard]] double reserve(double cost) const;
  [[nodiscard]] static double committed(const Lane& lane, double cost);

  const Context& context_;
  std::vector<Lane> lanes_;  ///< By port, from 1.
};

}  // namespace tw::control
