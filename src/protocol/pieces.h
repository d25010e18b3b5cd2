// Messages too large for one datagram, on links and on trunks.
#pragma once

#include <array>
#include <optional>

#include "base/bytes.h"

namespace tw {

/// One piece of such a message. If a piece is lost, so is the message.
struct Piece {
  static constexpr std::size_t kBytesMax = 1152;
  static constexpr std::size_t kCountMax = 64;

  std::uint32_t message = 0;  ///< Counts such messages on the channel.
  std::uint8_t index = 0;
  std::uint8_t count = 0;
  ByteView bytes;  ///< kBytesMax of them, but for the last piece.

  void fields(auto& io) {
    io(message, index, count, bytes);
    io.require(index < count && count <= kCountMax);
    io.require(index + 1 == count ? bytes.size() <= kBytesMax : bytes.size() == kBytesMax);
  }
};

void for_each_piece(std::uint32_t number, ByteView message, const auto& visit) {
  const auto count = static_cast<std::uint8_t>((message.size() + Piece::kBytesMax - 1) / Piece::kBytesMax);
  for (std::uint8_t index = 0; index < count; ++index) {
    const ByteView rest = message.subspan(index * Piece::kBytesMax);
    visit(Piece{number, index, count, rest.first(std::min(rest.size(), Piece::kBytesMax))});
  }
}

/// Puts together the pieces of a channel's last few messages, in any order.
class Assembler {
 public:
  /// The whole message, if this was its last missing piece. Good until the next call.
  std::optional<ByteView> add(const Piece& piece);

 private:
  struct Partial {
    std::uint32_t message = 0;
    std::uint8_t count = 0;
    std::uint64_t held = 0;  ///< One bit for each piece.
    Bytes bytes;
  };

  std::array<Partial, 16> partials_;
};

}  // namespace tw
