// A client's own states of the match, from a confirmed tick to the one that it draws.
#pragma once

#include <memory>

#include "base/recycler.h"
#include "client/local_game.h"
#include "protocol/tick_coding.h"
#include "state/state_run.h"

namespace tw::client {

class LocalStates {
 public:
  /// It counts its steps in `steps`.
  LocalStates(const LocalGame& game, Tick tick, ByteView state, std::uint32_t& steps);

  [[nodiscard]] Tick oldest() const { return oldest_; }
  [[nodiscard]] Tick newest() const { return oldest_ + (std::ssize(made_.items()) - 1); }

  /// For a tick that follows one of these. Unless it was stepped with just that, it is now, and the later
  /// states are dropped. False if the game failed, and the states are then of no use.
  [[nodiscard]] bool step(Tick tick, const TickContents& contents);
  void forget_before(Tick tick);

  [[nodiscard]] std::uint32_t hash(Tick tick) const { return made_[place(tick)].hash; }
  /// Padded.
  [[nodiscard]] ByteView view(Tick tick) const { return made_[place(tick)].view; }
  /// Good until the next call that is not const.
  [[nodiscard]] ByteView state(Tick tick) { return run_->state(place(tick)); }

 private:
  struct Made {
    TickContents from;
    std::uint32_t hash = 0;
    Bytes view;
  };

  [[nodiscard]] std::size_t place(Tick tick) const { return static_cast<std::size_t>(tick - oldest_); }

  const LocalGame& game_;
  std::uint32_t& steps_;
  Tick oldest_;
  std::unique_ptr<StateRun> run_;
  Recycler<Made> made_;
  std::vector<tw_game_event> events_;
};

}  // namespace tw::client
