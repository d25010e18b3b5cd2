#include "game/warm_up.h"

#include <algorithm>

#include "game/call_timer.h"
#include "game/guard.h"

namespace tw {

void warm_up(const Game& game, const GameSetup& setup, std::uint32_t before) {
  const tw_game& table = game.table();
  const Duration until = read_clock(CLOCK_THREAD_CPUTIME_ID) + kGameCallTimeMax / 10;
  StateBytes state;
  if (game.init(setup, state)) return;

  const auto players = static_cast<std::uint8_t>(setup.players.size());
  std::vector<tw_presence> joins(players);
  std::vector<tw_input> inputs(players);
  Bytes memories(std::size_t{players} * TW_BOT_MEMORY_BYTES);
  Bytes view(table.view_bytes);
  std::vector<tw_game_event> events;
  const auto choose_input = [&](std::uint8_t player, std::uint32_t tick) {
    const auto scope = static_cast<std::uint8_t>(table.view_scope);
    const std::uint8_t team = scope == TW_SCOPE_TEAM ? setup.players[player].team : 0;
    const tw_bot_turn turn{.view = view.data(),
                           .screen_tick = tick - 1,
                           .input_tick = tick,
                           .player = player,
                           .seed = setup.seed + player,
                           .memory = &memories[std::size_t{player} * TW_BOT_MEMORY_BYTES]};
    tw_input& input = inputs[player] = {.seq = tick - 1, .player = player};
    const auto ask = [&] {
      input.size =
          static_cast<std::uint8_t>(std::min<std::size_t>(table.bot(&turn, input.bytes), sizeof input.bytes));
    };
    return table.bot == nullptr ||
           (game.view(state, {scope, scope == TW_SCOPE_PLAYER ? player : team}, view) && guarded("bot", ask));
  };

  for (std::uint32_t tick = 1; tick < std::min(before, table.tick_rate); ++tick) {
    for (std::uint8_t player = 0; player < players; ++player) {
      joins[player] = {player, TW_JOINED};
      if (!choose_input(player, tick)) return;
    }
    const tw_tick given{tick, tick == 1 ? players : 0U, players, joins.data(), inputs.data()};
    if (!game.step(state, given, events) || read_clock(CLOCK_THREAD_CPUTIME_ID) > until) return;
  }
}

}  // namespace tw
