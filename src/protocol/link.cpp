#include "protocol/link.h"

namespace tw {
namespace {

constexpr std::size_t kProofBytes = 16;

/// Appends proof that the writer holds `key`.
Bytes with_proof(Bytes message, const Secret& key) {
  const Secret proof = keyed_hash(key, message);
  Writer{message}.raw(ByteView{proof}.first(kProofBytes));
  return message;
}

ByteView without_proof(ByteView datagram) {
  return datagram.first(datagram.size() - kProofBytes);
}

bool is_proven(ByteView datagram, const Secret& key) {
  if (datagram.size() <= kProofBytes) return false;
  const Secret proof = keyed_hash(key, without_proof(datagram));
  return secrets_equal(ByteView{proof}.first(kProofBytes), datagram.last(kProofBytes));
}

template <class Message>
std::optional<Message> peek(ByteView datagram, DatagramType type) {
  if (datagram.size() <= kProofBytes || datagram[0] != static_cast<std::uint8_t>(type)) return std::nullopt;
  return decode_hot<Message>(without_proof(datagram).subspan(1));
}

Secret welcome_key(const Secret& player_key, const Hello& hello) {
  return derive(player_key, "welcome", hello);
}

}  // namespace

Bytes write_hello(const Hello& hello, const Secret& player_key) {
  return with_proof(encode(DatagramType::kHello, hello), player_key);
}

std::optional<Hello> peek_hello(ByteView datagram) {
  return peek<Hello>(datagram, DatagramType::kHello);
}

bool hello_is_authentic(ByteView datagram, const Secret& player_key) {
  return is_proven(datagram, player_key);
}

Bytes write_welcome(const Welcome& welcome, const Hello& hello, const Secret& player_key) {
  return with_proof(encode(DatagramType::kWelcome, welcome), welcome_key(player_key, hello));
}

std::optional<Welcome> read_welcome(ByteView datagram, const Hello& hello, const Secret& player_key) {
  const std::optional<Welcome> welcome = peek<Welcome>(datagram, DatagramType::kWelcome);
  return welcome && is_proven(datagram, welcome_key(player_key, hello)) ? welcome : std::nullopt;
}

Secret up_key(const Secret& player_key, const Hello& hello, const Welcome& welcome) {
  return derive(player_key, "up", hello, welcome);
}

Secret down_key(const Secret& player_key, const Hello& hello, const Welcome& welcome) {
  return derive(player_key, "down", hello, welcome);
}

}  // namespace tw
