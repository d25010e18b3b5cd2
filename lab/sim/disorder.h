// Trunks that reorder, and calendars that step. Neither takes anything away, so they come on top of a seed's
// storm, and above all at births and endings, where the order of messages matters most.
#pragma once

#include "lab/sim/faults.h"

namespace tw::sim {

class Disorder {
 public:
  /// Gives every machine a calendar.
  Disorder(World& world, std::uint64_t seed);

  /// Perhaps from now, and perhaps from later, until `span` has passed at the latest.
  void strike_within(Duration span);
  /// Perhaps ends every match while trunks reorder.
  void strike_at_the_end();
  /// No step of a calendar may show in a result's date or a recording's age.
  void check_dates();

 private:
  void reorder(Duration span);

  World& world_;
  lab::Dice dice_;
  bool reorders_;
  std::optional<SiteIndex> wrong_site_;  ///< A mesh outvotes the calendars of any one.
};

}  // namespace tw::sim
