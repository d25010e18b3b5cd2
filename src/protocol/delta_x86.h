// The inner steps of a delta, with the vector instructions of x86-64. delta_plain.h has them for the rest.
#pragma once

#include <immintrin.h>

#include <algorithm>

#include "protocol/delta.h"

namespace tw::delta_x86 {

/// For each bitmap, the shuffle that gathers a word's marked bytes at its front, the one that puts them back
/// (negative where there is no mark), and how many they are.
struct Gather {
  std::array<std::uint8_t, kDeltaWordBytes> shuffle;
  std::array<std::uint8_t, kDeltaWordBytes> scatter;
  std::uint8_t count;
};

inline constexpr std::array<Gather, 256> kGathers = [] {
  std::array<Gather, 256> gathers{};
  for (unsigned bitmap = 0; bitmap < gathers.size(); ++bitmap) {
    for (std::uint8_t byte = 0; byte < kDeltaWordBytes; ++byte) {
      Gather& gather = gathers[bitmap];
      const bool marked = ((bitmap >> byte) & 1) != 0;
      gather.scatter[byte] = marked ? gather.count : 0x80;
      if (marked) gather.shuffle[gather.count++] = byte;
    }
  }
  return gathers;
}();

inline const __m128i* as_vector(const std::uint8_t* bytes) {
  return reinterpret_cast<const __m128i*>(bytes);
}

/// One bit for each byte of a block that differs.
inline std::uint64_t changed_bytes(const std::uint8_t* a, const std::uint8_t* b) {
  std::uint64_t same = 0;
  for (unsigned at = 0; at < kDeltaBlockBytes; at += 16) {
    const __m128i equal =
        _mm_cmpeq_epi8(_mm_loadu_si128(as_vector(a + at)), _mm_loadu_si128(as_vector(b + at)));
    same |= std::uint64_t{static_cast<std::uint16_t>(_mm_movemask_epi8(equal))} << at;
  }
  return ~same;
}

[[gnu::target("avx2")]] inline std::uint64_t changed_bytes_avx2(const std::uint8_t* a,
                                                                const std::uint8_t* b) {
  std::uint64_t same = 0;
  for (unsigned at = 0; at < kDeltaBlockBytes; at += 32) {
    const __m256i equal = _mm256_cmpeq_epi8(_mm256_loadu_si256(reinterpret_cast<const __m256i*>(a + at)),
                                            _mm256_loadu_si256(reinterpret_cast<const __m256i*>(b + at)));
    same |= std::uint64_t{static_cast<std::uint32_t>(_mm256_movemask_epi8(equal))} << at;
  }
  return ~same;
}

/// Has no branch on the data, which would be unpredictable, and so may write a word past its end.
[[gnu::target("ssse3")]] inline std::uint8_t* write_block(const std::uint8_t* block, std::uint64_t changed,
                                                          std::uint8_t* out) {
  std::uint8_t* const word_bitmap = out++;
  unsigned words = 0;
  for (unsigned word = 0; word < 8; ++word) {
    const auto bitmap = static_cast<std::uint8_t>(changed >> (word * kDeltaWordBytes));
    const Gather& gather = kGathers[bitmap];
    const __m128i gathered = _mm_shuffle_epi8(_mm_loadl_epi64(as_vector(block + word * kDeltaWordBytes)),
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

[[gnu::target("avx512bw")]] inline std::uint64_t changed_bytes_avx512(const std::uint8_t* a,
                                                                      const std::uint8_t* b) {
  return _mm512_cmpneq_epi8_mask(_mm512_loadu_si512(a), _mm512_loadu_si512(b));
}

/// For each half of a block, the shuffle that puts each word after its bitmap, which is in a second vector.
inline constexpr auto kInterleavings = [] {
  std::array<std::array<std::uint8_t, kDeltaBlockBytes>, 2> halves{};
  for (std::size_t word = 0; word < 8; ++word) {
    std::uint8_t* const lanes = &halves[word / 4][word % 4 * (1 + kDeltaWordBytes)];
    lanes[0] = static_cast<std::uint8_t>(kDeltaBlockBytes + word);
    for (std::size_t byte = 0; byte < kDeltaWordBytes; ++byte)
      lanes[1 + byte] = static_cast<std::uint8_t>(word * kDeltaWordBytes + byte);
  }
  return halves;
}();

/// Lays out every bitmap and byte, and squeezes out those that are not wanted. It may write a block past its
/// end.
[[gnu::target("avx512vbmi,avx512vbmi2,avx512bw,bmi2,popcnt")]] inline std::uint8_t* write_block_avx512(
    const std::uint8_t* block, std::uint64_t changed, std::uint8_t* out) {
  constexpr std::uint64_t kBitmapLanes = 1 | 1 << 9 | 1 << 18 | 1 << 27;
  const __m512i bytes = _mm512_loadu_si512(block);
  const __m512i bitmaps = _mm512_set1_epi64(static_cast<std::int64_t>(changed));
  const auto words = static_cast<std::uint8_t>(_mm512_test_epi8_mask(bitmaps, bitmaps));
  *out++ = words;
  for (unsigned half = 0; half < 2; ++half) {
    const std::uint64_t wanted = _pdep_u64(words >> 4 * half, kBitmapLanes) |
                                 _pdep_u64(static_cast<std::uint32_t>(changed >> 32 * half), ~kBitmapLanes);
    const __m512i all =
        _mm512_permutex2var_epi8(bytes, _mm512_loadu_si512(kInterleavings[half].data()), bitmaps);
    _mm512_storeu_si512(out, _mm512_maskz_compress_epi8(wanted, all));
    out += _mm_popcnt_u64(wanted);
  }
  return out;
}

inline bool has_avx512() {
  return __builtin_cpu_supports("avx512vbmi") && __builtin_cpu_supports("avx512vbmi2");
}

/// Reads a word's bitmap and the bytes that it marks, with no branch on either while a whole word is left.
[[gnu::target("ssse3")]] inline void read_word(Reader& reader, std::uint8_t* word) {
  const Gather& gather = kGathers[reader.read<std::uint8_t>()];
  const ByteView rest = reader.rest();
  std::uint64_t marked = 0;
  if (rest.size() >= kDeltaWordBytes) [[likely]] {
    std::memcpy(&marked, rest.data(), kDeltaWordBytes);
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

}  // namespace tw::delta_x86
