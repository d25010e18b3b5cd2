// The inner steps of a delta, for any processor.
#pragma once

#include <bit>

#include "protocol/delta.h"

namespace tw::delta_plain {

/// One bit for each byte of a block that differs.
inline std::uint64_t changed_bytes(const std::uint8_t* a, const std::uint8_t* b) {
  std::uint64_t changed = 0;
  for (unsigned at = 0; at < kDeltaBlockBytes; ++at) changed |= std::uint64_t{a[at] != b[at]} << at;
  return changed;
}

inline std::uint8_t* write_block(const std::uint8_t* block, std::uint64_t changed, std::uint8_t* out) {
  std::uint8_t& words = *out++ = 0;
  for (unsigned word = 0; word < 8; ++word) {
    unsigned bitmap = static_cast<std::uint8_t>(changed >> (word * kDeltaWordBytes));
    if (bitmap == 0) continue;
    words |= static_cast<std::uint8_t>(1U << word);
    *out++ = static_cast<std::uint8_t>(bitmap);
    for (; bitmap != 0; bitmap &= bitmap - 1)
      *out++ = block[word * kDeltaWordBytes + std::countr_zero(bitmap)];
  }
  return out;
}

/// Reads a word's bitmap and the bytes that it marks.
inline void read_word(Reader& reader, std::uint8_t* word) {
  for (unsigned bitmap = reader.read<std::uint8_t>(); bitmap != 0; bitmap &= bitmap - 1)
    word[std::countr_zero(bitmap)] = reader.read<std::uint8_t>();
}

}  // namespace tw::delta_plain
