#pragma once

#include "lab/mesh/link_drops.h"
#include "lab/mesh/rig.h"
#include "lab/mesh/stall_meter.h"
#include "lab/report/report.h"
#include "lab/shaping/dice.h"
#include "lab/trial/roles.h"

namespace tw::lab {

/// Follows the relays as wholes: their health, their load and what they cost.
class Monitor final : public Directory {
 public:
  Monitor(Circumstances& circumstances, Rig& rig, const Venue& venue, TrialTotals& totals, bool meter_stalls);

  void poll(Instant now);
  void start_timing() { read_cpu(-1); }
  void stop_timing() { read_cpu(1); }
  /// Of all the relays, between those two calls.
  [[nodiscard]] const CpuUse& cpu_use() const { return cpu_use_; }

  /// The relays that a backend's health checks would pass, or all of them if none would.
  [[nodiscard]] std::vector<RelayNumber> healthy() const;
  RelayNumber any_healthy() override;
  RelayNumber healthy_near(City city) override;

  [[nodiscard]] std::vector<double> busy_by_site() const override;

  /// What the veth pairs have dropped.
  [[nodiscard]] LinkDrops::Drops dropped() const { return dropped_; }

 private:
  void note_drops();
  void read_cpu(int sign);
  void note(RelayStatus status);

  Circumstances& around_;
  Rig& rig_;
  TrialTotals& totals_;
  std::optional<StallMeter> stall_meter_;
  LinkDrops link_drops_;
  LinkDrops::Drops dropped_;
  Instant drops_read_ = net::now();
  CpuUse cpu_use_;
  Dice dice_;
  std::vector<RelayStatus> latest_;
  std::vector<Instant> ran_after_;  ///< By relay: its shards have reported work that they did since then.
  Instant next_weighing_;
  bool feed_overflowed_ = false;
};

}  // namespace tw::lab
