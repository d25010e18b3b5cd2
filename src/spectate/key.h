#pragma once

#include "match/replica.h"

namespace tw::spectate {

/// All that a replay starts from.
struct Key {
  GameVersion game{};
  Bytes teams;  ///< By player.
  Replica replica;

  /// Compressed. The replica is fit, and its state can be had. Its ledger will begin with the `earlier`
  /// events, once it is unpacked.
  static Bytes pack(const MatchSpec& spec, const Replica& replica,
                    const std::vector<Ledger::Event>& earlier = {});
  /// Nothing if it is malformed.
  static std::optional<Key> unpack(ByteView packed);
};

}  // namespace tw::spectate
