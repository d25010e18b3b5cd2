// Faults that come on top of a seed's storm: trunks that reorder, calendars that step, and crashes at the
// save. They strike above all at births and endings, where the order of messages and of writes matters most.
#pragma once

#include "lab/sim/faults.h"

namespace tw::sim {

class Disorder {
 public:
  /// Gives every machine a calendar.
  Disorder(World& world, std::uint64_t seed);

  /// Perhaps from now, and perhaps from later, until `span` has passed at the latest.
  void strike_within(Duration span);
  /// Perhaps ends every match amid such faults.
  void strike_at_the_end();
  /// No step of a calendar may show in a result's date or a recording's age.
  void check_dates();

 private:
  void reorder(Duration span);
  void crash_at_the_save();

  World& world_;
  lab::Dice dice_;
  bool reorders_;
  std::optional<SiteIndex> wrong_site_;  ///< A mesh outvotes the calendars of any one.
};

}  // namespace tw::sim
