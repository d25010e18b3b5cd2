// On whose word the mark of an expired result stands. One that 0.5 or earlier made may be wrong, so neither
// its copies nor its backups may count as more.
#pragma once

#include <algorithm>
#include <set>

#include "mesh/scatter.h"

namespace tw::store {

/// A number that a file of results took at its upgrade, and that every copy of the file shares. For a file
/// with none, the id of its relay.
using Witness = std::int64_t;
inline constexpr Witness kRelayWitnessMax = UINT16_MAX;
/// No date is as small.
inline constexpr Witness kWitnessMax = 1 << 30;

/// `noise`: random bytes that the file held.
constexpr Witness witness_from(std::string_view noise) {
  return kWitnessMax - static_cast<Witness>(scatter_text(noise) % (kWitnessMax - kRelayWitnessMax));
}

/// How many are sure to differ. A relay's id and a file's number may name the same disk.
inline std::size_t count_apart(const std::set<Witness>& witnesses) {
  const auto relays =
      static_cast<std::size_t>(std::distance(witnesses.begin(), witnesses.upper_bound(kRelayWitnessMax)));
  return std::max(relays, witnesses.size() - relays);
}

}  // namespace tw::store
