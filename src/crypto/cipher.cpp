#include "crypto/cipher.h"

#include <intel-ipsec-mb.h>
#include <sodium.h>

#include <cstring>

#include "base/check.h"

namespace tw {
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

using Nonce = std::array<std::uint8_t, 12>;

Nonce nonce_of(std::uint64_t number) {
  Nonce nonce{};
  std::memcpy(nonce.data(), &number, sizeof number);
  return nonce;
}

}  // namespace

CipherKey::CipherKey(const Secret& secret) {
  static_assert(sizeof(gcm_key_data) <= sizeof schedule_);
  IMB_AES128_GCM_PRE(routines(), secret.data(), reinterpret_cast<gcm_key_data*>(schedule_.data()));
}

/// The powers are stored highest first, and the widest routines keep 48 where the others keep 8.
std::size_t CipherKey::low_powers_at() {
  const bool widest = (routines()->features & IMB_CPUFLAGS_AVX512_T2) == IMB_CPUFLAGS_AVX512_T2;
  return offsetof(gcm_key_data, ghash_keys) + (widest ? 40 * IMB_AES_BLOCK_SIZE : 0);
}

void CipherKey::seal(std::uint64_t number, ByteSpan datagram, std::size_t header_bytes) const {
  TW_CHECK(datagram.size() >= header_bytes + kTagBytes);
  const ByteSpan payload = datagram.subspan(header_bytes, datagram.size() - header_bytes - kTagBytes);
  const Nonce nonce = nonce_of(number);
  gcm_context_data context;
  IMB_AES128_GCM_ENC(routines(), reinterpret_cast<const gcm_key_data*>(schedule_.data()), &context,
                     payload.data(), payload.data(), payload.size(), nonce.data(), datagram.data(),
                     header_bytes, datagram.last(kTagBytes).data(), kTagBytes);
}

bool CipherKey::open(std::uint64_t number, ByteSpan datagram, std::size_t header_bytes) const {
  if (datagram.size() < header_bytes + kTagBytes) return false;
  const ByteSpan payload = datagram.subspan(header_bytes, datagram.size() - header_bytes - kTagBytes);
  const Nonce nonce = nonce_of(number);
  gcm_context_data context;
  std::array<std::uint8_t, kTagBytes> tag{};
  IMB_AES128_GCM_DEC(routines(), reinterpret_cast<const gcm_key_data*>(schedule_.data()), &context,
                     payload.data(), payload.data(), payload.size(), nonce.data(), datagram.data(),
                     header_bytes, tag.data(), tag.size());
  return crypto_verify_16(tag.data(), datagram.last(kTagBytes).data()) == 0;
}

}  // namespace tw
