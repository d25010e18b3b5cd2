// Secrets, key derivation, randomness and the text forms of binary values, all on libsodium.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/wire.h"

namespace tw {

using Secret = std::array<std::uint8_t, 32>;

/// Keyed BLAKE2b-256.
Secret keyed_hash(const Secret& key, ByteView message);

/// The secret for one purpose and context. It reveals nothing about its parent or its siblings.
Secret derive(const Secret& parent, std::string_view purpose, const auto&... context) {
  return keyed_hash(parent, encode(bytes_of(purpose), context...));
}

/// Takes the same time wherever the two differ.
bool secrets_equal(ByteView a, ByteView b);

/// From the operating system. Logic never calls this: it is given a seed.
Secret fresh_secret();

/// A ChaCha20 stream: unpredictable from a fresh secret, repeatable from a fixed one.
/// It is a standard uniform random bit generator.
class Random {
 public:
  using result_type = std::uint64_t;

  explicit Random(const Secret& seed) : seed_(seed) {}

  void fill(ByteSpan out);
  result_type operator()();
  static constexpr result_type min() { return 0; }
  static constexpr result_type max() { return ~result_type{0}; }

 private:
  Secret seed_;
  std::uint64_t draws_ = 0;
};

std::string to_hex(ByteView bytes);
std::optional<Bytes> from_hex(std::string_view text);

/// URL-safe and unpadded. Reading skips white space.
std::string to_base64(ByteView bytes);
std::optional<Bytes> from_base64(std::string_view text);

inline std::string to_string(const MatchId& id) {
  return to_hex(id.bytes);
}
std::optional<MatchId> parse_match_id(std::string_view text);

}  // namespace tw
