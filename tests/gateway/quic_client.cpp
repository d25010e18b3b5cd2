#include "tests/gateway/quic_client.h"

#include <gnutls/crypto.h>

#include <memory>
#include <utility>

#include "base/check.h"
#include "crypto/keys.h"
#include "gateway/requests.h"

namespace tw::gateway {
namespace {

// Packets are protected as in RFC 9001, section 5, always with AES-128-GCM.
constexpr std::string_view kInitialSalt = "38762cf7f55934b34d179ae6a4c80cadccbb7f0a";
constexpr std::size_t kAesBytes = 16;  ///< Of a key, a tag and a sample.
constexpr std::size_t kShaBytes = 32;
constexpr std::size_t kNumberBytes = 4;
constexpr std::size_t kInitialBytesMin = 1200;
constexpr std::uint8_t kLongForm = 0x80;
constexpr std::uint8_t kPhaseBit = 0x04;
constexpr std::array kTlsLevels{GNUTLS_ENCRYPTION_LEVEL_INITIAL, GNUTLS_ENCRYPTION_LEVEL_HANDSHAKE,
                                GNUTLS_ENCRYPTION_LEVEL_APPLICATION};

gnutls_datum_t datum(ByteView bytes) {
  return {const_cast<std::uint8_t*>(bytes.data()), static_cast<unsigned>(bytes.size())};
}

Bytes big_endian(std::uint64_t number, std::size_t size) {
  Bytes bytes(size);
  for (; size-- > 0; number >>= 8) bytes[size] = static_cast<std::uint8_t>(number);
  return bytes;
}

Bytes expand(ByteView secret, const std::string& label, std::size_t size) {
  const Bytes info = joined({big_endian(size, 2), with_data({}, bytes_of("tls13 " + label)), Bytes{0}});
  const gnutls_datum_t key = datum(secret);
  const gnutls_datum_t context = datum(info);
  Bytes out(size);
  TW_CHECK(gnutls_hkdf_expand(GNUTLS_MAC_SHA256, &key, &context, out.data(), size) == 0);
  return out;
}

QuicClient::Keys keys_from(ByteView secret) {
  return {joined({secret}), expand(secret, "quic hp", kAesBytes)};
}

QuicClient::Keys keys_after(const QuicClient::Keys& keys) {
  return {expand(keys.secret, "quic ku", kShaBytes), keys.for_headers, !keys.phase};
}

/// `run` encrypts or decrypts.
std::optional<Bytes> run_cipher(auto run, ByteView secret, std::uint64_t number, ByteView header,
                                ByteView in) {
  Bytes nonce = expand(secret, "quic iv", 12);
  std::ranges::transform(nonce, big_endian(number, nonce.size()), nonce.begin(),
                         std::bit_xor<std::uint8_t>());
  const Bytes key_bytes = expand(secret, "quic key", kAesBytes);
  const gnutls_datum_t key = datum(key_bytes);
  gnutls_aead_cipher_hd_t cipher = nullptr;
  TW_CHECK(gnutls_aead_cipher_init(&cipher, GNUTLS_CIPHER_AES_128_GCM, &key) == 0);
  Bytes out(in.size() + kAesBytes);
  std::size_t size = out.size();
  const int error = run(cipher, nonce.data(), nonce.size(), header.data(), header.size(), kAesBytes,
                        in.data(), in.size(), out.data(), &size);
  gnutls_aead_cipher_deinit(cipher);
  out.resize(size);
  return error == 0 ? std::optional(out) : std::nullopt;
}

/// For the first byte, and then for the packet's number.
Bytes header_mask(const QuicClient::Keys& keys, ByteView packet, std::size_t number_at) {
  Bytes mask = joined({packet.subspan(number_at + kNumberBytes, kAesBytes)});
  const Bytes zeros(kAesBytes);
  const gnutls_datum_t key = datum(keys.for_headers);
  const gnutls_datum_t start = datum(zeros);
  gnutls_cipher_hd_t cipher = nullptr;
  TW_CHECK(gnutls_cipher_init(&cipher, GNUTLS_CIPHER_AES_128_CBC, &key, &start) == 0);
  gnutls_cipher_encrypt(cipher, mask.data(), mask.size());
  gnutls_cipher_deinit(cipher);
  mask[0] &= static_cast<std::uint8_t>((packet[0] & kLongForm) != 0 ? 0x0f : 0x1f);
  return mask;
}

/// Of the latest few runs of numbers.
Bytes ack_frame(const std::set<std::uint64_t>& received) {
  constexpr std::size_t kRunsMax = 8;
  std::vector<std::pair<std::uint64_t, std::uint64_t>> runs;  // The greatest of each, and the least.
  for (auto next = received.rbegin(); next != received.rend() && runs.size() < kRunsMax; ++next) {
    if (runs.empty() || runs.back().second != *next + 1) runs.emplace_back(*next, *next);
    runs.back().second = *next;
  }
  Bytes frame = varints({QuicFrame::kAck, runs[0].first, 0, runs.size() - 1, runs[0].first - runs[0].second});
  for (std::size_t at = 1; at < runs.size(); ++at)
    frame = joined(
        {frame, varints({runs[at - 1].second - runs[at].first - 2, runs[at].first - runs[at].second})});
  return frame;
}

}  // namespace

Bytes varints(std::initializer_list<std::uint64_t> numbers) {
  Bytes out;
  for (const std::uint64_t number : numbers) {
    std::uint64_t form = 0;
    while (form < 3 && number >> ((8 << form) - 2) != 0) ++form;
    out = joined({out, big_endian(number | form << ((8 << form) - 2), std::size_t{1} << form)});
  }
  return out;
}

Bytes joined(std::initializer_list<ByteView> parts) {
  Bytes out;
  for (const ByteView part : parts) out.insert(out.end(), part.data(), part.data() + part.size());
  return out;
}

Bytes with_data(std::initializer_list<std::uint64_t> numbers, ByteView data) {
  return joined({varints(numbers), varints({data.size()}), data});
}

struct QuicClient::Hooks {
  static QuicClient& of(gnutls_session_t tls) {
    return *static_cast<QuicClient*>(gnutls_session_get_ptr(tls));
  }

