// A game whose state depends on every input, and on the tick at which it was applied.
#pragma once

#include <cstring>

#include "game/game.h"
#include "match/replica.h"

namespace tw::summing {

struct State {
  std::uint64_t sum;
  std::uint32_t inputs;
  std::uint32_t over;
};

/// An input that starts with this wins the match.
inline constexpr std::uint8_t kWinningShot = 0xee;

/// And one that starts with this makes the game break a limit.
inline constexpr std::uint8_t kPoison = 0xdd;

inline void damage(Replica& replica) {
  const ByteView right = replica.state.state().value();
  Bytes wrong(right.begin(), right.end());
  wrong.at(0) ^= 1;
  replica.state = std::move(wrong);
}

inline State state_of(ByteView bytes) {
  State state{};
  std::memcpy(&state, bytes.data(), sizeof state);
  return state;
}

inline const Game& game() {
  static const Game made(
      {.abi = TW_GAME_ABI,
       .struct_bytes = sizeof(tw_game),
       .name = "summing",
       .players_max = TW_PLAYERS_MAX,
       .tick_rate = 60,
       .state_bytes = sizeof(State),
       .view_bytes = sizeof(State),
       .init = [](void*, const tw_setup*) -> const char* { return nullptr; },
       .step =
           [](void* memory, const tw_tick* tick, tw_game_event*) {
             State& state = *static_cast<State*>(memory);
             state.sum = state.sum * 31 + tick->presence_count + tick->order_count * 7ULL;
             for (const tw_input& input : std::span(tick->inputs, tick->input_count)) {
               for (const std::uint8_t byte : input.bytes) state.sum = state.sum * 31 + byte;
               state.sum += input.seq + input.player * 1000U + input.late_ticks * 50000U;
               state.over |= input.bytes[0] == kWinningShot ? 1 : 0;
               if (input.bytes[0] == kPoison) return TW_EVENTS_PER_TICK_MAX + 1U;
               ++state.inputs;
             }
             return 0U;
           },
       .view = [](const void* state, tw_audience, void* view) { std::memcpy(view, state, sizeof(State)); },
       .result =
           [](const void* state, char* outcome, std::uint32_t* size) {
             if (outcome != nullptr) {
               outcome[0] = '1';
               *size = 1;
             }
             return static_cast<int>(static_cast<const State*>(state)->over);
           }},
      {});
  return made;
}

}  // namespace tw::summing
