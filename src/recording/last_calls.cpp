#include "recording/last_calls.h"

namespace tw::recording {
namespace {

bool answers_all(const Game& game, const GameSetup& setup, ByteView state) {
  const auto scope = static_cast<std::uint8_t>(game.table().view_scope);
  Bytes view(game.table().view_bytes);
  for (std::uint8_t player = 0; const GameSetup::Player& each : setup.players) {
    const std::uint8_t index = scope == TW_SCOPE_PLAYER ? player++ : scope == TW_SCOPE_TEAM ? each.team : 0;
    if (!game.view(state, {scope, index}, view)) return false;
  }
  return game.is_over(state).has_value();
}

}  // namespace

std::optional<Fault> find_fault(const Game& game, const GameSetup& setup, LastCalls last, Tick final_tick) {
  if (last.state.empty()) return Fault{last.ledger.sealed(), "a step wrote to a block that it did not mark"};
  std::vector<tw_game_event> events;
  for (Tick tick = last.ledger.sealed(); tick <= final_tick + 1; ++tick) {
    const bool stepped =
        tick == last.ledger.sealed() || game.step(last.state, last.ledger.tick(tick), events);
    if (!stepped || !answers_all(game, setup, last.state) ||
        (tick == final_tick && !game.outcome(last.state)))
      return Fault{tick, Game::last_failure()};
  }
  return std::nullopt;
}

}  // namespace tw::recording
