#include "state/state_hash.h"

#ifdef __x86_64__
#include <emmintrin.h>
#endif

#include "base/prefetch.h"
#include "state/quick_hash.h"

namespace tw {
namespace {

/// Blocks that change places must change the sum. Recordings hold these hashes, so this is fixed for good.
std::uint32_t hash_block(ByteView state, std::uint64_t number) {
  constexpr std::uint64_t kOdd = 0x9e3779b97f4a7c15;
  const ByteView rest = state.subspan(number * TW_BLOCK_BYTES);
  const ByteView bytes = rest.first(std::min<std::size_t>(rest.size(), TW_BLOCK_BYTES));
  return static_cast<std::uint32_t>((quick_hash(bytes) | 1) * (2 * number + 1) * kOdd >> 32);
}

}  // namespace

bool can_hash_states() {
  return quick_hash({}) != 0;
}

std::uint64_t marked_among(ByteView marks) {
  std::uint64_t bits = 0;
  std::size_t at = 0;
#ifdef __x86_64__
  for (; at + sizeof(__m128i) <= marks.size(); at += sizeof(__m128i)) {
    const __m128i some = _mm_loadu_si128(reinterpret_cast<const __m128i*>(&marks[at]));
    const auto clear =
        static_cast<std::uint64_t>(_mm_movemask_epi8(_mm_cmpeq_epi8(some, _mm_setzero_si128())));
    bits |= (clear ^ 0xffff) << at;
  }
#endif
  for (; at < marks.size(); ++at) bits |= std::uint64_t{marks[at] != 0} << at;
  return bits;
}

void prefetch_marked(ByteView marks, const void* state) {
  // A few blocks are scattered and cold. Many lie side by side, and the processor fetches those by itself.
  constexpr std::size_t kBlocksMax = 32;
  std::size_t fetched = 0;
  for_each_marked(marks, [&](std::size_t block) {
    if (fetched++ < kBlocksMax)
      prefetch_bytes(static_cast<const std::uint8_t*>(state) + block * TW_BLOCK_BYTES, TW_BLOCK_BYTES);
  });
}

ByteSpan StateHash::marks(const GameTable& game) {
  if (game.marks_writes() && marks_.empty()) {
    marks_.assign(game.block_count(), 1);
    blocks_.resize(marks_.size());
  }
  return marks_;
}

std::uint32_t StateHash::of(const GameTable& game, ByteView state) {
  if (!game.marks_writes()) return of_whole(game, state);
  for_each_marked(marks(game), [&](std::size_t block) {
    sum_ -= blocks_[block];
    sum_ += blocks_[block] = hash_block(state, block);
  });
  std::ranges::fill(marks_, 0);
  return sum_;
}

std::uint32_t StateHash::of_whole(const GameTable& game, ByteView state) {
  if (!game.marks_writes()) return static_cast<std::uint32_t>(quick_hash(state));
  std::uint32_t sum = 0;
  for (std::size_t block = 0; block < game.block_count(); ++block) sum += hash_block(state, block);
  return sum;
}

std::uint32_t hash_of_frame(std::uint32_t head_hash, ByteView head_view, ByteView confirmed_view) {
  return static_cast<std::uint32_t>(head_hash + (quick_hash(head_view) >> 32) +
                                    2 * (quick_hash(confirmed_view) >> 32));
}

}  // namespace tw
