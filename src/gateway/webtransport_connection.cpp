#include "gateway/webtransport_connection.h"

#include <ngtcp2/ngtcp2_crypto_gnutls.h>

#include "base/check.h"
#include "gateway/quic_path.h"
#include "gateway/requests.h"

namespace tw::gateway {
namespace {

/// Room for a full datagram. On a path that drops these, the client finds that out and asks for smaller ones.
constexpr std::size_t kQuicPacketBytes = 1252;
/// All other packets keep to what every path of QUIC carries.
constexpr std::size_t kSafePacketBytes = NGTCP2_MAX_UDP_PAYLOAD_SIZE;
/// Timers wait this long, so that an acknowledgement rides with the next frame and needs no packet of its
/// own.
constexpr Duration kAckDelay = 20ms;

/// The client may open only one. A datagram starts with a quarter of its number.
constexpr std::uint8_t kRequestStream = 0;
// clang-format off
constexpr std::array<std::uint8_t, 12> kControlStream{
    0x00,                          // Its type.
    0x04, 9,                       // SETTINGS, and their length.
    0x08, 1,                       // ENABLE_CONNECT_PROTOCOL
    0x33, 1,                       // H3_DATAGRAM
    0xab, 0x60, 0x37, 0x42, 1};    // ENABLE_WEBTRANSPORT
// clang-format on
/// HEADERS frames with one entry of QPACK's static table. The first also names our draft, in literals.
constexpr std::string_view kStatus200{"\x01\x29\0\0\xd9\x27\x15sec-webtransport-http3-draft\007draft02", 43};
constexpr std::array<std::uint8_t, 5> kStatus404{0x01, 3, 0, 0, 0xc0 | 27};

QuicFilter::Nonce nonce_at(const std::uint8_t* bytes) {
  QuicFilter::Nonce nonce{};
  std::copy_n(bytes, nonce.size(), nonce.begin());
  return nonce;
}

QuicEndpoint::Id id_of(const ngtcp2_cid& cid) {
  QuicEndpoint::Id id = 0;
  std::memcpy(&id, cid.data, sizeof id);
  return id;
}

}  // namespace

struct WebTransportConnection::Packet {
  QuicPath to;
  std::array<std::uint8_t, kQuicPacketBytes> bytes;
};

/// ngtcp2 must not be asked to write from inside these, so they only take notes.
struct WebTransportConnection::Callbacks {
  static WebTransportConnection& of(void* connection) {
    return *static_cast<WebTransportConnection*>(connection);
  }

  /// ngtcp2 does not say for which connection it decrypts.
  static inline thread_local WebTransportConnection* reading = nullptr;

  static int decrypt(std::uint8_t* text, const ngtcp2_crypto_aead* cipher, const ngtcp2_crypto_aead_ctx* key,
                     const std::uint8_t* sealed, std::size_t size, const std::uint8_t* nonce,
                     std::size_t nonce_size, const std::uint8_t* header, std::size_t header_size) {
    const int error =
        ngtcp2_crypto_decrypt_cb(text, cipher, key, sealed, size, nonce, nonce_size, header, header_size);
    if (error != 0) return error;
    return reading->filter_.edit({header, header_size}, nonce_at(nonce), {text, size - cipher->max_overhead})
               ? 0
               : NGTCP2_ERR_DECRYPT;
  }

  static int update_key(ngtcp2_conn* quic, std::uint8_t* read_secret, std::uint8_t* write_secret,
                        ngtcp2_crypto_aead_ctx* read_key, std::uint8_t* read_iv,
                        ngtcp2_crypto_aead_ctx* write_key, std::uint8_t* write_iv,
                        const std::uint8_t* last_read_secret, const std::uint8_t* last_write_secret,
                        std::size_t size, void* connection) {
    const int error =
        ngtcp2_crypto_update_key_cb(quic, read_secret, write_secret, read_key, read_iv, write_key, write_iv,
                                    last_read_secret, last_write_secret, size, connection);
    if (error == 0) of(connection).filter_.expect_key(nonce_at(read_iv));
    return error;
  }

  /// ngtcp2 misses a ClientHello's transport parameters only when the handshake ends, and needs them sooner.
  static int take_key(ngtcp2_conn* quic, ngtcp2_crypto_level, void*) {
    if (ngtcp2_conn_get_remote_transport_params(quic) != nullptr) return 0;
    ngtcp2_conn_set_tls_error(quic, NGTCP2_ERR_REQUIRED_TRANSPORT_PARAM);
    return NGTCP2_ERR_CALLBACK_FAILURE;
  }

