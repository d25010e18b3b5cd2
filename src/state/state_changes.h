// A run of states of a game that marks what it writes, kept as the changes from each to the next.
#pragma once

#include <array>
#include <cstring>
#include <tuple>

#include "base/recycler.h"
#include "state/state_hash.h"
#include "state/state_run.h"

namespace tw {

/// The game steps one state in place. A change is an exclusive or, which takes a state either forward or
/// back. So time and memory follow what changes, however large the state is and however long commits stall.
template <class Rules>
class StateChanges final : public StateRun {
 public:
  StateChanges(const Rules& game, ByteView state);

  std::optional<std::uint32_t> step(std::size_t at, const tw_tick& tick,
                                    std::vector<tw_game_event>& events) override;
  std::optional<std::uint32_t> rewind(std::size_t at) override;
  void forget(std::size_t count) override;
  ByteView state(std::size_t at) override;
  ByteView hashed_state(std::size_t at) override;
  void trace(Footprint& footprint) const override {
    footprint.add_object(*this);
    footprint.add_elements(changes_.items_and_next());
    for (const Lines* const lines : {&stepped_, &before_}) footprint.add(lines->data(), kLineBytes);
  }

 private:
  using Line = std::array<std::uint64_t, 8>;
  struct Change {
    std::uint64_t line = 0;
    Line bits{};
  };
  using Changes = std::vector<Change>;
  using Lines = typename Rules::template Vector<Line>;

  static constexpr std::size_t kLineBytes = 64;
  static constexpr std::size_t kLinesPerBlock = TW_BLOCK_BYTES / kLineBytes;
  /// Changing one cold line takes about as long as copying so many.
  static constexpr std::size_t kCopiedLinesPerChange = 8;

  static void flip(Line& line, const Line& bits) {
    const Line copy = bits;  // So that the compiler knows that they do not overlap.
    for (std::size_t word = 0; word < line.size(); ++word) line[word] ^= copy[word];
  }

  void note_changes(std::size_t block, Changes& changes);
  void move_cursor(std::size_t at);
  [[nodiscard]] ByteView state_in(const Lines& lines) const;

  const Rules& game_;
  Recycler<Changes> changes_;  ///< For each state, from the one before.
  std::size_t head_ = 0;
  Lines stepped_;   ///< State head_.
  Lines before_;    ///< The same, but the game does not write to it.
  StateHash hash_;  ///< Of before_, so a write that the game leaves unmarked does not pass for damage.
  /// For reading any other state. Readers ask for the sealed and the confirmed one, which are close together.
  Lines cursor_;
  std::optional<std::size_t> cursor_at_;  ///< Nothing while it is not kept up.
  std::size_t unread_changes_ = 0;        ///< Made to it since it was last read.
};

template <class Rules>
StateChanges<Rules>::StateChanges(const Rules& game, ByteView state)
    : game_(game), stepped_(game.block_count() * kLinesPerBlock) {
  static_assert(sizeof(Line) == kLineBytes);
  std::memcpy(stepped_.data(), state.data(), state.size());
  before_ = stepped_;
  changes_.push_back();
  static_cast<void>(hash_.of(game_, state));  // Until then every block is marked.
}

template <class Rules>
std::optional<std::uint32_t> StateChanges<Rules>::step(std::size_t at, const tw_tick& tick,
                                                       std::vector<tw_game_event>& events) {
  const ByteSpan marks = hash_.marks(game_);
  if (!game_.step(stepped_, tick, events, marks)) return std::nullopt;
  Changes& changes = at == changes_.size() ? changes_.push_back() : changes_[at];
  changes.clear();
  prefetch_marked(marks, stepped_.data());
  prefetch_marked(marks, before_.data());
  for_each_marked(marks, [&](std::size_t block) { note_changes(block, changes); });
  head_ = at;
  return hash_.of(game_, state(at));
}

template <class Rules>
std::optional<std::uint32_t> StateChanges<Rules>::rewind(std::size_t at) {
  if (at == head_) return std::nullopt;
  if (cursor_at_ > at) move_cursor(at);
  const ByteSpan marks = hash_.marks(game_);
  for (; head_ > at; --head_) {
    for (const Change& change : changes_[head_]) {
      flip(before_[change.line], change.bits);
      stepped_[change.line] = before_[change.line];
      marks[change.line / kLinesPerBlock] = 1;
    }
  }
  prefetch_marked(marks, before_.data());
  return hash_.of(game_, state_in(before_));
}

template <class Rules>
void StateChanges<Rules>::note_changes(std::size_t block, Changes& changes) {
  for (std::size_t line = block * kLinesPerBlock; line < (block + 1) * kLinesPerBlock; ++line) {
    const Line& now = stepped_[line];
    Line& before = before_[line];
    std::uint64_t any = 0;
    for (std::size_t word = 0; word < now.size(); ++word) any |= now[word] ^ before[word];
    if (any == 0) continue;
    flip(changes.emplace_back(Change{line, before}).bits, now);
    before = now;
  }
}

template <class Rules>
void StateChanges<Rules>::move_cursor(std::size_t at) {
  for (std::size_t each = std::min(at, *cursor_at_) + 1; each <= std::max(at, *cursor_at_); ++each) {
    for (const Change& change : changes_[each]) flip(cursor_[change.line], change.bits);
    unread_changes_ += changes_[each].size();
  }
  cursor_at_ = at;
}

template <class Rules>
ByteView StateChanges<Rules>::state(std::size_t at) {
  if (at == head_) return state_in(stepped_);
  if (!cursor_at_) std::tie(cursor_, cursor_at_) = std::tie(before_, head_);
  move_cursor(at);
  unread_changes_ = 0;
  return state_in(cursor_);
}

template <class Rules>
ByteView StateChanges<Rules>::hashed_state(std::size_t at) {
  return at < head_ ? state(at) : state_in(before_);
}

template <class Rules>
ByteView StateChanges<Rules>::state_in(const Lines& lines) const {
  return {reinterpret_cast<const std::uint8_t*>(lines.data()), game_.table().state_bytes};
}

template <class Rules>
void StateChanges<Rules>::forget(std::size_t count) {
  TW_CHECK(count <= head_);
  // It is given up once keeping it has cost as much as making it again would.
  if (unread_changes_ > before_.size() / kCopiedLinesPerChange + head_ * changes_[head_].size())
    cursor_at_.reset();
  if (cursor_at_) {
    move_cursor(std::max(*cursor_at_, count));
    *cursor_at_ -= count;
  }
  changes_.pop_front(count);
  head_ -= count;
}

}  // namespace tw
