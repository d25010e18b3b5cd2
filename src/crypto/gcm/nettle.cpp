// The client library's cipher library, which runs on any processor and uses AES instructions where it finds
// them. Its hash table takes 4 KiB, so a key holds only the round keys and each message makes the table anew.
#include <nettle/gcm.h>
#include <nettle/nettle-meta.h>

#include "crypto/gcm.h"

namespace tw::gcm {
namespace {

void run(decltype(gcm_encrypt)& transform, const Key& key, const Message& message, ByteSpan tag) {
  const auto& [nonce, header, payload] = message;
  const auto* const rounds = structure_in<aes128_ctx>(key);
  nettle_cipher_func* const cipher = nettle_aes128.encrypt;
  gcm_key table;
  gcm_ctx context;
  gcm_set_key(&table, rounds, cipher);
  gcm_set_iv(&context, &table, nonce.size(), nonce.data());
  gcm_update(&context, &table, header.size(), header.data());
  transform(&context, &table, rounds, cipher, payload.size(), payload.data(), payload.data());
  gcm_digest(&context, &table, rounds, cipher, tag.size(), tag.data());
}

}  // namespace

void expand(std::span<const std::uint8_t, kSecretBytes> secret, Key& key) {
  aes128_set_encrypt_key(structure_in<aes128_ctx>(key), secret.data());
}

void encrypt(const Key& key, std::uint64_t number, ByteSpan datagram, std::size_t header_bytes) {
  run(gcm_encrypt, key, {number, datagram, header_bytes}, datagram.last(kTagBytes));
}

void decrypt(const Key& key, std::uint64_t number, ByteSpan datagram, std::size_t header_bytes,
             std::span<std::uint8_t, kTagBytes> tag) {
  run(gcm_decrypt, key, {number, datagram, header_bytes}, tag);
}

std::size_t low_powers_at() {
  return kRoundKeysBytes;
}

}  // namespace tw::gcm
