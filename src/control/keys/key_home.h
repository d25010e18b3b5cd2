// This relay as a home of creations' keys. It decides nothing, and all that it knows is on its disk.
#pragma once

#include <set>

#include "control/peers/detours.h"
#include "control/repair/repair.h"

namespace tw::control {

class KeyHome {
 public:
  KeyHome(Context& context, Detours& detours, const Repair& repair)
      : context_(context), detours_(detours), repair_(repair) {}

  void on(RelayId from, const PutKeyRow& put);

 private:
  [[nodiscard]] bool may_answer(const PutKeyRow& put) const;
  [[nodiscard]] Bytes row_for(RelayId from, const PutKeyRow& put) const;
  /// `read` is the disk's answer for the row that was put, and for that of `rows.bound`.
  void tell(RelayId from, const PutKeyRow& put, KeyRows rows, const store::Answer& read);

  Context& context_;
  Detours& detours_;
  const Repair& repair_;
  std::set<std::pair<RelayId, Question>> writing_;  ///< So that repeats do not bury a slow disk.
};

}  // namespace tw::control
