#include "protocol/pieces.h"

#include <algorithm>
#include <bit>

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

  const std::size_t offset = piece.index * Piece::kBytesMax;
  if (piece.index + 1 == piece.count) partial.bytes.resize(offset + piece.bytes.size());
  std::ranges::copy(piece.bytes, partial.bytes.data() + offset);
  if (std::popcount(partial.held) < partial.count) return std::nullopt;
  return partial.bytes;
}

}  // namespace tw
