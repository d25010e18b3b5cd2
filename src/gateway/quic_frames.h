// The frames of a decrypted QUIC packet (RFC 9000, section 19, and RFC 9221), read from untrusted bytes.
#pragma once

#include <array>
#include <optional>

#include "base/bytes.h"

namespace tw::gateway {

struct QuicFrame {
  /// Those that have several forms are named by the first.
  enum Type : std::uint8_t {
    kPadding = 0x00,
    kPing = 0x01,
    kAck = 0x02,
    kResetStream = 0x04,
    kStopSending = 0x05,
    kCrypto = 0x06,
    kNewToken = 0x07,
    kStream = 0x08,
    kMaxData = 0x10,
    kMaxStreamData = 0x11,
    kMaxStreams = 0x12,
    kDataBlocked = 0x14,
    kStreamDataBlocked = 0x15,
    kStreamsBlocked = 0x16,
    kNewConnectionId = 0x18,
    kRetireConnectionId = 0x19,
    kPathChallenge = 0x1a,
    kPathResponse = 0x1b,
    kConnectionClose = 0x1c,
    kHandshakeDone = 0x1e,
    kUndefined = 0x20,
    kDatagram = 0x30,
  };
  /// Bits of the type of a kStream.
  static constexpr std::uint8_t kHasLength = 2;
  static constexpr std::uint8_t kHasOffset = 4;

  std::uint8_t type = kPadding;
  std::array<std::uint64_t, 4> numbers{};  ///< Its first integers, but for the length of `data`.
  ByteView data{};
};

/// Takes one off the front, unless it is cut short or of no known type.
std::optional<QuicFrame> take_frame(ByteView& payload);

}  // namespace tw::gateway
