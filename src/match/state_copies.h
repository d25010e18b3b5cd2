// A run of states, each kept whole.
#pragma once

#include "base/footprint.h"
#include "base/recycler.h"
#include "game/state_hash.h"

namespace tw {

class StateCopies {
 public:
  StateCopies(const Game& game, ByteView state) : game_(game) {
    saved_.push_back().state.assign(state.begin(), state.end());
  }

  /// Makes state `at` from the one before it. False if the game failed.
  [[nodiscard]] bool step(std::size_t at, const tw_tick& tick) {
    Saved& next = at == saved_.size() ? saved_.push_back() : saved_[at];
    if (at + 1 < saved_.size()) prefetch_start(saved_[at + 1].state);
    next.state = saved_[at - 1].state;
    return game_.step(next.state, tick, next.emitted);
  }

  void forget(std::size_t count) { saved_.pop_front(count); }

  [[nodiscard]] ByteView state(std::size_t at) const { return saved_[at].state; }
  [[nodiscard]] std::uint32_t hash(std::size_t at) const { return StateHash().of(game_, state(at)); }
  [[nodiscard]] std::span<const tw_game_event> emitted(std::size_t at) const { return saved_[at].emitted; }

  /// The states that the next step copies from and to (by then a commit has usually freed the oldest), and
  /// the next to be sealed.
  void trace(Footprint& footprint, std::size_t sealing) const {
    footprint.add_elements(saved_.items_and_next());
    footprint.add_elements(saved_.items().back().state);
    if (saved_.size() > 1) footprint.add_elements(saved_[0].state);
    if (sealing + 1 < saved_.size()) footprint.add_elements(state(sealing));
  }

 private:
  struct Saved {
    Bytes state;
    std::vector<tw_game_event> emitted;
  };

  static void prefetch_start(ByteView state) {
    prefetch_bytes(state.data(), std::min(state.size(), Footprint::kStretchBytesMax));
  }

  const Game& game_;
  Recycler<Saved> saved_;
};

}  // namespace tw
