// The time that one seat has taken since its shard last reported its load.
#pragma once

#include "base/time.h"
#include "game/game.h"

namespace tw {

struct SeatMeter {
  enum class Role : std::uint8_t { kNone, kLeading, kStandingBy };

  Duration turns{};
  Duration replay{};  ///< As a standby, in spare time.
  const Game* game = nullptr;
  std::uint64_t bytes = 0;  ///< The memory that is booked for it.
  float processes = 0;
  std::uint8_t group_size = 0;
  std::uint8_t players = 0;  ///< 0 until the seat has its match's spec.
  Role role = Role::kNone;   ///< At the last report.
  /// What a founder's turns took of its thread before the first report, until they are properly timed.
  std::uint8_t first_permille = 0;
};

}  // namespace tw
