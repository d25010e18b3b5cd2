#include "protocol/delta.h"

#include <immintrin.h>

#include <algorithm>
#include <bit>

#include "base/check.h"

namespace tw {
namespace {

constexpr std::size_t kWordBytes = 8;
constexpr std::size_t kStretchBytes = 8 * kDeltaBlockBytes;

/// For each bitmap, the shuffle that gathers a word's marked bytes at its front, the one that puts them back
/// (negative where there is no mark), and how many they are.
struct Gather {
  std::array<std::uint8_t, kWordBytes> shuffle;
  std::array<std::uint8_t, kWordBytes> scatter;
  std::uint8_t count;
};

constexpr std::array<Gather, 256> kGathers = [] {
  std::array<Gather, 256> gathers{};
  for (unsigned bitmap = 0; bitmap < gathers.size(); ++bitmap) {
    for (std::uint8_t byte = 0; byte < kWordBytes; ++byte) {
      Gather& gather = gathers[bitmap];
      const bool marked = ((bitmap >> byte) & 1) != 0;
      gather.scatter[byte] = marked ? gather.count : 0x80;
      if (marked) gather.shuffle[gather.count++] = byte;
    }
  }
  return gathers;
}();

const __m128i* as_vector(const std::uint8_t* bytes) {
  return reinterpret_cast<const __m128i*>(bytes);
}

/// One bit for each byte of a block that differs.
std::uint64_t changed_bytes(const std::uint8_t* a, const std::uint8_t* b) {
  std::uint64_t same = 0;
  for (unsigned at = 0; at < kDeltaBlockBytes; at += 16) {
    const __m128i equal =
        _mm_cmpeq_epi8(_mm_loadu_si128(as_vector(a + at)), _mm_loadu_si128(as_vector(b + at)));
    same |= std::uint64_t{static_cast<std::uint16_t>(_mm_movemask_epi8(equal))} << at;
  }
  return ~same;
}

[[gnu::target("avx2")]] std::uint64_t changed_bytes_avx2(const std::uint8_t* a, const std::uint8_t* b) {
  std::uint64_t same = 0;
  for (unsigned at = 0; at < kDeltaBlockBytes; at += 32) {
    const __m256i equal = _mm256_cmpeq_epi8(_mm256_loadu_si256(reinterpret_cast<const __m256i*>(a + at)),
                                            _mm256_loadu_si256(reinterpret_cast<const __m256i*>(b + at)));
    same |= std::uint64_t{static_cast<std::uint32_t>(_mm256_movemask_epi8(equal))} << at;
  }
  return ~same;
}

/// Has no branch on the data, which would be unpredictable, and so may write a word past its end.
/// Every processor with the AES instructions that the cipher needs has SSSE3.
[[gnu::target("ssse3")]] std::uint8_t* write_block(const std::uint8_t* block, std::uint64_t changed,
                                                   std::uint8_t* out) {
  std::uint8_t* const word_bitmap = out++;
  unsigned words = 0;
  for (unsigned word = 0; word < 8; ++word) {
    const auto bitmap = static_cast<std::uint8_t>(changed >> (word * kWordBytes));
    const Gather& gather = kGathers[bitmap];
    const __m128i gathered = _mm_shuffle_epi8(_mm_loadl_epi64(as_vector(block + word * kWordBytes)),
                                              _mm_loadl_epi64(as_vector(gather.shuffle.data())));
    *out = bitmap;
    _mm_storel_epi64(reinterpret_cast<__m128i*>(out + 1), gathered);
    const unsigned present = bitmap != 0 ? 1 : 0;
    words |= present << word;
    out += gather.count + present;
  }
  *word_bitmap = static_cast<std::uint8_t>(words);
  return out;
}

/// Reads a bitmap, and calls `visit` with the offset of each part that it marks.
void for_each_marked(Reader& reader, std::size_t start, std::size_t part_bytes, const auto& visit) {
  for (unsigned bitmap = reader.read<std::uint8_t>(); bitmap != 0; bitmap &= bitmap - 1) {
    visit(start + std::countr_zero(bitmap) * part_bytes);
  }
}

/// Reads a word's bitmap and the bytes that it marks, with no branch on either while a whole word is left.
[[gnu::target("ssse3")]] void read_word(Reader& reader, std::uint8_t* word) {
  const Gather& gather = kGathers[reader.read<std::uint8_t>()];
  const ByteView rest = reader.rest();
  std::uint64_t marked = 0;
  if (rest.size() >= kWordBytes) [[likely]] {
    std::memcpy(&marked, rest.data(), kWordBytes);
  } else {
    std::ranges::copy(rest, reinterpret_cast<std::uint8_t*>(&marked));
  }
  reader.raw(gather.count);
  const __m128i scatter = _mm_loadl_epi64(as_vector(gather.scatter.data()));
  const __m128i kept =
      _mm_and_si128(_mm_loadl_epi64(as_vector(word)), _mm_cmplt_epi8(scatter, _mm_setzero_si128()));
  const __m128i changed = _mm_shuffle_epi8(_mm_cvtsi64_si128(static_cast<std::int64_t>(marked)), scatter);
  _mm_storel_epi64(reinterpret_cast<__m128i*>(word), _mm_or_si128(kept, changed));
}

/// Compares a stretch's blocks before it writes any, so that unchanged ones cost no branch.
template <auto kChangedBytes>
std::uint8_t* write_stretches(ByteView baseline, ByteView view, std::uint8_t* at) {
  std::uint8_t* end = at;
  for (std::size_t stretch = 0; stretch < view.size(); stretch += kStretchBytes) {
    std::array<std::uint64_t, 8> changed;
    unsigned blocks = 0;
    const std::size_t count = std::min(kStretchBytes, view.size() - stretch) / kDeltaBlockBytes;
    for (std::size_t block = 0; block < count; ++block) {
      const std::size_t offset = stretch + block * kDeltaBlockBytes;
      changed[block] = kChangedBytes(&baseline[offset], &view[offset]);
      blocks |= (changed[block] != 0 ? 1U : 0U) << block;
    }
    *at++ = static_cast<std::uint8_t>(blocks);
    for (; blocks != 0; blocks &= blocks - 1) {
      const unsigned block = std::countr_zero(blocks) % changed.size();
      end = at = write_block(&view[stretch + block * kDeltaBlockBytes], changed[block], at);
    }
  }
  return end;
}

[[gnu::target("avx2"), gnu::flatten]] std::uint8_t* write_stretches_avx2(ByteView baseline, ByteView view,
                                                                         std::uint8_t* at) {
  return write_stretches<changed_bytes_avx2>(baseline, view, at);
}

}  // namespace

ByteView write_delta(ByteView baseline, ByteView view, Bytes& out) {
  TW_CHECK(baseline.size() == view.size() && view.size() % kDeltaBlockBytes == 0);
  const std::size_t worst_bytes = view.size() + view.size() / 4 + kWordBytes;
  if (out.size() < worst_bytes) out.resize(worst_bytes);
  const auto write = __builtin_cpu_supports("avx2") ? write_stretches_avx2 : write_stretches<changed_bytes>;
  return {out.data(), write(baseline, view, out.data())};
}

bool apply_delta(ByteView delta, ByteSpan view) {
  Reader reader(delta);
  for (std::size_t stretch = 0; !reader.empty(); stretch += kStretchBytes) {
    for_each_marked(reader, stretch, kDeltaBlockBytes, [&](std::size_t block) {
      reader.require(block + kDeltaBlockBytes <= view.size());
      for_each_marked(reader, block, kWordBytes, [&](std::size_t word) { read_word(reader, &view[word]); });
    });
  }
  return reader.ok();
}

}  // namespace tw
