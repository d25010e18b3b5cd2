// What only a holder of the mesh file can say. Joined relays have the mesh's secret, but not this key.
#pragma once

#include "crypto/keys.h"

namespace tw {

/// Ed25519's.
using PublicKey = std::array<std::uint8_t, 32>;
using Signature = std::array<std::uint8_t, 64>;

PublicKey public_key_of(const Secret& signing_key);
/// A statement comes from derive(), whose purpose keeps it from passing for one of another kind.
Signature sign(const Secret& signing_key, const Secret& statement);
[[nodiscard]] bool is_signed(const PublicKey& key, const Secret& statement, const Signature& signature);

}  // namespace tw
