// Measures a shard's load, and decides what to give up when there is too much of it.
#pragma once

#include <array>
#include <vector>

#include "shard/match_table.h"

namespace tw {

/// Second paths go first, then the frame rate of the costliest matches. The control plane, told the
/// load, refuses new matches and moves running ones. If reading alone is too much, players' datagrams are
/// thinned: each repeats the inputs of those before it.
class Governor {
 public:
  Governor(ShardContext& context, MatchTable& matches, std::uint64_t egress_bytes_per_s, Instant now)
      : context_(context),
        matches_(matches),
        egress_budget_(static_cast<double>(egress_bytes_per_s)),
        period_start_(now) {}

  /// How one turn of the shard went.
  struct Turn {
    Duration slept;
    Duration reading;
    Duration behind;  ///< How long the oldest unread datagram or unserved tick had waited at its end.
  };
  /// Reviews the load and reports it, once each report::kLoadPeriod.
  void account(const Turn& turn, Instant now);

  void probe_link(const order::ProbeLink& /*order*/) {}

  /// A clock for a new match. Light loads share few beats, which makes for fuller trunk datagrams, and
  /// heavy ones spread over all.
  [[nodiscard]] MatchClock clock_for_new_match(std::int64_t tick_rate, Instant now);

 private:
  void thin_inputs(Duration period);
  void take_stock(report::Load& load);
  /// `pressure` is the load as a share of what the shard may carry; `share` gives one match's part of it at a
  /// stride. Nothing is slowed at a pressure that is `tolerated`.
  void set_strides(double pressure, double tolerated, const auto& share);
  /// What the pressure would be if no match were slowed.
  [[nodiscard]] double unslowed(double pressure, const auto& share) const;

  ShardContext& context_;
  MatchTable& matches_;
  double egress_budget_;
  bool last_period_was_long_ = false;
  Instant period_start_;
  Duration slept_{};
  Duration reading_{};
  Duration least_behind_{};
  double inputs_kept_ = 1;
  std::uint64_t bytes_before_ = 0;
  std::uint64_t late_before_ = 0;
  double busy_ = 0;
  double egress_beyond_ = 0;  ///< The share of the budget that its matches' paces do not account for.
  double time_demand_ = 0;
  std::vector<Authority*> led_;
  std::array<Duration, kBeatsPerCycle> beat_costs_{};
  Duration typical_cost_ = Pace{}.time_per_tick(1);
};

}  // namespace tw
