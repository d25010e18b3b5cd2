#pragma once

#include <deque>

#include "lab/scenario/strike.h"

namespace tw::lab::fleet {

/// The faults that a launcher caused, from a table with the columns `kind`, `target`, `unix_s` and, if any
/// was undone, `for_s`. A target is one or more relays or sites, with spaces between them.
class LauncherFaults {
 public:
  LauncherFaults() = default;
  /// Throws ConfigError.
  LauncherFaults(const Scenario& scenario, const std::filesystem::path& path);

  /// In order of Unix time. They point into this object.
  [[nodiscard]] const std::vector<Strike>& strikes() const { return strikes_; }

 private:
  std::deque<Fault> faults_;
  std::vector<Strike> strikes_;
};

}  // namespace tw::lab::fleet
