#pragma once

#include "match/replica.h"

namespace tw::spectate {

/// All that a replay starts from.
struct Key {
  GameVersion game{};
  Bytes teams;  ///< By player.
  Replica replica;

  /// Compressed. The replica is fit.
  static Bytes pack(const MatchSpec& spec, const Replica& replica);
  /// Nothing if it is malformed.
  static std::optional<Key> unpack(ByteView packed);
};

}  // namespace tw::spectate
