#include "crypto/cipher.h"

#include <sodium.h>

namespace tw {

CipherKey::CipherKey(const Secret& secret) {
  gcm::expand(std::span(secret).first<gcm::kSecretBytes>(), key_);
}

bool CipherKey::open(std::uint64_t number, ByteSpan datagram, std::size_t header_bytes) const {
  if (datagram.size() < header_bytes + kTagBytes) return false;
  std::array<std::uint8_t, kTagBytes> tag{};
  gcm::decrypt(key_, number, datagram, header_bytes, tag);
  return crypto_verify_16(tag.data(), datagram.last(kTagBytes).data()) == 0;
}

}  // namespace tw