  static Space& space_of(gnutls_session_t tls, gnutls_record_encryption_level_t level) {
    return of(tls).spaces.at(std::ranges::find(kTlsLevels, level) - kTlsLevels.begin());
  }

  static int take_secrets(gnutls_session_t tls, gnutls_record_encryption_level_t level, const void* reading,
                          const void* sending, std::size_t size) {
    Space& space = space_of(tls, level);
    if (reading != nullptr) space.reading = keys_from({static_cast<const std::uint8_t*>(reading), size});
    if (sending != nullptr) space.sending = keys_from({static_cast<const std::uint8_t*>(sending), size});
    return 0;
  }

  static int take_output(gnutls_session_t tls, gnutls_record_encryption_level_t level,
                         gnutls_handshake_description_t, const void* bytes, std::size_t size) {
    Bytes& output = space_of(tls, level).tls_output;
    output = joined({output, {static_cast<const std::uint8_t*>(bytes), size}});
    return 0;
  }

  static int write_parameters(gnutls_session_t tls, gnutls_buffer_t out) {
    Bytes all = with_data({kFirstId}, of(tls).own_id(0));
    for (const auto& [name, value] : of(tls).options_.parameters)
      all = joined({all, with_data({name}, value)});
    return gnutls_buffer_append_data(out, all.data(), all.size());
  }
};

QuicClient::QuicClient(Options options) : options_(std::move(options)) {
  constexpr int kParametersExtension = 0x39;
  static const std::shared_ptr<gnutls_certificate_credentials_st> trusting = [] {
    gnutls_certificate_credentials_t made = nullptr;
    TW_CHECK(gnutls_certificate_allocate_credentials(&made) == 0);
    return std::shared_ptr<gnutls_certificate_credentials_st>(made, gnutls_certificate_free_credentials);
  }();
  TW_CHECK(gnutls_init(&tls_, GNUTLS_CLIENT | GNUTLS_NONBLOCK) == 0);
  TW_CHECK(gnutls_priority_set_direct(tls_,
                                      "NORMAL:-VERS-ALL:+VERS-TLS1.3:-CIPHER-ALL:+AES-128-GCM:-GROUP-ALL:"
                                      "+GROUP-X25519:%DISABLE_TLS13_COMPAT_MODE",
                                      nullptr) == 0);
  gnutls_session_set_ptr(tls_, this);
  gnutls_credentials_set(tls_, GNUTLS_CRD_CERTIFICATE, trusting.get());
  gnutls_handshake_set_timeout(tls_, 0);
  gnutls_handshake_set_secret_function(tls_, Hooks::take_secrets);
  gnutls_handshake_set_read_function(tls_, Hooks::take_output);
  const gnutls_datum_t protocol = datum(bytes_of(options_.protocol));
  gnutls_alpn_set_protocols(tls_, &protocol, 1, 0);
  if (!options_.parameters.empty()) {
    gnutls_session_ext_register(
        tls_, "QUIC", kParametersExtension, GNUTLS_EXT_TLS,
        [](gnutls_session_t, const unsigned char*, std::size_t) { return 0; }, Hooks::write_parameters,
        nullptr, nullptr, nullptr, GNUTLS_EXT_FLAG_TLS | GNUTLS_EXT_FLAG_CLIENT_HELLO | GNUTLS_EXT_FLAG_EE);
  }
  TW_CHECK(gnutls_handshake(tls_) == GNUTLS_E_AGAIN);
  destination = big_endian(Random(fresh_secret())(), 8);
  start_initial();
}

void QuicClient::start_initial() {
  const Bytes salt_bytes = from_hex(kInitialSalt).value();
  const gnutls_datum_t salt = datum(salt_bytes);
  const gnutls_datum_t id = datum(destination);
  Bytes secret(kShaBytes);
  TW_CHECK(gnutls_hkdf_extract(GNUTLS_MAC_SHA256, &id, &salt, secret.data()) == 0);
  spaces[kInitial].sending = keys_from(expand(secret, "client in", kShaBytes));
  spaces[kInitial].reading = keys_from(expand(secret, "server in", kShaBytes));
  spaces[kInitial].tls_sent = 0;
}

Bytes QuicClient::own_id(std::uint64_t number) const {
  return big_endian(number, options_.id_bytes);
}

Bytes QuicClient::new_id_frame(std::uint64_t number, std::uint64_t retires_below) const {
  return joined({with_data({QuicFrame::kNewConnectionId, number, retires_below}, own_id(number)),
                 big_endian(number, kAesBytes)});
}

void QuicClient::update_keys() {
  Keys& keys = spaces[kApplication].sending;
  if (!keys.secret.empty()) keys = keys_after(keys);
}

Bytes QuicClient::take_due(Level level) {
  constexpr std::size_t kTlsBytesMax = 1000;
  Space& space = spaces[level];
  if (space.sending.secret.empty()) return {};
  Bytes frames = level == kApplication ? std::exchange(responses_, {}) : Bytes{};
  if (std::exchange(space.owes_ack, false)) frames = joined({frames, ack_frame(space.received)});
  if (space.tls_sent >= space.tls_output.size()) return frames;
  const std::size_t size = std::min(space.tls_output.size() - space.tls_sent, kTlsBytesMax);
  const std::size_t offset = std::exchange(space.tls_sent, space.tls_sent + size);
  return joined(
      {frames, with_data({QuicFrame::kCrypto, offset}, ByteView{space.tls_output}.subspan(offset, size))});
}

Bytes QuicClient::seal(Level level, Bytes frames) {
  Space& space = spaces[level];
  if (space.sending.secret.empty()) return {};
  Bytes header = joined({big_endian(space.sending.phase ? 0x43 | kPhaseBit : 0x43, 1), destination});
  if (level != kApplication) {
    if (level == kInitial) frames.resize(std::max(frames.size(), kInitialBytesMin));
    header =
        joined({big_endian(level == kInitial ? 0xc3 : 0xe3, 1), big_endian(1, 4), with_data({}, destination),
                with_data({}, own_id(0)), level == kInitial ? with_data({}, token_) : Bytes{},
                varints({kNumberBytes + frames.size() + kAesBytes})});
  }
  const std::size_t number_at = header.size();
  const std::uint32_t number = space.next_number++;
  header = joined({header, big_endian(number, kNumberBytes)});
  Bytes packet = joined(
      {header, run_cipher(gnutls_aead_cipher_encrypt, space.sending.secret, number, header, frames).value()});
  const Bytes mask = header_mask(space.sending, packet, number_at);
  packet[0] ^= mask[0];
  for (std::size_t index = 0; index < kNumberBytes; ++index) packet[number_at + index] ^= mask[1 + index];
  return packet;
}

void QuicClient::receive(ByteView datagram) {
  while (!datagram.empty()) datagram = receive_packet(datagram);
}

ByteView QuicClient::receive_packet(ByteView bytes) {
  if ((bytes[0] & kLongForm) == 0) {
    addressed_as = joined({bytes.subspan(1, std::min(options_.id_bytes, bytes.size() - 1))});
    open(kApplication, joined({bytes}), 1 + options_.id_bytes);
    return {};
  }
  if (std::ranges::equal(bytes.subspan(1, 4), Bytes(4))) return {};  // Version Negotiation.
  ByteView rest = bytes.subspan(5);
  const auto take_field = [&] {
    const std::uint64_t size = take_varint(rest).value();
    TW_CHECK(size <= rest.size());
    return std::exchange(rest, rest.subspan(size)).first(size);
  };
  take_field();
  const ByteView source = take_field();
  const int type = bytes[0] >> 4 & 3;
  if (constexpr int kRetry = 3; type == kRetry) {
    if (!token_.empty()) return {};
    token_ = joined({rest.first(rest.size() - kAesBytes)});
    destination = servers_ids[0] = joined({source});
    start_initial();
    return {};
  }
  if (type == 0) take_field();
  const std::size_t sealed_bytes = take_field().size();
  const ByteView packet = bytes.first(bytes.size() - rest.size());
  open(type == 0 ? kInitial : kHandshake, joined({packet}), packet.size() - sealed_bytes);
  return rest;
}

void QuicClient::open(Level level, Bytes packet, std::size_t number_at) {
  Space& space = spaces[level];
  if (space.reading.secret.empty() || packet.size() < number_at + kNumberBytes + kAesBytes) return;
  const Bytes mask = header_mask(space.reading, packet, number_at);
  packet[0] ^= mask[0];
  const std::size_t number_bytes = (packet[0] & 3U) + 1;
  std::uint64_t number = 0;
  for (std::size_t index = 0; index < number_bytes; ++index)
    number = number << 8 | (packet[number_at + index] ^= mask[1 + index]);
  const std::uint64_t window = std::uint64_t{1} << 8 * number_bytes;
  while (!space.received.empty() && number + window / 2 <= *space.received.rbegin()) number += window;

  const bool has_new_keys = level == kApplication && ((packet[0] & kPhaseBit) != 0) != space.reading.phase;
  const Keys keys = has_new_keys ? keys_after(space.reading) : space.reading;
  const ByteView header = ByteView{packet}.first(number_at + number_bytes);
  const std::optional<Bytes> payload = run_cipher(gnutls_aead_cipher_decrypt, keys.secret, number, header,
                                                  ByteView{packet}.subspan(header.size()));
  if (!payload || !space.received.insert(number).second) return;
  space.reading = keys;
  for (ByteView rest = *payload; !rest.empty();) take(level, take_frame(rest).value());
}

void QuicClient::take(Level level, const QuicFrame& frame) {
  Space& space = spaces[level];
  space.owes_ack |= frame.type != QuicFrame::kPadding && frame.type != QuicFrame::kAck;
  answer_ended |= (frame.type & ~6) == (QuicFrame::kStream | 1) && frame.numbers[0] == 0;
  switch (frame.type) {
    case QuicFrame::kHandshakeDone:
      is_established = true;
      break;
    case QuicFrame::kConnectionClose:
    case QuicFrame::kConnectionClose + 1:
      close_code = frame.numbers[0];
      break;
    case QuicFrame::kNewConnectionId:
      servers_ids[frame.numbers[0]] = joined({frame.data});
      break;
    case QuicFrame::kDatagram:
    case QuicFrame::kDatagram + 1:
      datagrams.push_back(joined({frame.data}));
      break;
    case QuicFrame::kStream | QuicFrame::kHasLength:
    case QuicFrame::kStream | QuicFrame::kHasLength | QuicFrame::kHasOffset:
      if (frame.numbers[0] == 0) answer = joined({answer, frame.data});
      break;
    case QuicFrame::kPathChallenge:
      responses_ = joined({responses_, varints({QuicFrame::kPathResponse}), frame.data});
      break;
    case QuicFrame::kCrypto:
      space.tls_input[frame.numbers[0]] = joined({frame.data});
      for (const auto& [offset, bytes] : space.tls_input) {
        if (offset > space.tls_read || offset + bytes.size() <= space.tls_read) continue;
        const ByteView news = ByteView{bytes}.subspan(space.tls_read - offset);
        space.tls_read += news.size();
        if (gnutls_handshake_write(tls_, kTlsLevels[level], news.data(), news.size()) == 0)
          gnutls_handshake(tls_);
      }
      break;
    default:
      break;
  }
}

}  // namespace tw::gateway
