#include "audit/live/wiretap.h"

#include <nettle/gcm.h>
#include <sodium.h>

#include <algorithm>
#include <cstring>
#include <stdexcept>

#include "audit/live/network.h"

namespace audit {
namespace {

using View = std::span<const uint8_t>;

constexpr uint8_t kHello = 0x10;
constexpr uint8_t kWelcome = 0x11;
constexpr uint8_t kDown = 0x13;
constexpr uint8_t kUnlinked = 0x15;
constexpr uint8_t kInputs = 2;
constexpr uint8_t kRoute = 2;
constexpr size_t kTicketKeyAt = 18;
constexpr size_t kHelloBytes = 42;
constexpr size_t kHelloLinkAt = 25;
constexpr size_t kWelcomeBytes = 21;
constexpr size_t kUpHeaderBytes = 9;
constexpr size_t kDownHeaderBytes = 6;
constexpr size_t kUnlinkedConnectionAt = 18;
constexpr size_t kUnlinkedHeaderBytes = 34;
constexpr size_t kTagBytes = 16;

uint32_t le32(View bytes) {
  uint32_t value = 0;
  std::memcpy(&value, bytes.data(), sizeof value);
  return value;
}

// The header ends with the number.
std::optional<std::vector<uint8_t>> decrypt(View datagram, size_t header_bytes, size_t number_bytes,
                                            View key) {
  std::vector<uint8_t> message(datagram.size() - header_bytes - kTagBytes);
  std::array<uint8_t, GCM_IV_SIZE> nonce{};
  std::ranges::copy(datagram.first(header_bytes).last(number_bytes), nonce.begin());
  gcm_aes128_ctx cipher;
  std::array<uint8_t, kTagBytes> tag{};
  gcm_aes128_set_key(&cipher, key.data());
  gcm_aes128_set_iv(&cipher, nonce.size(), nonce.data());
  gcm_aes128_update(&cipher, header_bytes, datagram.data());
  gcm_aes128_decrypt(&cipher, message.size(), message.data(), datagram.data() + header_bytes);
  gcm_aes128_digest(&cipher, tag.size(), tag.data());
  if (!std::ranges::equal(tag, datagram.last(kTagBytes))) return std::nullopt;
  return message;
}

struct Run {
  uint32_t first_open = 0;
  uint32_t first = 0;
  uint32_t end = 0;
};

// These two throw std::out_of_range if the message is cut short.
uint32_t read_var(const std::vector<uint8_t>& message, size_t& at) {
  uint32_t value = 0;
  for (uint32_t shift = 0, more = 0x80; more != 0 && shift < 32; shift += 7) {
    const uint32_t part = message.at(at++);
    value |= (part & 0x7f) << shift;
    more = part & 0x80;
  }
  return value;
}

Run run_in(const std::vector<uint8_t>& inputs) {
  size_t at = 1;
  const auto byte = [&] { return inputs.at(at++); };
  const auto var = [&] { return read_var(inputs, at); };
  const uint32_t skipped = byte() / 2;
  var();   // epoch
  var();   // frame
  byte();  // held_ms
  var();   // next_event
  const uint32_t first_open = var();
  Run run{first_open, first_open + skipped, first_open + skipped};
  for (; at < inputs.size(); ++run.end) {
    const uint8_t opening = byte();
    const bool in_full = (opening & 0x40) != 0;
    if (in_full) var();
    const size_t size = in_full ? byte() : opening & 0x3f;
    at += size;
  }
  return run;
}

}  // namespace

Wiretap::Wiretap(const std::string& ticket) {
  Bytes bytes(std::max(ticket.size(), kTicketKeyAt + secret_.size()));
  // The client library refuses a ticket that this cannot read, and then sends nothing.
  if (sodium_base642bin(bytes.data(), bytes.size(), ticket.data(), ticket.size(), nullptr, nullptr, nullptr,
                        sodium_base64_VARIANT_URLSAFE_NO_PADDING) == 0) {
    std::copy_n(bytes.begin() + kTicketKeyAt, secret_.size(), secret_.begin());
  }
}

void Wiretap::note_arriving(View datagram) {
  if (!datagram.empty() && datagram.front() == kDown) {
    if (const auto message = open(datagram); message && message->front() == kRoute) note_route(*message);
    return;
  }
  if (datagram.size() != 1 + kWelcomeBytes + kTagBytes || datagram.front() != kWelcome) return;
  const View welcome = datagram.subspan(1, kWelcomeBytes);
  for (auto [hello, end] = hellos_.equal_range(welcome.front()); hello != end; ++hello) {
    const Bytes& greeting = hello->second;
    const auto key_for = [&](Bytes text) {
      std::ranges::copy(greeting, std::back_inserter(text));
      std::ranges::copy(welcome, std::back_inserter(text));
      Key key{};
      crypto_generichash(key.data(), key.size(), text.data(), text.size(), secret_.data(), secret_.size());
      return key;
    };
    up_keys_.emplace(le32(welcome.subspan(1)), key_for({2, 'u', 'p'}));
    down_keys_.emplace(welcome.front(), key_for({4, 'd', 'o', 'w', 'n'}));
  }
}

void Wiretap::note_route(const Bytes& route) {
  size_t at = 1;
  const uint32_t epoch = read_var(route, at);
  const bool is_decided = read_var(route, at) != 0;  // A candidate's has no revision.
  const uint32_t authority = read_var(route, at);
  if (is_decided && authority != 0) authorities_.emplace(epoch, authority);
}

std::optional<uint32_t> Wiretap::authority_of(uint32_t epoch) const {
  const auto found = authorities_.find(epoch);
  return found == authorities_.end() ? std::nullopt : std::optional(found->second);
}

std::optional<Wiretap::Bytes> Wiretap::open(View datagram) const {
  const bool is_up = datagram.front() == kUp;
  const size_t header_bytes = is_up ? kUpHeaderBytes : kDownHeaderBytes;
  if (datagram.size() <= header_bytes + kTagBytes) return std::nullopt;
  auto [key, end] =
      is_up ? up_keys_.equal_range(le32(datagram.subspan(1))) : down_keys_.equal_range(datagram[1]);
  for (; key != end; ++key) {
    if (auto message = decrypt(datagram, header_bytes, 4, key->second)) return message;
  }
  return std::nullopt;
}

std::optional<Wiretap::Bytes> Wiretap::open_unlinked(View datagram) const {
  if (datagram.size() <= kUnlinkedHeaderBytes + kTagBytes || datagram.front() != kUnlinked)
    return std::nullopt;
  Bytes text{8, 'u', 'n', 'l', 'i', 'n', 'k', 'e', 'd'};
  std::ranges::copy(datagram.subspan(kUnlinkedConnectionAt, 8), std::back_inserter(text));
  Key key{};
  crypto_generichash(key.data(), key.size(), text.data(), text.size(), secret_.data(), secret_.size());
  return decrypt(datagram, kUnlinkedHeaderBytes, 8, key);
}

void Wiretap::note_sent(View datagram, uint32_t relay, Connection& log) {
  if (datagram.front() == kHello && datagram.size() > kHelloBytes) {
    const Bytes hello(datagram.begin() + 1, datagram.begin() + 1 + kHelloBytes);
    if (std::ranges::none_of(hellos_, [&](const auto& known) { return known.second == hello; }))
      hellos_.emplace(hello[kHelloLinkAt], hello);
    return;
  }
  const auto message = datagram.front() == kUp ? open(datagram) : open_unlinked(datagram);
  if (!message) log.oddities.emplace_back("it sent a datagram that is not as documented");
  if (!message || message->front() != kInputs) return;

  const Run run = run_in(*message);
  Received& received = received_[relay];
  const uint32_t known = received.before;
  for (uint32_t seq = run.first; seq < run.end; ++seq) received.beyond.insert(seq);
  received.before = std::max(known, run.first_open);
  while (received.beyond.contains(received.before)) ++received.before;
  received.beyond.erase(received.beyond.begin(), received.beyond.lower_bound(received.before));
  if (received.before > known) log.deliveries.push_back({now(), relay, received.before});
}

}  // namespace audit
