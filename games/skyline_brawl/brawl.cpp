#include "games/skyline_brawl/brawl.h"

#include "games/skyline_brawl/state.h"

namespace brawl {

const tw_game& table() {
  static constexpr tw_game kTable{
      .abi = TW_GAME_ABI,
      .struct_bytes = sizeof(tw_game),
      .name = "skyline-brawl",
      .players_max = kPlayersMax,
      .tick_rate = kTickRate,
      .state_bytes = sizeof(State),
      .view_bytes = sizeof(View),
      .view_scope = TW_SCOPE_EVERYONE,
      .init = [](void* state, const tw_setup* setup) { return init(*static_cast<State*>(state), *setup); },
      .step = [](void* state, const tw_tick* tick,
                 tw_game_event* events) { return step(*static_cast<State*>(state), *tick, events); },
      .view = [](const void* state, tw_audience,
                 void* view) { *static_cast<View*>(view) = static_cast<const State*>(state)->view; },
      .result = [](const void* memory, char* outcome, std::uint32_t* outcome_size) -> int {
        const State& state = *static_cast<const State*>(memory);
        if (outcome != nullptr) *outcome_size = write_outcome(state, outcome);
        return state.view.over_tick != 0 ? 1 : 0;
      },
      .predict = [](void* view, const tw_input* input) { predict(*static_cast<View*>(view), *input); },
      .bot = [](const tw_bot_turn* turn, std::uint8_t* input) { return play_bot(*turn, input); },
  };
  return kTable;
}

}  // namespace brawl
