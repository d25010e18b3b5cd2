// What clients and relays must agree on: limits, verdicts, and the ways that a match ends.
#pragma once

#include <array>
#include <cstdint>
#include <cstring>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/time.h"
#include "tidewater/game.h"

namespace tw {

inline constexpr std::uint8_t kProtocolVersion = 1;
inline constexpr std::size_t kDatagramBytesMax = 1200;

inline constexpr Duration kRewindWindow = 150ms;
/// Inputs that a player may have without a verdict, and verdicts that a match remembers for it.
inline constexpr std::uint32_t kOpenInputsMax = 64;
/// Of an outage, no more than this is played through, and the match's clock slips for the rest. Clients have
/// at most kOpenInputsMax inputs to fill it with.
inline constexpr std::int64_t kOutageTicksMax = 52;
/// How far back a frame may reach for a baseline. A client keeps this many views.
inline constexpr std::uint32_t kFramesRemembered = 32;
/// A player from whom the authority hears nothing for this long is logged as timed out.
inline constexpr Duration kPlayerTimeout = 5s;

/// Counts the tickets issued for one player's place, from 0. It is part of the ticket's key, and is not sent.
using TicketNumber = std::uint8_t;
inline constexpr TicketNumber kTicketsPerPlayerMax = 32;

/// W.
constexpr std::uint32_t window_ticks(std::uint32_t tick_rate) {
  return static_cast<std::uint32_t>((to_ms(kRewindWindow) * tick_rate + 999) / 1000);
}

/// A frame's head is no further past a confirmed tick that may yet prove to be the last. It is less than a
/// tick that has waited out its window is behind, and no less than the 100 ms that commits may always take.
constexpr std::int64_t ticks_past_last_max(std::uint32_t tick_rate) {
  return std::max<std::int64_t>(std::int64_t{window_ticks(tick_rate)} - 2, (tick_rate + 9) / 10);
}

/// How far beyond the tick that is due an input may be stamped.
constexpr std::uint32_t ahead_ticks_max(std::uint32_t tick_rate) {
  return 2 * window_ticks(tick_rate);
}

static_assert(window_ticks(60) == 9);

enum class IfLate : std::uint8_t { kRefuse, kMove, kLast = kMove };

/// The game's own bytes in an input. Those past `size` are zero.
struct InputBytes {
  std::uint8_t size = 0;
  std::array<std::uint8_t, TW_INPUT_BYTES_MAX> data{};

  bool operator==(const InputBytes&) const = default;
  [[nodiscard]] ByteView view() const { return {data.data(), size}; }
  [[nodiscard]] std::uint64_t word(std::size_t index) const {
    std::uint64_t value = 0;
    std::memcpy(&value, &data[8 * index], sizeof value);
    return value;
  }
};

struct Input {
  Tick stamp;
  IfLate if_late = IfLate::kRefuse;
  InputBytes bytes;
};

enum class Fate : std::uint8_t {
  kApplied,      ///< At its stamp.
  kMoved,        ///< Past the window, so applied at `stamp + late_ticks`.
  kTooLate,      ///< Past the window, and refused.
  kTooFarAhead,  ///< Beyond ahead_ticks_max.
  kOutOfOrder,   ///< Stamped no later than an input that was accepted, or before the player's join.
  kMatchOver,    ///< For a tick after the final one, or of a player who joined after that.
  kLast = kMatchOver
};

constexpr bool is_accepted(Fate fate) {
  return fate == Fate::kApplied || fate == Fate::kMoved;
}

struct Verdict {
  Fate fate = Fate::kApplied;
  std::uint32_t late_ticks = 0;  ///< As tw_input.late_ticks, but exact.

  bool operator==(const Verdict&) const = default;
  void fields(auto& io) { io(fate, late_ticks); }
};

enum class EndReason : std::uint8_t {
  kFinished,  ///< The game said so.
  kEndedByBackend,
  kExpired,    ///< Nobody joined.
  kAbandoned,  ///< Everybody left.
  kTooLong,
  kNondeterministic,  ///< No seat could reproduce the confirmed state.
  kGameFault,         ///< The game crashed or hung.
  kLast = kGameFault
};

/// The match was cut short at its last sealed tick. The outcome is not the game's, and no seat's state can be
/// trusted from then on.
constexpr bool game_broke(EndReason reason) {
  return reason == EndReason::kNondeterministic || reason == EndReason::kGameFault;
}

/// A join, a leave or a game event, once its tick is sealed.
struct MatchEvent {
  enum class Kind : std::uint8_t { kJoined, kLeft, kTimedOut, kGame, kLast = kGame };

  EventNumber number;
  Tick tick;
  Kind kind = Kind::kGame;
  PlayerIndex player = 0;  ///< Unless it is the game's.
  Bytes bytes;             ///< If it is the game's.

  void fields(auto& io) {
    io(number, tick, kind, player, bytes);
    io.require(player < TW_PLAYERS_MAX && bytes.size() <= TW_EVENT_BYTES_MAX);
  }
};

static_assert(int{TW_TIMED_OUT} == static_cast<int>(MatchEvent::Kind::kTimedOut));

}  // namespace tw
