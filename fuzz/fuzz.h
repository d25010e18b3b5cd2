// What the fuzz targets share.
#pragma once

#include <fuzzer/FuzzedDataProvider.h>

#include "base/check.h"
#include "base/wire.h"
#include "protocol/pieces.h"

namespace tw {

/// Up to `size_max` bytes, in a block of their own so that reading past them is caught.
inline Bytes take_bytes(FuzzedDataProvider& input, std::size_t size_max) {
  return input.ConsumeBytes<std::uint8_t>(input.ConsumeIntegralInRange<std::size_t>(0, size_max));
}

/// A piece made of `bytes`. Pads them when it should be full, which mutation would seldom arrange.
inline Piece take_piece(FuzzedDataProvider& input, Bytes& bytes) {
  Piece piece{.message = input.ConsumeIntegral<std::uint8_t>(),
              .index = input.ConsumeIntegral<std::uint8_t>(),
              .count = input.ConsumeIntegral<std::uint8_t>()};
  if (piece.index + 1 < piece.count) bytes.resize(Piece::kBytesMax);
  piece.bytes = bytes;
  return piece;
}

/// Decodes, and checks that a message which was accepted survives being passed on.
template <class Message>
std::optional<Message> decode_stable(ByteView bytes) {
  std::optional<Message> message = decode<Message>(bytes);
  if (message) {
    const Bytes written = encode(*message);
    const std::optional<Message> again = decode<Message>(written);
    TW_CHECK(written.size() <= bytes.size() && again && encode(*again) == written);
  }
  return message;
}

/// Each target defines this.
void fuzz(FuzzedDataProvider& input);

}  // namespace tw
