// Inputs that need no link. A relay that has restarted has forgotten its links, and may come to lead before a
// client has made another. So a client that cannot be sure of a link sends its inputs this way too.
//
// Anybody who has seen one can send it again, from anywhere. It is never answered, and only its inputs are
// taken, which count once however often they come.
#pragma once

#include "protocol/link.h"

namespace tw {

/// In the clear before the sealed up::Message, after the type.
struct UnlinkedHeader {
  static constexpr std::size_t kBytes = 1 + sizeof(MatchId) + 1 + 8 + 8;

  MatchId match;
  PlayerIndex player = 0;
  ConnectionId connection{};
  /// The nonce. It is a keyed hash of the message, and no count: the relay adds nothing to the key, so two
  /// clients that were given one seed would count alike.
  std::uint64_t number = 0;

  /// Does not authenticate: the key depends on what the header says.
  static std::optional<UnlinkedHeader> peek(ByteView datagram);
  static constexpr std::size_t datagram_bytes(std::size_t payload_bytes) {
    return kBytes + payload_bytes + kTagBytes;
  }

  void fields(auto& io) { io(match, player, Fixed<8>(connection), Fixed<8>(number)); }
};

/// For the match, player and connection of `sender`.
Bytes write_unlinked(const Hello& sender, ByteView payload, const Secret& player_key);
/// The payload, if the datagram is authentic.
std::optional<Bytes> open_unlinked(ByteView datagram, const Secret& player_key);

}  // namespace tw
