// The relay's cipher library: the fastest for short messages, but only for x86-64.
#include <intel-ipsec-mb.h>

#include "base/check.h"
#include "crypto/gcm.h"

namespace tw::gcm {
namespace {

/// The table of routines that suit this processor. The GCM calls only read it.
IMB_MGR* routines() {
  static IMB_MGR* const manager = [] {
    IMB_MGR* made = alloc_mb_mgr(0);
    TW_CHECK(made != nullptr);
    init_mb_mgr_auto(made, nullptr);
    return made;
  }();
  return manager;
}

}  // namespace

void expand(std::span<const std::uint8_t, kSecretBytes> secret, Key& key) {
  IMB_AES128_GCM_PRE(routines(), secret.data(), structure_in<gcm_key_data>(key));
}

void encrypt(const Key& key, std::uint64_t number, ByteSpan datagram, std::size_t header_bytes) {
  const auto [nonce, header, payload] = Message(number, datagram, header_bytes);
  const auto tag = datagram.last<kTagBytes>();
  gcm_context_data context;
  IMB_AES128_GCM_ENC(routines(), structure_in<gcm_key_data>(key), &context, payload.data(), payload.data(),
                     payload.size(), nonce.data(), header.data(), header.size(), tag.data(), tag.size());
}

void decrypt(const Key& key, std::uint64_t number, ByteSpan datagram, std::size_t header_bytes,
             std::span<std::uint8_t, kTagBytes> tag) {
  const auto [nonce, header, payload] = Message(number, datagram, header_bytes);
  gcm_context_data context;
  IMB_AES128_GCM_DEC(routines(), structure_in<gcm_key_data>(key), &context, payload.data(), payload.data(),
                     payload.size(), nonce.data(), header.data(), header.size(), tag.data(), tag.size());
}

/// The powers are stored highest first, and the widest routines keep more than the others' eight.
std::size_t low_powers_at() {
  constexpr std::size_t kWidestPowers = IMB_VERSION_NUM < IMB_VERSION(1, 4, 0) ? 48 : 32;
  const bool widest = (routines()->features & IMB_CPUFLAGS_AVX512_T2) == IMB_CPUFLAGS_AVX512_T2;
  return offsetof(gcm_key_data, ghash_keys) +
         (widest ? kWidestPowers * IMB_AES_BLOCK_SIZE - kLowPowersBytes : 0);
}

}  // namespace tw::gcm
