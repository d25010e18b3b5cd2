// A game as a client calls it: in the player's own process, with nothing to catch a crash.
#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "protocol/ticket.h"
#include "state/game_setup.h"
#include "state/game_table.h"

namespace tw::client {

class LocalGame : public GameTable {
 public:
  template <class Item>
  using Vector = std::vector<Item>;
  using State = Bytes;

  /// The game, or why it cannot be that of the ticket's match.
  static std::variant<LocalGame, std::string> of(const tw_game* table, const Ticket& ticket);

  /// The state is all zeros. False if the game refuses.
  [[nodiscard]] bool init(const GameSetup& setup, ByteSpan state) const;
  /// As Game::step, but it leaves `events` as scratch: a player is told only of confirmed ones.
  template <class Item>
  [[nodiscard]] bool step(Vector<Item>& state, const tw_tick& tick, std::vector<tw_game_event>& events,
                          ByteSpan marks = {}) const {
    return step_at(state.data(), tick, events, marks);
  }
  /// Pads it.
  void view(ByteView state, Bytes& view) const;

 private:
  using GameTable::GameTable;

  bool step_at(void* state, const tw_tick& tick, std::vector<tw_game_event>& events, ByteSpan marks) const;
};

}  // namespace tw::client
