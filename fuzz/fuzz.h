// What the fuzz targets share.
#pragma once

#include <fuzzer/FuzzedDataProvider.h>

#include "base/check.h"
#include "base/wire.h"
#include "protocol/link.h"
#include "protocol/pieces.h"

namespace tw {

/// Up to `size_max` bytes, in a block of their own so that reading past them is caught.
inline Bytes take_bytes(FuzzedDataProvider& input, std::size_t size_max) {
  return input.ConsumeBytes<std::uint8_t>(input.ConsumeIntegralInRange<std::size_t>(0, size_max));
}

/// Any bytes, but cut or filled with zeros to the end of the Message that they begin, if they begin one.
template <class Message>
Bytes take_encoded(FuzzedDataProvider& input) {
  const Bytes bytes = take_bytes(input, 255);
  Bytes padded = bytes;
  padded.resize(bytes.size() + 128);
  Reader reader(padded);
  reader.read<Message>();
  padded.resize(reader.empty() ? bytes.size() : padded.size() - reader.rest().size());
  return padded;
}

/// From a millisecond to `2^log2_max`, so that a short input can reach a long time-out.
inline Duration take_duration(FuzzedDataProvider& input, int log2_max) {
  return 1ms * (1 << input.ConsumeIntegralInRange(0, log2_max));
}

/// One of an enum whose last value is `kLast`.
template <class Enum>
Enum take_enum(FuzzedDataProvider& input) {
  return static_cast<Enum>(input.ConsumeIntegralInRange(0, static_cast<int>(Enum::kLast)));
}

/// An Up or a Down.
template <class Header>
Bytes sealed(decltype(Header::link) link, Sealer& sealer, ByteView payload) {
  Bytes datagram(Header::datagram_bytes(payload.size()));
  std::ranges::copy(payload, datagram.begin() + Header::kBytes);
  Header::seal(link, sealer, datagram);
  return datagram;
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
