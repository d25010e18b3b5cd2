#include "game/state_changes.h"

#include "base/prefetch.h"

namespace tw {
namespace {

constexpr std::size_t kLineBytes = 64;
constexpr std::size_t kLinesPerBlock = TW_BLOCK_BYTES / kLineBytes;
/// A few blocks are scattered and cold. Many lie side by side, and the processor fetches those by itself.
constexpr std::size_t kPrefetchedBlocksMax = 32;

void flip(auto& line, const auto& bits) {
  const auto copy = bits;  // So that the compiler knows that they do not overlap.
  for (std::size_t word = 0; word < line.size(); ++word) line[word] ^= copy[word];
}

}  // namespace

StateChanges::StateChanges(const Game& game, ByteView state)
    : game_(game), stepped_(game.block_count() * kLinesPerBlock) {
  static_assert(sizeof(Line) == kLineBytes);
  std::memcpy(stepped_.data(), state.data(), state.size());
  cursor_ = before_ = stepped_;
  changes_.push_back();
  static_cast<void>(hash_.of(game_, state));  // Until then every block is marked.
}

std::optional<std::uint32_t> StateChanges::step(std::size_t at, const tw_tick& tick,
                                                std::vector<tw_game_event>& events) {
  const ByteSpan marks = hash_.marks(game_);
  if (!game_.step(stepped_, tick, events, marks)) return std::nullopt;
  Changes& changes = at == changes_.size() ? changes_.push_back() : changes_[at];
  changes.clear();
  std::size_t fetched = 0;
  for_each_marked(marks, [&](std::size_t block) {
    if (fetched++ >= kPrefetchedBlocksMax) return;
    prefetch_bytes(&stepped_[block * kLinesPerBlock], TW_BLOCK_BYTES);
    prefetch_bytes(&before_[block * kLinesPerBlock], TW_BLOCK_BYTES);
  });
  for_each_marked(marks, [&](std::size_t block) { note_changes(block, changes); });
  head_ = at;
  return hash_.of(game_, state(at));
}

std::optional<std::uint32_t> StateChanges::rewind(std::size_t at) {
  if (at == head_) return std::nullopt;
  move_cursor(std::min(cursor_at_, at));
  const ByteSpan marks = hash_.marks(game_);
  for (; head_ > at; --head_) {
    for (const Change& change : changes_[head_]) {
      flip(before_[change.line], change.bits);
      stepped_[change.line] = before_[change.line];
      marks[change.line / kLinesPerBlock] = 1;
    }
  }
  return hash_.of(game_, state_in(before_));
}

void StateChanges::note_changes(std::size_t block, Changes& changes) {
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

void StateChanges::move_cursor(std::size_t at) {
  for (std::size_t each = std::min(at, cursor_at_) + 1; each <= std::max(at, cursor_at_); ++each) {
    for (const Change& change : changes_[each]) flip(cursor_[change.line], change.bits);
  }
  cursor_at_ = at;
}

ByteView StateChanges::state(std::size_t at) {
  if (at < head_) move_cursor(at);
  return state_in(at < head_ ? cursor_ : stepped_);
}

ByteView StateChanges::hashed_state(std::size_t at) {
  return at < head_ ? state(at) : state_in(before_);
}

ByteView StateChanges::state_in(const StateVector<Line>& lines) const {
  return {reinterpret_cast<const std::uint8_t*>(lines.data()), game_.table().state_bytes};
}

void StateChanges::forget(std::size_t count) {
  TW_CHECK(count <= head_);
  move_cursor(std::max(cursor_at_, count));
  changes_.pop_front(count);
  cursor_at_ -= count;
  head_ -= count;
}

}  // namespace tw
