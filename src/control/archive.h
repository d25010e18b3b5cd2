// The results on our disk, as other relays' repair sees them. It also checks them for rot, and lets go of
// those that a change of the mesh file has given to other homes, and empties those that have expired.
#pragma once

#include <map>
#include <set>

#include "control/watch.h"

namespace tw::control {

class Archive {
 public:
  Archive(Context& context, const Watch& watch) : context_(context), watch_(watch) {}

  void on(RelayId from, const Survey& survey);
  void on(RelayId from, const Compare& compare);
  void on(RelayId from, const Fetch& fetch);
  void on(RelayId from, const Absorbed& absorbed);
  void mesh_changed() { strays_.clear(); }
  void beat();

  /// As of the last second or so.
  [[nodiscard]] std::uint64_t count() const { return count_; }

 private:
  struct Stray {
    Digest digest = 0;
    std::set<RelayId> absorbed_by;
  };

  [[nodiscard]] Surveyed page_for(RelayId home, const Survey& survey, const store::Summary& summary) const;
  void take_stock();
  void tidy();

  Context& context_;
  const Watch& watch_;
  std::map<Slot, Stray> strays_;
  std::uint64_t count_ = 0;
  std::vector<Slot> to_scrub_;
  bool busy_ = false;  ///< A job of our own is with the disk.
  Instant count_at_ = kLongAgo;
  Instant tidy_at_ = kLongAgo;
  Instant scrub_at_ = kLongAgo;
  Duration scrub_gap_{};
  Instant scrub_round_at_ = kLongAgo;
};

}  // namespace tw::control
