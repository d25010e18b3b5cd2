#include "protocol/pieces.h"

#include <algorithm>
#include <bit>
#include <cstring>

namespace tw {

std::optional<ByteView> Assembler::add(const Piece& piece) {
  Partial& partial = partials_[piece.message % partials_.size()];
  // The count of messages wraps on a trunk that lives long enough.
  const bool superseded =
      partial.count != 0 && static_cast<std::int32_t>(piece.message - partial.message) < 0;
  if (superseded) return std::nullopt;
  if (piece.message != partial.message || piece.count != partial.count) {
    partial.message = piece.message;
    partial.count = piece.count;
    partial.held = 0;
    partial.bytes.resize(piece.count * Piece::kBytesMax);
  }
  const std::uint64_t bit = std::uint64_t{1} << piece.index;
  if ((partial.held & bit) != 0) return std::nullopt;
  partial.held |= bit;

  partial.sizes[piece.index] = static_cast<std::uint16_t>(piece.bytes.size());
  std::ranges::copy(piece.bytes, &partial.bytes[piece.index * Piece::kBytesMax]);
  if (std::popcount(partial.held) < partial.count) return std::nullopt;

  std::size_t size = 0;
  for (std::size_t index = 0; index < partial.count; size += partial.sizes[index++]) {
    const std::size_t offset = index * Piece::kBytesMax;
    if (offset != size) std::memmove(&partial.bytes[size], &partial.bytes[offset], partial.sizes[index]);
  }
  partial.bytes.resize(size);
  return partial.bytes;
}

}  // namespace tw
