// Looks after our disk: checks it for rot, has it empty what has expired, and tells the others how it is.
#pragma once

#include "control/repair/repair.h"
#include "control/results/growth.h"

namespace tw::control {

class Upkeep {
 public:
  Upkeep(Context& context, Watch& watch, const Repair& repair)
      : context_(context), watch_(watch), repair_(repair) {}

  void on(RelayId from, const Beacon& beacon, Instant arrival);
  void mesh_changed();
  void beat();

  /// As of the last second or so. Call it once the recordings' figures are in.
  void describe(reply::Status& status) const;

 private:
  [[nodiscard]] Disks::State state() const;
  void take_stock();
  void tidy();
  void scrub();

  Context& context_;
  Watch& watch_;
  const Repair& repair_;
  std::uint64_t count_ = 0;
  store::Space space_;
  Growth growth_;
  std::vector<Slot> to_scrub_;
  bool busy_ = false;  ///< Taking stock, or scrubbing.
  Instant count_at_ = kLongAgo;
  Instant tidy_at_ = kLongAgo;
  Instant probe_at_ = context_.now;
  Instant scrub_at_ = kLongAgo;
  Duration scrub_gap_{};
  Instant scrub_round_at_ = kLongAgo;
};

}  // namespace tw::control
