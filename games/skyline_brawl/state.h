// The whole state of a match, and the calls on it.
#pragma once

#include <bit>

#include "games/skyline_brawl/brawl.h"

namespace brawl {

/// The furthest back that a rail shot is tested, counted from when it arrived: 267 ms.
inline constexpr int kRewindTicksMax = 16;

inline constexpr int kRailRange = 28 * kMetre;
inline constexpr int kBoltSpeed = 126;  // 30 m/s

/// What the rules keep about a player and nobody needs to see.
struct Fighter {
  Controls held;  ///< The last input. It stands in for a few missing ones.
  std::uint32_t held_until_tick;
  std::uint32_t blaster_ready_tick;
  std::uint32_t shots;
  std::uint32_t hits;
  std::uint32_t damage_dealt;
  std::uint16_t pickups;
  std::uint8_t last_attacker;
  Event::Kind last_weapon;
};

struct State {
  View view;
  std::uint64_t dice;
  std::uint32_t player_count;
  std::uint32_t bolts_fired;
  std::array<Fighter, kPlayersMax> fighters;
  /// Where everyone stood after each recent tick, by the tick's remainder.
  std::array<std::array<Point, kPlayersMax>, kRewindTicksMax> trails;
};
static_assert(std::has_unique_object_representations_v<State>, "A state has no padding");

/// Calls `visit` with the index of each bit that is set, lowest first.
template <class Bits>
constexpr void for_each_bit(Bits bits, const auto& visit) {
  for (; bits != 0; bits &= static_cast<Bits>(bits - 1)) visit(std::countr_zero(bits));
}

const char* init(State& state, const tw_setup& setup);
std::uint32_t step(State& state, const tw_tick& tick, tw_game_event* events);
std::uint32_t write_outcome(const State& state, char* text);
void predict(View& view, const tw_input& input);
std::uint32_t play_bot(const tw_bot_turn& turn, std::uint8_t* input);

}  // namespace brawl
