// The authority's states, from the confirmed tick to the head.
#pragma once

#include <algorithm>

#include "base/footprint.h"
#include "game/game.h"
#include "match/ledger.h"

namespace tw {

class Rollback {
 public:
  Rollback(const Game& game, Tick tick, Bytes state) : game_(game), oldest_(tick), right_until_(tick) {
    saved_.push_back().state = std::move(state);
  }

  /// An entry has been made for this tick. Nothing is simulated until the next replay, so any number of
  /// late inputs cost one rewind between them.
  void change(Tick tick) { right_until_ = std::min(right_until_, tick - 1); }

  /// The first tick that a replay would step.
  [[nodiscard]] Tick first_wrong() const { return right_until_ + 1; }

  /// False if the game failed. States from first_wrong() on are then garbage.
  [[nodiscard]] bool replay(const Ledger& ledger, Tick head) {
    for (; right_until_ < head; ++right_until_) {
      const auto at = static_cast<std::size_t>(first_wrong() - oldest_);
      Saved& next = at == saved_.size() ? saved_.push_back() : saved_[at];
      if (at + 1 < saved_.size()) prefetch_start(saved_[at + 1].state);
      next.state = saved_[at - 1].state;
      if (!game_.step(next.state, ledger.tick(first_wrong()), next.emitted)) return false;
    }
    return true;
  }

  /// The states that the next step copies from and to (by then a commit has usually freed the oldest), and
  /// the next to be sealed.
  void trace(Footprint& footprint, Tick sealed) const {
    footprint.add_elements(saved_.items_and_next());
    footprint.add_elements(saved_.items().back().state);
    if (saved_.size() > 1) footprint.add_elements(saved_[0].state);
    if (sealed + 1 < right_until_) footprint.add_elements(state(sealed + 1));
  }

  void forget_before(Tick tick) {
    saved_.pop_front(tick - oldest_);
    oldest_ = tick;
  }

  [[nodiscard]] const Bytes& state(Tick tick) const { return saved_[tick - oldest_].state; }
  [[nodiscard]] std::span<const tw_game_event> emitted(Tick tick) const {
    return saved_[tick - oldest_].emitted;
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
  Tick oldest_;
  Tick right_until_;  ///< States up to this tick reflect every entry.
  Recycler<Saved> saved_;
};

}  // namespace tw