  /// A client has nothing to say in TLS after the handshake. QUIC forbids the KeyUpdate that GnuTLS would
  /// obey.
  static int take_handshake(ngtcp2_conn* quic, ngtcp2_crypto_level level, std::uint64_t offset,
                            const std::uint8_t* bytes, std::size_t size, void* connection) {
    if (level == NGTCP2_CRYPTO_LEVEL_APPLICATION || offset + size > kHandshakeBytesMax)
      return NGTCP2_ERR_CRYPTO;
    return ngtcp2_crypto_recv_crypto_data_cb(quic, level, offset, bytes, size, connection);
  }

  static int take_stream(ngtcp2_conn*, std::uint32_t flags, std::int64_t stream, std::uint64_t,
                         const std::uint8_t* bytes, std::size_t size, void* connection, void*) {
    WebTransportConnection& self = of(connection);
    const bool ends = (flags & NGTCP2_STREAM_DATA_FLAG_FIN) != 0;
    if (stream == kRequestStream) {
      if (!self.answered_) Writer{self.request_}.raw({bytes, size});
      self.request_ended_ |= ends;
    } else {
      self.clients_control_.take(stream, {bytes, size}, ends);
    }
    return 0;
  }

  static int take_reset(ngtcp2_conn* quic, std::int64_t stream, std::uint64_t, std::uint64_t,
                        void* connection, void*) {
    return take_stream(quic, NGTCP2_STREAM_DATA_FLAG_FIN, stream, 0, nullptr, 0, connection, nullptr);
  }

  static int take_datagram(ngtcp2_conn*, std::uint32_t, const std::uint8_t* bytes, std::size_t size,
                           void* connection) {
    ByteView message{bytes, size};
    if (take_varint(message) == kRequestStream) append_with_length(of(connection).messages_, message);
    return 0;
  }

  static int add_id(ngtcp2_conn*, ngtcp2_cid* cid, std::uint8_t* reset_token, std::size_t, void* connection) {
    WebTransportConnection& self = of(connection);
    *cid = cid_of(self.ids_.emplace_back(self.endpoint_.new_id(self.first_id_byte_)));
    self.endpoint_.by_id[self.ids_.back()] = &self;
    self.endpoint_.random.fill({reset_token, NGTCP2_STATELESS_RESET_TOKENLEN});
    return 0;
  }

  static int remove_id(ngtcp2_conn*, const ngtcp2_cid* cid, void* connection) {
    std::erase(of(connection).ids_, id_of(*cid));
    of(connection).endpoint_.by_id.erase(id_of(*cid));
    return 0;
  }

