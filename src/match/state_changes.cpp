#include "match/state_changes.h"

namespace tw {
namespace {

constexpr std::size_t kLineBytes = 64;
constexpr std::size_t kLinesPerBlock = TW_BLOCK_BYTES / kLineBytes;

void flip(auto& line, const auto& bits) {
  const auto copy = bits;  // So that the compiler knows that they do not overlap.
  for (std::size_t word = 0; word < line.size(); ++word) line[word] ^= copy[word];
}

}  // namespace

StateChanges::StateChanges(const Game& game, ByteView state)
    : game_(game), stepped_(game.block_count() * kLinesPerBlock) {
  static_assert(sizeof(Line) == kLineBytes);
  std::memcpy(stepped_.data(), state.data(), state.size());
  before_.assign(stepped_.begin(), stepped_.end());
  cursor_ = before_;
  saved_.push_back().hash = hash_.of(game_, state);
}

bool StateChanges::step(std::size_t at, const tw_tick& tick) {
  if (at <= head_) rewind_to(at - 1);
  Saved& next = at == saved_.size() ? saved_.push_back() : saved_[at];
  const ByteSpan state{reinterpret_cast<std::uint8_t*>(stepped_.data()), game_.table().state_bytes};
  const ByteSpan marks = hash_.marks(game_);
  if (!game_.step(stepped_, tick, next.emitted, marks)) {
    std::ranges::copy(before_, stepped_.begin());
    return false;
  }
  next.changes.clear();
  for_each_marked(marks, [&](std::size_t block) { note_changes(block, next); });
  next.hash = hash_.of(game_, state);
  head_ = at;
  return true;
}

void StateChanges::rewind_to(std::size_t at) {
  move_cursor(std::min(cursor_at_, at));
  const ByteSpan marks = hash_.marks(game_);
  for (; head_ > at; --head_) {
    for (const Change& change : saved_[head_].changes) {
      flip(before_[change.line], change.bits);
      stepped_[change.line] = before_[change.line];
      marks[change.line / kLinesPerBlock] = 1;
    }
  }
}

void StateChanges::note_changes(std::size_t block, Saved& next) {
  for (std::size_t line = block * kLinesPerBlock; line < (block + 1) * kLinesPerBlock; ++line) {
    const Line& now = stepped_[line];
    Line& before = before_[line];
    std::uint64_t any = 0;
    for (std::size_t word = 0; word < now.size(); ++word) any |= now[word] ^ before[word];
    if (any == 0) continue;
    flip(next.changes.emplace_back(Change{line, before}).bits, now);
    before = now;
  }
}

void StateChanges::move_cursor(std::size_t at) const {
  for (std::size_t each = std::min(at, cursor_at_) + 1; each <= std::max(at, cursor_at_); ++each) {
    for (const Change& change : saved_[each].changes) flip(cursor_[change.line], change.bits);
  }
  cursor_at_ = at;
}

ByteView StateChanges::state(std::size_t at) const {
  if (at < head_) move_cursor(at);
  return {reinterpret_cast<const std::uint8_t*>(at < head_ ? cursor_.data() : stepped_.data()),
          game_.table().state_bytes};
}

void StateChanges::forget(std::size_t count) {
  TW_CHECK(count <= head_);
  move_cursor(std::max(cursor_at_, count));
  saved_.pop_front(count);
  cursor_at_ -= count;
  head_ -= count;
}

void StateChanges::trace(Footprint& footprint, std::size_t sealing) const {
  footprint.add_elements(saved_.items_and_next());
  if (sealing <= head_) footprint.add_elements(saved_[sealing].changes);
}

}  // namespace tw
