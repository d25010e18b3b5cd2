// Messages too large for one datagram, on links and on trunks.
#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "base/bytes.h"

namespace tw {

/// One piece of such a message. If a piece is lost, so is the message, unless it goes again under its number.
struct Piece {
  static constexpr std::size_t kBytesMax = 1152;
  static constexpr std::size_t kCountMax = 64;
  /// The most that its code and other fields add to its bytes.
  static constexpr std::size_t kOverheadBytes = 10;
  /// On a link, a message that goes again keeps its number, so many times.
  static constexpr std::uint8_t kRepeatsMax = 12;

  std::uint32_t message = 0;  ///< Counts such messages on the channel.
  std::uint8_t index = 0;
  std::uint8_t count = 0;
  ByteView bytes;  ///< kBytesMax of them, but for the last piece, or where smaller ones were asked for.

  void fields(auto& io) {
    io(message, index, count, bytes);
    io.require(index < count && count <= kCountMax);
    io.require(bytes.size() <= kBytesMax);
  }
};

/// The pieces are larger than `bytes_max` only if there would otherwise be too many.
void for_each_piece(std::uint32_t number, ByteView message, const auto& visit,
                    std::size_t bytes_max = Piece::kBytesMax) {
  const std::size_t size = std::max(bytes_max, (message.size() + Piece::kCountMax - 1) / Piece::kCountMax);
  const auto count = static_cast<std::uint8_t>((message.size() + size - 1) / size);
  for (std::uint8_t index = 0; index < count; ++index) {
    const ByteView rest = message.subspan(index * size);
    visit(Piece{number, index, count, rest.first(std::min(rest.size(), size))});
  }
}

/// Puts together the pieces of a channel's last few messages, in any order.
class Assembler {
 public:
  static constexpr std::size_t kMessagesMax = 16;

  /// The whole message, if this was its last missing piece. Good until the next call.
  std::optional<ByteView> add(const Piece& piece);
  /// A bit for each piece of that message that has come.
  [[nodiscard]] std::uint64_t held(std::uint32_t message) const {
    const Partial& partial = partials_[message % kMessagesMax];
    return partial.message == message ? partial.held : 0;
  }

 private:
  struct Partial {
    std::uint32_t message = 0;
    std::uint8_t count = 0;
    std::uint64_t held = 0;  ///< One bit for each piece.
    Bytes bytes;             ///< Each piece has kBytesMax of room, until the last has come.
    std::array<std::uint16_t, Piece::kCountMax> sizes{};
  };

  std::array<Partial, kMessagesMax> partials_;
};

}  // namespace tw
