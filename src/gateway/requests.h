// The requests that open a tunnel, read from untrusted bytes.
#pragma once

#include <optional>
#include <string>

#include "base/bytes.h"

namespace tw::gateway {

/// Browsers send the cookies of the gateway's domain.
inline constexpr std::size_t kRequestBytesMax = 16 * 1024;

struct Request {
  enum class Kind : std::uint8_t { kIncomplete, kTunnel, kOther };

  Kind kind = Kind::kIncomplete;
  std::optional<std::string> origin{};
  std::string key{};  ///< Sec-WebSocket-Key.
};

/// HTTP/1.1's upgrade to WebSocket. Each of these takes all that has come so far.
Request read_upgrade(ByteView bytes);
/// HTTP/3's CONNECT for WebTransport, from the start of its stream.
Request read_connect(ByteView bytes);

/// Takes one of QUIC's variable-length integers off the front, if it is all there.
std::optional<std::uint64_t> take_varint(ByteView& bytes);

}  // namespace tw::gateway
