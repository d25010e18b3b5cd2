// All that is asked of a cipher library: AES-128-GCM. Each file in gcm/ provides it from one library, and a
// program links one of them (see CMakeLists.txt).
#pragma once

#include <array>
#include <cstdint>
#include <cstring>
#include <span>

#include "base/bytes.h"

namespace tw::gcm {

inline constexpr std::size_t kSecretBytes = 16;
inline constexpr std::size_t kTagBytes = 16;
/// Every library's key starts with these.
inline constexpr std::size_t kRoundKeysBytes = 176;

/// Room for a library's own structure, which may be copied as bytes.
struct Key {
  alignas(64) std::array<std::uint8_t, 1280> bytes;
};

/// The structure that lies in a key. One that does not fit does not compile.
template <class Structure>
const Structure* structure_in(const Key& key) {
  static_assert(sizeof(Structure) <= sizeof(Key),
                "this version of the cipher library needs a larger gcm::Key");
  static_assert(alignof(Key) % alignof(Structure) == 0);
  return reinterpret_cast<const Structure*>(key.bytes.data());
}

template <class Structure>
Structure* structure_in(Key& key) {
  return const_cast<Structure*>(structure_in<Structure>(static_cast<const Key&>(key)));
}

/// A datagram is a header, a payload and a tag. Its number is the nonce.
struct Message {
  Message(std::uint64_t number, ByteSpan datagram, std::size_t header_bytes)
      : header(datagram.first(header_bytes)),
        payload(datagram.data() + header_bytes, datagram.size() - header_bytes - kTagBytes) {
    std::memcpy(nonce.data(), &number, sizeof number);
  }

  std::array<std::uint8_t, 12> nonce{};
  ByteView header;   ///< Authenticated, and left as it is.
  ByteSpan payload;  ///< Changed in place.
};

void expand(std::span<const std::uint8_t, kSecretBytes> secret, Key& key);

/// Both write the tag that the ciphertext should have: the first into the datagram.
void encrypt(const Key& key, std::uint64_t number, ByteSpan datagram, std::size_t header_bytes);
void decrypt(const Key& key, std::uint64_t number, ByteSpan datagram, std::size_t header_bytes,
             std::span<std::uint8_t, kTagBytes> tag);

/// Where in a key the hash key's lowest powers are, which a short message reads. Only a hint for prefetching.
inline constexpr std::size_t kLowPowersBytes = 128;
[[nodiscard]] std::size_t low_powers_at();

}  // namespace tw::gcm