  static constexpr ngtcp2_callbacks kAll{
      .recv_client_initial = ngtcp2_crypto_recv_client_initial_cb,
      .recv_crypto_data = take_handshake,
      .encrypt = ngtcp2_crypto_encrypt_cb,
      .decrypt = decrypt,
      .hp_mask = ngtcp2_crypto_hp_mask_cb,
      .recv_stream_data = take_stream,
      .rand =
          [](std::uint8_t* to, std::size_t size, const ngtcp2_rand_ctx*) {
            Random(fresh_secret()).fill({to, size});
          },
      .get_new_connection_id = add_id,
      .remove_connection_id = remove_id,
      .update_key = update_key,
      .stream_reset = take_reset,
      .delete_crypto_aead_ctx = ngtcp2_crypto_delete_crypto_aead_ctx_cb,
      .delete_crypto_cipher_ctx = ngtcp2_crypto_delete_crypto_cipher_ctx_cb,
      .recv_datagram = take_datagram,
      .get_path_challenge_data = ngtcp2_crypto_get_path_challenge_data_cb,
      .version_negotiation = ngtcp2_crypto_version_negotiation_cb,
      .recv_rx_key = take_key,
      .recv_tx_key = take_key};
};

WebTransportConnection::WebTransportConnection(Connections& all, QuicEndpoint& endpoint, const Address& from,
                                               const ngtcp2_pkt_hd& first, const ngtcp2_cid& original)
    : Connection(all, from),
      endpoint_(endpoint),
      tls_(shared().terms.credentials, TlsSession::Over::kQuic),
      reference_{[](ngtcp2_crypto_conn_ref* own) { return Callbacks::of(own->user_data).quic_; }, this},
      ids_{id_of(first.dcid)},
      first_id_byte_(first.dcid.data[0]) {
  ngtcp2_settings settings;
  ngtcp2_settings_default(&settings);
  settings.initial_ts = stamp_of(shared().now);
  settings.token = first.token;
  settings.max_tx_udp_payload_size = kQuicPacketBytes;
  settings.no_tx_udp_payload_size_shaping = 1;
  settings.no_pmtud = 1;

  ngtcp2_transport_params terms;
  ngtcp2_transport_params_default(&terms);
  terms.original_dcid = original;
  terms.retry_scid = first.dcid;
  terms.retry_scid_present = 1;
  terms.initial_max_streams_bidi = 1;
  terms.initial_max_streams_uni = 3;  // HTTP/3's control stream, and two for QPACK.
  terms.initial_max_stream_data_bidi_remote = kRequestBytesMax;
  terms.initial_max_stream_data_uni = 1024;
  terms.initial_max_data = 2 * kRequestBytesMax;
  terms.max_datagram_frame_size = net::kPayloadBytesMax;
  terms.max_udp_payload_size = net::kPayloadBytesMax;

  QuicPath way(from);
  TW_CHECK(ngtcp2_conn_server_new(&quic_, &first.scid, &first.dcid, way.get(), first.version,
                                  &Callbacks::kAll, &settings, &terms, nullptr, this) == 0);
  TW_CHECK(ngtcp2_crypto_gnutls_configure_server_session(tls_.get()) == 0);
  gnutls_session_set_ptr(tls_.get(), &reference_);
  ngtcp2_conn_set_tls_native_handle(quic_, tls_.get());
  endpoint_.by_id[ids_.front()] = this;
}

void WebTransportConnection::read(ByteView packet, const Address& from) {
  if (!charge(packet.size())) return;
  const QuicPath last(*ngtcp2_conn_get_path(quic_));
  if (last.moves() == std::numeric_limits<QuicPath::Moves>::max()) return close();
  const bool has_moved = from != last.peer() || from.local != last.peer().local;
  QuicPath way(from, static_cast<QuicPath::Moves>(last.moves() + (has_moved ? 1 : 0)));
  Callbacks::reading = this;
  messages_.clear();
  error_ =
      ngtcp2_conn_read_pkt(quic_, way.get(), nullptr, packet.data(), packet.size(), stamp_of(shared().now));
  if (error_ != 0 || clients_control_.fault) return close();
  unanswered_since_ = std::min(unanswered_since_, shared().now);
  if (filter_.take_challenge()) write_all();
  if (!answered_) answer_request();
  for (Reader reader(messages_); !reader.empty();) take(reader.read<ByteView>());
  if (request_ended_ && !is_closed()) end_session();
  flush();
}

void WebTransportConnection::answer_request() {
  if (std::int64_t stream = 0;
      !has_control_stream_ && ngtcp2_conn_open_uni_stream(quic_, &stream, nullptr) == 0) {
    has_control_stream_ = true;
    stream_output_.emplace_back(stream, kControlStream);
  }
  const Request request = clients_control_.takes_datagrams.has_value() ? read_connect(request_) : Request{};
  const bool is_right = request.kind == Request::Kind::kTunnel && clients_control_.takes_datagrams == true;
  answered_ = request.kind != Request::Kind::kIncomplete;
  if (answered_) {
    request_ = Bytes();
    stream_output_.emplace_back(kRequestStream, is_right ? bytes_of(kStatus200) : ByteView{kStatus404});
  }
  write_all();
  if (is_right && !is_closed()) greet(request.origin);
}

void WebTransportConnection::write_all() {
  for (bool has_credit = true; !is_closed();) {
    Packet packet;
    const auto [stream, bytes] = stream_output_.empty() || !has_credit
                                     ? std::pair<std::int64_t, ByteView>{-1, {}}
                                     : stream_output_.front();
    ngtcp2_ssize taken = -1;
    const ngtcp2_ssize size =
        ngtcp2_conn_write_stream(quic_, packet.to.get(), nullptr, packet.bytes.data(), kSafePacketBytes,
                                 &taken, 0, stream, bytes.data(), bytes.size(), stamp_of(shared().now));
    if (size == NGTCP2_ERR_STREAM_DATA_BLOCKED && std::exchange(has_credit, false)) continue;
    if (taken > 0) stream_output_.front().second = bytes.subspan(taken);
    std::erase_if(stream_output_, [](const auto& output) { return output.second.empty(); });
    if (!send(packet, size)) return;
  }
}

void WebTransportConnection::end_session() {
  Packet packet;
  const ngtcp2_ssize size = ngtcp2_conn_write_stream(quic_, packet.to.get(), nullptr, packet.bytes.data(),
                                                     kSafePacketBytes, nullptr, NGTCP2_WRITE_STREAM_FLAG_FIN,
                                                     kRequestStream, nullptr, 0, stamp_of(shared().now));
  if (size > 0) send(packet, size);
  close();
}

bool WebTransportConnection::put(ByteView message) {
  std::uint8_t session = kRequestStream;
  const std::array<ngtcp2_vec, 2> parts{
      {{&session, 1}, {const_cast<std::uint8_t*>(message.data()), message.size()}}};
  constexpr std::size_t kOverheadBytesMax = kQuicPacketBytes - kDatagramBytesMax;
  const std::size_t room = std::clamp(message.size() + kOverheadBytesMax, kSafePacketBytes, kQuicPacketBytes);
  // Other frames that are due go first, and may leave no room in the packet.
  for (int taken = 0; taken == 0;) {
    if (is_closed()) return false;
    Packet packet;
    const ngtcp2_ssize size =
        ngtcp2_conn_writev_datagram(quic_, packet.to.get(), nullptr, packet.bytes.data(), room, &taken, 0, 0,
                                    parts.data(), parts.size(), stamp_of(shared().now));
    const bool is_too_large_for_client = size == NGTCP2_ERR_INVALID_ARGUMENT;
    if (is_too_large_for_client || !send(packet, size)) return false;
  }
  return true;
}

bool WebTransportConnection::send(const Packet& packet, ngtcp2_ssize size) {
  if (size < 0) {
    error_ = static_cast<int>(size);
    close();
  }
  if (size <= 0) return false;
  unanswered_since_ = kNever;
  endpoint_.port->send(packet.to.peer(), ByteView{packet.bytes}.first(size));
  return true;
}

/// ngtcp2's own delay and ours must not add up to more than the client was told.
Instant WebTransportConnection::timer_due() const {
  const Instant expiry{Duration{std::min(ngtcp2_conn_get_expiry(quic_), stamp_of(kNever))}};
  return std::clamp(unanswered_since_ + kAckDelay, expiry, expiry + kAckDelay);
}

void WebTransportConnection::flush() {
  if (is_closed()) return;
  const Instant due = std::max(timer_due(), shared().now + Duration{NGTCP2_MILLISECONDS});
  if (due >= wake_at_) return;
  endpoint_.timers.erase({std::exchange(wake_at_, due), this});
  endpoint_.timers.emplace(due, this);
}

void WebTransportConnection::wake() {
  endpoint_.timers.erase({std::exchange(wake_at_, kNever), this});
  const Instant now = shared().now;
  // What the timer was set for has usually left with a frame.
  if (timer_due() <= now) {
    error_ = ngtcp2_conn_handle_expiry(quic_, stamp_of(now));
    if (error_ != 0) return close();
    write_all();
  }
  flush();
}

void WebTransportConnection::hang_up() {
  for (const QuicEndpoint::Id id : ids_) endpoint_.by_id.erase(id);
  endpoint_.timers.erase({wake_at_, this});
  if (error_ == NGTCP2_ERR_DRAINING || error_ == NGTCP2_ERR_DROP_CONN || error_ == NGTCP2_ERR_IDLE_CLOSE)
    return;
  ngtcp2_connection_close_error cause;
  ngtcp2_connection_close_error_set_transport_error_liberr(&cause, error_, nullptr, 0);
  if (error_ == NGTCP2_ERR_REQUIRED_TRANSPORT_PARAM)
    ngtcp2_connection_close_error_set_transport_error_tls_alert(&cause, GNUTLS_A_MISSING_EXTENSION, nullptr,
                                                                0);
  if (const std::uint8_t alert = ngtcp2_conn_get_tls_alert(quic_); error_ == NGTCP2_ERR_CRYPTO && alert != 0)
    ngtcp2_connection_close_error_set_transport_error_tls_alert(&cause, alert, nullptr, 0);
  if (error_ == 0) {
    ngtcp2_connection_close_error_set_application_error(
        &cause, static_cast<std::uint64_t>(clients_control_.fault.value_or(Http3Code::kNoError)), nullptr, 0);
  }
  Packet packet;
  const ngtcp2_ssize size = ngtcp2_conn_write_connection_close(
      quic_, packet.to.get(), nullptr, packet.bytes.data(), kSafePacketBytes, &cause, stamp_of(shared().now));
  if (send(packet, size)) endpoint_.closes.keep(ids_, packet.to.peer(), ByteView{packet.bytes}.first(size));
}

}  // namespace tw::gateway
