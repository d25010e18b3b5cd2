// A machine's summary, which must be small enough that hundreds can be fetched.
#pragma once

#include "lab/fleet/tally.h"

namespace tw::lab::fleet {

inline constexpr std::size_t kSummaryBytesMax = 215'000;

/// Saves one part's tally, with as few cuts as make it fit. Each is named in it. If counts of moves must go
/// too, that is a mishap, so the run cannot hold.
void save_summary(Tally tally, const Scenario& scenario, const std::filesystem::path& path,
                  std::size_t bytes_max = kSummaryBytesMax);

}  // namespace tw::lab::fleet
