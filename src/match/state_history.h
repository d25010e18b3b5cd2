// What a relay itself keeps of a run of states that live in a game host.
#pragma once

#include <memory>

#include "base/footprint.h"
#include "base/recycler.h"
#include "game/calls.h"
#include "match/past_play.h"

namespace tw {

/// It is enough to make them all again: a checkpoint at or before the oldest, and the ticks since.
class StateHistory {
 public:
  /// What the game has said of one state.
  struct Facts {
    std::uint32_t hash = 0;
    std::optional<bool> is_over;
    std::vector<tw_game_event> emitted;
    Bytes views;  ///< Each follows a byte that names its viewer.

    /// Empty if it has not been made.
    [[nodiscard]] ByteView view(Viewer viewer, std::size_t view_bytes) const;
  };

  struct Checkpoint {
    StateNumber number = 0;
    std::shared_ptr<const Bytes> state;
  };

  /// Of one state, whose hash is for the caller to fill in.
  explicit StateHistory(Bytes state);

  [[nodiscard]] StateNumber oldest() const { return oldest_; }
  [[nodiscard]] StateNumber newest() const { return oldest_ + static_cast<StateNumber>(entries_.size()) - 1; }
  [[nodiscard]] Facts& facts(StateNumber number) { return entries_[number - oldest_].facts; }
  [[nodiscard]] const Facts& facts(StateNumber number) const { return entries_[number - oldest_].facts; }

  /// One more state, of which nothing is known yet but the tick that leads to it.
  void add(const tw_tick& tick);
  void drop_after(StateNumber number);
  void forget_before(StateNumber number);
  /// The history of that state alone.
  [[nodiscard]] StateHistory of(StateNumber number) const;

  /// It becomes the checkpoint once no earlier state is wanted.
  void save(StateNumber number, ByteView state);
  void unsave_after(StateNumber number) { later_.erase(saved_after(number), later_.end()); }
  /// From now on a state that is saved does not replace the last.
  void keep_all_saved() { keeps_all_saved_ = true; }
  [[nodiscard]] bool keeps_all_saved() const { return keeps_all_saved_; }
  /// Null unless that state is the checkpoint, or has been saved and is still kept.
  [[nodiscard]] const Bytes* saved(StateNumber number) const;
  [[nodiscard]] bool awaits_checkpoint() const { return !later_.empty(); }
  [[nodiscard]] const Checkpoint& checkpoint() const { return checkpoint_; }
  /// Those that lead on from the checkpoint or from a state that is kept. Each follows its length.
  [[nodiscard]] ByteView ticks_after(StateNumber number) const {
    return ByteView{ticks_}.subspan(number == checkpoint_.number ? 0 : ticks_end(number));
  }

  /// What led to the checkpoint.
  [[nodiscard]] PastPlay& past() { return past_; }
  [[nodiscard]] const PastPlay& past() const { return past_; }

  /// What the next few steps will touch.
  void trace(Footprint& footprint, std::size_t steps) const;

 private:
  struct Entry {
    std::size_t ticks_end = 0;  ///< Of its own tick, in ticks_.
    Facts facts;
  };

  StateHistory() = default;
  [[nodiscard]] std::size_t ticks_end(StateNumber number) const {
    return entries_[number - oldest_].ticks_end;
  }
  /// The first of later_ that follows that state.
  [[nodiscard]] std::vector<Checkpoint>::const_iterator saved_after(StateNumber number) const;
  void move_checkpoint(StateNumber until);

  StateNumber oldest_ = 0;
  bool keeps_all_saved_ = false;
  Recycler<Entry> entries_;
  Bytes ticks_;
  Checkpoint checkpoint_;
  std::vector<Checkpoint> later_;  ///< After the oldest, in order.
  PastPlay past_;
};

}  // namespace tw
