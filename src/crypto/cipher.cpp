#include "crypto/cipher.h"

#include <sodium.h>

#include <cstring>

#include "base/check.h"

namespace tw {
namespace {

gcm::Message message_in(std::uint64_t number, ByteSpan datagram, std::size_t header_bytes) {
  gcm::Message message{.header = datagram.first(header_bytes),
                       .payload = datagram.subspan(header_bytes, datagram.size() - header_bytes - kTagBytes)};
  std::memcpy(message.nonce.data(), &number, sizeof number);
  return message;
}

}  // namespace

CipherKey::CipherKey(const Secret& secret) {
  gcm::expand(std::span(secret).first<gcm::kSecretBytes>(), key_);
}

void CipherKey::seal(std::uint64_t number, ByteSpan datagram, std::size_t header_bytes) const {
  TW_CHECK(datagram.size() >= header_bytes + kTagBytes);
  gcm::encrypt(key_, message_in(number, datagram, header_bytes), datagram.last<kTagBytes>());
}

bool CipherKey::open(std::uint64_t number, ByteSpan datagram, std::size_t header_bytes) const {
  if (datagram.size() < header_bytes + kTagBytes) return false;
  std::array<std::uint8_t, kTagBytes> tag{};
  gcm::decrypt(key_, message_in(number, datagram, header_bytes), tag);
  return crypto_verify_16(tag.data(), datagram.last(kTagBytes).data()) == 0;
}

}  // namespace tw
