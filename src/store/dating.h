#pragma once

#include <chrono>

#include "control/results/store.h"

namespace tw {

/// The control plane reads no clock, so each outcome tells it the machine's date.
inline std::vector<store::Outcome> dated_now(std::vector<store::Outcome> outcomes) {
  const auto now = std::chrono::floor<std::chrono::milliseconds>(std::chrono::system_clock::now());
  for (store::Outcome& outcome : outcomes) outcome.calendar_ms = now.time_since_epoch().count();
  return outcomes;
}

}  // namespace tw
