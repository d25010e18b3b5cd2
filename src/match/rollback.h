// The authority's states, from the confirmed tick to the head.
#pragma once

#include <algorithm>
#include <variant>

#include "match/ledger.h"
#include "match/state_changes.h"
#include "match/state_copies.h"

namespace tw {

class Rollback {
 public:
  Rollback(const Game& game, Tick tick, ByteView state)
      : oldest_(tick),
        right_until_(tick),
        states_(game.marks_writes() ? States(StateChanges(game, state)) : States(StateCopies(game, state))) {}

  /// An entry has been made for this tick. Nothing is simulated until the next replay, so any number of
  /// late inputs cost one rewind between them.
  void change(Tick tick) { right_until_ = std::min(right_until_, tick - 1); }

  [[nodiscard]] Tick oldest() const { return oldest_; }
  /// The first tick that a replay would step.
  [[nodiscard]] Tick first_wrong() const { return right_until_ + 1; }

  /// False if the game failed. States from first_wrong() on are then garbage.
  [[nodiscard]] bool replay(const Ledger& ledger, Tick head) {
    for (; right_until_ < head; ++right_until_) {
      const auto step = [&](auto& states) {
        return states.step(place(first_wrong()), ledger.tick(first_wrong()));
      };
      if (!std::visit(step, states_)) return false;
    }
    return true;
  }

  /// What the next step will touch, and the next seal.
  void trace(Footprint& footprint, Tick sealed) const {
    std::visit([&](const auto& states) { states.trace(footprint, place(sealed + 1)); }, states_);
  }

  void forget_before(Tick tick) {
    std::visit([&](auto& states) { states.forget(place(tick)); }, states_);
    oldest_ = tick;
  }

  /// Good until the next call of any kind.
  [[nodiscard]] ByteView state(Tick tick) const {
    return std::visit([&](const auto& states) { return states.state(place(tick)); }, states_);
  }
  [[nodiscard]] std::uint32_t hash(Tick tick) const {
    return std::visit([&](const auto& states) { return states.hash(place(tick)); }, states_);
  }
  [[nodiscard]] std::span<const tw_game_event> emitted(Tick tick) const {
    return std::visit([&](const auto& states) { return states.emitted(place(tick)); }, states_);
  }

 private:
  /// Both number their states from the oldest. Finding a change costs more than copying over it, unless the
  /// game says where to look.
  using States = std::variant<StateCopies, StateChanges>;

  [[nodiscard]] std::size_t place(Tick tick) const { return static_cast<std::size_t>(tick - oldest_); }

  Tick oldest_;
  Tick right_until_;  ///< States up to this tick reflect every entry.
  States states_;
};

}  // namespace tw
