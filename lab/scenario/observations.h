// What relays say of themselves through their API, and what the lab sees of their lines.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/ids.h"
#include "lab/scenario/scenario.h"

namespace tw::lab {

/// A line of a relay's activity feed. docs/api.md explains the kinds.
struct Activity {
  enum class Kind : std::uint8_t {
    kBorn,
    kTookOver,
    kInherited,
    kHandingOff,
    kSteppedDown,
    kSeatLost,
    kWhole,
    kNondeterminism,
    kGameFault,
    kTally,
  };

  RelayNumber relay = 0;
  Kind kind = Kind::kBorn;
  Instant at;
  MatchId match;
  Epoch epoch;
  std::optional<RelayNumber> other;
  std::uint32_t ticks = 0;
  std::uint32_t late_ticks = 0;
  std::uint32_t gated_ticks = 0;
  std::uint32_t deep_ticks = 0;
  std::string why{};
};

struct RelayStatus {
  RelayNumber relay = 0;
  Instant at;
  bool ready = false;
  std::size_t peers_down = 0;
  bool uses_sockets = false;
  std::size_t leading = 0;
  double busy = 0;  ///< The mean of its threads.
  /// The rest are increases since its last status.
  std::map<std::string, std::uint64_t> counters;
  std::vector<std::uint64_t> ticks_by_steps;
  std::uint64_t activity_missed = 0;
};

/// One direction of a relay's line, while it had a rate.
struct LineFigures {
  std::uint64_t bytes = 0;  ///< Carried, with their headers.
  std::uint64_t dropped = 0;
};

}  // namespace tw::lab
