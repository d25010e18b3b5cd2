// Looks after our disk: checks it for rot, keeps its calendar, and tells the others how it is.
#pragma once

#include "control/repair/repair.h"
#include "control/results/growth.h"

namespace tw::control {

class Upkeep {
 public:
  Upkeep(Context& context, Watch& watch, const Repair& repair)
      : context_(context), watch_(watch), repair_(repair) {}

  void on(RelayId from, const Beacon& beacon, Instant arrival);
  /// As in ControlPlane::reload().
  std::optional<Refusal> check_retention(const Mesh& next, bool given_up);
  /// By the operator's reload. The mesh changes for other reasons too.
  void note_file_taken(const Mesh& next);
  void mesh_changed();
  /// Returns whether our calendar has jumped.
  bool review_calendar();
  void beat();

  [[nodiscard]] bool is_disk_full() const { return space_.low && space_.free_bytes == 0; }
  /// As of the last second or so. Call it once the recordings' figures are in.
  void describe(reply::Status& status) const;

 private:
  [[nodiscard]] Disks::State state() const;
  [[nodiscard]] Calendar::Terms terms() const;
  void note_expiry();
  void review_line();
  void review_past();
  void take_stock();
  void scrub();

  Context& context_;
  Watch& watch_;
  const Repair& repair_;
  std::optional<Calendar::Terms>
      longer_terms_;  ///< Since a file was refused for want of its `expired_through`.
  std::uint64_t count_ = 0;
  store::Space space_;
  Growth growth_;
  std::vector<Slot> to_scrub_;
  bool dates_fixed_ = false;
  bool past_mislaid_ = false;
  bool line_reviewed_ = false;  ///< Since the start, or the last file.
  bool busy_ = false;           ///< Taking stock, or scrubbing.
  Instant count_at_ = kLongAgo;
  Instant scrub_at_ = kLongAgo;
  Duration scrub_gap_{};
  Instant scrub_round_at_ = kLongAgo;
};

}  // namespace tw::control
