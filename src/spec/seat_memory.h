// How much memory one seat of a game may come to hold.
#pragma once

#include <algorithm>

#include "game/game.h"
#include "protocol/terms.h"

namespace tw {

inline constexpr std::int64_t kStatesMax = 128;

/// The head waits rather than hold more states than this, from the confirmed one on.
inline std::int64_t states_max(const tw_game& table) {
  constexpr std::int64_t kBytesMax = 4 << 20;
  // However large they are: one window that is open, and two for a commit's round trip.
  constexpr std::int64_t kWindowsHeld = 3;
  return std::clamp(kBytesMax / table.state_bytes, kWindowsHeld * (window_ticks(table.tick_rate) + 1),
                    kStatesMax);
}

/// See Primer. Its passages take about 50 ns a byte to play, at the most.
constexpr std::size_t primer_bytes_max(std::size_t state_bytes) {
  return std::min<std::size_t>((128 << 10) + 3 * state_bytes, 1 << 20);
}

/// For a game that shares its world: a client has so many ticks in which to fetch a state.
inline std::size_t recent_ticks_kept(const tw_game& table) {
  constexpr std::size_t kFetchedPerTickMin = 64;
  return 8 * kStatesMax + table.state_bytes / kFetchedPerTickMin;
}

/// Or as many as fit in this, if that is still all that frames may need.
inline std::size_t recent_tick_bytes_max(const tw_game& table) {
  return (256 << 10) + table.state_bytes / 2;
}

/// What an authority holds while its commits stall and all its standbys need a state. A standby is booked at
/// the same, since it cannot refuse to take over: so no run of failures takes a relay past its memory.
inline std::uint64_t seat_bytes(const Game& game, std::size_t group_size) {
  // The ledger, the log, sessions and links.
  constexpr std::uint64_t kBesideStates = 256 << 10;
  constexpr std::uint64_t kViewsKept = std::uint64_t{2} * kFramesRemembered;
  // A game that marks its writes keeps only the changes between its states.
  constexpr std::uint64_t kChangedPerTick = 512 << 10;

  const tw_game& table = game.table();
  const std::uint64_t state = table.state_bytes;
  const std::uint64_t history = static_cast<std::uint64_t>(states_max(table)) *
                                (game.marks_writes() ? std::min(state, kChangedPerTick) : state);
  // Three to step in, three checkpoints, and for each standby a base and what is on its way there.
  const std::uint64_t copies = 6 + 2 * (group_size - 1);
  const std::uint64_t audiences = table.view_scope == TW_SCOPE_EVERYONE ? 1 : table.players_max;
  // Any player may be held back, and then has views of its own.
  const std::uint64_t views = kViewsKept * audiences + std::uint64_t{kFramesRemembered} * table.players_max;
  // Two packed states, and the ticks.
  const std::uint64_t for_clients =
      table.shares_world == 0 ? 0 : 3 * state + 2 * recent_tick_bytes_max(table);
  return kBesideStates + game.process_bytes() + for_clients + history + copies * state +
         views * table.view_bytes;
}

/// Beside that, for a match whose ledger foresees so many bytes of events. An authority has three ledgers:
/// its referee's, the committed one and the next. What a quiet game keeps is within seat_bytes().
constexpr std::uint64_t seat_event_bytes(std::uint64_t foreseen) {
  constexpr std::uint64_t kLedgers = 3;
  constexpr std::uint64_t kQuietBytes = 32 << 10;
  return kLedgers * (foreseen - std::min(foreseen, kQuietBytes));
}

}  // namespace tw
