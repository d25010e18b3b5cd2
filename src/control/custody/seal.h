// New relays may found matches before they have heard from every relay in their file. The silent ones may be
// an older mesh that has yet to reload, beyond a partition, and then nothing reaches it but the ids. So those
// say it themselves, with three bytes that are a hash of the rest.
#pragma once

#include "control/repair/id_range.h"

namespace tw::control {

/// Whom the founder had never heard from.
enum class Unheard : std::uint8_t { kOneSite, kSeveralSites };

/// Between the mark of a recorded match and the lane.
inline constexpr std::size_t kSealAt = 12;
inline constexpr std::size_t kSealBytes = 3;

constexpr MatchId sealed(MatchId match, Unheard unheard) {
  std::fill_n(match.bytes.begin() + kSealAt, kSealBytes, 0);
  const std::uint64_t seal = scatter(digest_of(match), static_cast<std::uint64_t>(unheard));
  for (std::size_t index = 0; index < kSealBytes; ++index)
    match.bytes[kSealAt + index] = static_cast<std::uint8_t>(seal >> (8 * index));
  return match;
}

}  // namespace tw::control
