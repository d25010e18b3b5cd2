#include "crypto/keys.h"

#include <sodium.h>

#include <algorithm>

#include "base/check.h"

namespace tw {
namespace {

constexpr int kBase64Variant = sodium_base64_VARIANT_URLSAFE_NO_PADDING;

void start_sodium() {
  static const int status = sodium_init();
  TW_CHECK(status >= 0);
}

}  // namespace

Secret keyed_hash(const Secret& key, ByteView message) {
  start_sodium();
  Secret out;
  crypto_generichash(out.data(), out.size(), message.data(), message.size(), key.data(), key.size());
  return out;
}

bool secrets_equal(ByteView a, ByteView b) {
  return a.size() == b.size() && sodium_memcmp(a.data(), b.data(), a.size()) == 0;
}

Secret fresh_secret() {
  start_sodium();
  Secret secret;
  randombytes_buf(secret.data(), secret.size());
  return secret;
}

void Random::fill(ByteSpan out) {
  start_sodium();
  const auto nonce = std::bit_cast<std::array<std::uint8_t, crypto_stream_chacha20_NONCEBYTES>>(draws_++);
  crypto_stream_chacha20(out.data(), out.size(), nonce.data(), seed_.data());
}

Random::result_type Random::operator()() {
  std::array<std::uint8_t, sizeof(result_type)> bytes{};
  fill(bytes);
  return std::bit_cast<result_type>(bytes);
}

std::string to_hex(ByteView bytes) {
  std::string text(bytes.size() * 2, '\0');
  sodium_bin2hex(text.data(), text.size() + 1, bytes.data(), bytes.size());
  return text;
}

std::optional<Bytes> from_hex(std::string_view text) {
  Bytes bytes(text.size() / 2 + 1);
  std::size_t size = 0;
  if (sodium_hex2bin(bytes.data(), bytes.size(), text.data(), text.size(), nullptr, &size, nullptr) != 0) {
    return std::nullopt;
  }
  bytes.resize(size);
  return bytes;
}

std::string to_base64(ByteView bytes) {
  std::string text(sodium_base64_encoded_len(bytes.size(), kBase64Variant) - 1, '\0');
  sodium_bin2base64(text.data(), text.size() + 1, bytes.data(), bytes.size(), kBase64Variant);
  return text;
}

std::optional<Bytes> from_base64(std::string_view text) {
  // libsodium takes bytes over 127 for digits, and NUL for one of the blanks that it is told to skip.
  if (std::ranges::any_of(text, [](unsigned char c) { return c == 0 || c > 127; })) return std::nullopt;
  Bytes bytes(text.size() + 1);
  std::size_t size = 0;
  if (sodium_base642bin(bytes.data(), bytes.size(), text.data(), text.size(), " \t\r\n", &size, nullptr,
                        kBase64Variant) != 0) {
    return std::nullopt;
  }
  bytes.resize(size);
  return bytes;
}

std::optional<MatchId> parse_match_id(std::string_view text) {
  const std::optional<Bytes> bytes = from_hex(text);
  return bytes ? decode<MatchId>(*bytes) : std::nullopt;
}

}  // namespace tw
