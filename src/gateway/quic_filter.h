// Edits a client's decrypted packets before ngtcp2 reads them, so that they cannot reach its known aborts.
//
// - Version 0.12 aborts if it retires one of the client's ids twice, which takes a spare id or a repeated
// frame.
//   So a NEW_CONNECTION_ID passes only if it retires the id in use, and then takes its place.
// - It aborts if a late packet comes once an acknowledgement has made it forget the newest. So a late packet
//   acknowledges nothing.
#pragma once

#include <array>
#include <deque>
#include <optional>
#include <utility>

#include "base/bytes.h"

namespace tw::gateway {

/// Set in the first byte of the handshake's packets.
inline constexpr std::uint8_t kLongHeader = 0x80;

/// For one connection.
class QuicFilter {
 public:
  /// Every cipher of TLS 1.3 has this size. A packet's is its key's IV, exclusive-or its number.
  using Nonce = std::array<std::uint8_t, 12>;

  /// False if the packet must be dropped.
  [[nodiscard]] bool edit(ByteView header, const Nonce& nonce, ByteSpan payload);
  /// The IV of the client's next key.
  void expect_key(const Nonce& iv);
  /// Whether a PATH_CHALLENGE has passed since the last call.
  bool take_challenge() { return std::exchange(challenged_, false); }

 private:
  /// Packets that are numbered together.
  struct Space {
    std::deque<Nonce> ivs;
    std::optional<Nonce> newest;
    bool has_acknowledged = false;

    bool is_newest(ByteView header, const Nonce& nonce);
  };

  Space initial_;
  Space handshake_;
  Space established_;
  std::uint64_t id_in_use_ = 0;
  bool challenged_ = false;
};

}  // namespace tw::gateway
