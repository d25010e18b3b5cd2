// Skyline Brawl as its clients see it: what they send, what they draw and what they announce.
#pragma once

#include <type_traits>

#include "games/skyline_brawl/arena.h"
#include "tidewater/game.h"

namespace brawl {

/// For programs that link the game in.
const tw_game& table();

inline constexpr int kPlayersMax = 10;
inline constexpr int kTickRate = 60;
inline constexpr int kFullHealth = 100;

enum Button : std::uint8_t { kBlaster = 1, kRail = 2, kDash = 4 };

/// One input. It travels as four bytes, those that change most often first.
struct Controls {
  static constexpr std::uint32_t kBytes = 4;
  static constexpr int kStickMax = 7;
  static constexpr std::uint8_t kScreenLagMax = 31;

  Angle aim = 0;
  std::uint8_t stick = 0;  ///< Two signed nibbles, x in the low one.
  std::uint8_t buttons : 3 = 0;
  /// The input's tick less the tick on screen. Only the rail reads it, so it may stay 0 otherwise.
  std::uint8_t screen_lag_ticks : 5 = 0;

  /// Each part is from -kStickMax to kStickMax.
  constexpr void push(Vec lean) { stick = static_cast<std::uint8_t>((lean.x & 15) | (lean.y & 15) << 4); }

  constexpr std::uint32_t write(std::uint8_t* bytes) const {
    bytes[0] = static_cast<std::uint8_t>(aim);
    bytes[1] = static_cast<std::uint8_t>(aim >> 8);
    bytes[2] = stick;
    bytes[3] = static_cast<std::uint8_t>(buttons | screen_lag_ticks << 3);
    return kBytes;
  }

  /// Any four bytes are valid.
  static constexpr Controls read(const std::uint8_t* bytes) {
    Controls controls{.aim = static_cast<Angle>(bytes[0] | bytes[1] << 8), .stick = bytes[2]};
    controls.buttons = bytes[3] & 7;
    controls.screen_lag_ticks = (bytes[3] / 8U) & 31U;
    return controls;
  }
};

/// What changes about a player on every tick.
struct Body {
  Point position;
  Velocity velocity;
  Angle aim;
};

/// What seldom does. A timer is the tick at which it runs out, so that it costs nothing while it runs.
struct Status {
  std::uint32_t rail_ready_tick;
  Point rail_end;  ///< Of the last shot, to draw its trail.
  std::uint32_t dash_ready_tick;
  std::uint32_t overdrive_end_tick;
  std::uint32_t spawn_tick;  ///< The next one while dead, otherwise the last.
  std::uint16_t kills;
  std::uint16_t deaths;
};

/// A blaster's projectile. It is written once, however long it flies.
struct Bolt {
  Point origin;
  Velocity velocity;
  std::uint8_t born_tick;  ///< The low byte.
  std::uint8_t owner;

  [[nodiscard]] constexpr int age(std::uint32_t tick) const { return (tick - born_tick) & 255; }
  [[nodiscard]] constexpr Vec position(std::uint32_t tick) const { return *origin + *velocity * age(tick); }
};

/// One bit for each player.
using PlayerSet = std::uint16_t;

constexpr PlayerSet only(int player) {
  return static_cast<PlayerSet>(1U << player);
}

/// The same for everyone. What changes together lies together, which keeps deltas short.
struct View {
  std::uint64_t flying;  ///< One bit for each of `bolts`.
  std::uint32_t tick;
  PlayerSet alive;
  PlayerSet shielded;  ///< Just spawned, and yet to fire.
  std::array<std::uint8_t, kPlayersMax> health;
  std::array<std::uint16_t, 2> scores;
  PlayerSet present;
  std::array<Body, kPlayersMax> bodies;
  PlayerSet second_team;
  std::uint16_t score_limit;      ///< 0 for none.
  std::uint32_t end_tick;         ///< The time limit, or 0 for none.
  std::uint32_t over_tick;        ///< 0 until the match is over.
  std::uint32_t predicted_ticks;  ///< How many inputs `predict` has applied to this copy.
  std::array<Bolt, 64> bolts;
  std::array<Status, kPlayersMax> statuses;
  std::array<std::uint32_t, kPickups.size()> pickup_ready_ticks;

  [[nodiscard]] constexpr int team(int player) const { return (second_team >> player) & 1; }
  [[nodiscard]] constexpr bool is_alive(int player) const { return (alive & only(player)) != 0; }
  [[nodiscard]] constexpr PlayerSet living_enemies(int player) const {
    return static_cast<PlayerSet>(alive & (team(player) == 0 ? second_team : ~second_team));
  }
};
static_assert(std::has_unique_object_representations_v<View>, "A view has no padding");

/// The bytes of a tw_game_event.
struct Event {
  enum Kind : std::uint8_t { kBlasterKill, kRailKill, kHealthTaken, kOverdriveTaken };

  Kind kind;
  std::uint8_t player;
  std::uint8_t object;  ///< The victim, or the index in kPickups.
};

}  // namespace brawl
