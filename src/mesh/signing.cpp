#include "mesh/signing.h"

#include <sodium.h>

namespace tw {
namespace {

struct KeyPair {
  explicit KeyPair(const Secret& seed) {
    crypto_sign_seed_keypair(public_key.data(), private_key.data(), seed.data());
  }

  PublicKey public_key{};
  std::array<std::uint8_t, crypto_sign_SECRETKEYBYTES> private_key{};
};

}  // namespace

PublicKey public_key_of(const Secret& signing_key) {
  return KeyPair(signing_key).public_key;
}

Signature sign(const Secret& signing_key, const Secret& statement) {
  Signature signature;
  crypto_sign_detached(signature.data(), nullptr, statement.data(), statement.size(),
                       KeyPair(signing_key).private_key.data());
  return signature;
}

bool is_signed(const PublicKey& key, const Secret& statement, const Signature& signature) {
  return crypto_sign_verify_detached(signature.data(), statement.data(), statement.size(), key.data()) == 0;
}

}  // namespace tw
