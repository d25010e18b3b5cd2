// The results on our disk, as other relays' repair sees them. It also lets go of those that we are no home
// of, once their homes have them.
#pragma once

#include <map>
#include <set>

#include "control/results/hand_over.h"
#include "control/results/home.h"

namespace tw::control {

class Archive {
 public:
  Archive(Context& context, const Home& home, const HandOver& hand_over, const Repair& repair)
      : context_(context), home_(home), hand_over_(hand_over), repair_(repair) {}

  void on(RelayId from, const Survey& survey, Instant arrival);
  void on(RelayId from, const Compare& compare, Instant arrival);
  void on(RelayId from, const Fetch& fetch, Instant arrival);
  void on(RelayId from, const Absorbed& absorbed);
  void mesh_changed() { strays_.clear(); }

 private:
  struct Stray {
    Digest digest = 0;
    std::set<RelayId> absorbed_by;
  };

  void answer_with(RelayId asker, auto answer, Instant asked_at);
  void add_births(RelayId home, const Survey& survey, Surveyed& page) const;
  [[nodiscard]] bool votes_beside(RelayId home, Slot first, std::uint16_t count) const;
  [[nodiscard]] Surveyed page_for(RelayId home, const Survey& survey, const store::Summary& summary) const;

  Context& context_;
  const Home& home_;
  const HandOver& hand_over_;
  const Repair& repair_;
  std::map<Slot, Stray> strays_;
};

}  // namespace tw::control
