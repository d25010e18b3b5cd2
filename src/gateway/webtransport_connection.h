// A QUIC connection, on ngtcp2, that carries one WebTransport session and uses only its datagrams. Of HTTP/3
// that takes a SETTINGS frame, one request and its answer. Debian's nghttp3 has no WebTransport, so those are
// ours.
#pragma once

#include <ngtcp2/ngtcp2_crypto.h>

#include "gateway/connection.h"
#include "gateway/control_stream.h"
#include "gateway/quic_filter.h"
#include "gateway/quic_listener.h"
#include "gateway/tls.h"

namespace tw::gateway {

inline ngtcp2_tstamp stamp_of(Instant time) {
  return static_cast<ngtcp2_tstamp>(time.time_since_epoch().count());
}

inline ngtcp2_cid cid_of(QuicEndpoint::Id id) {
  ngtcp2_cid cid{.datalen = sizeof id};
  std::memcpy(cid.data, &id, sizeof id);
  return cid;
}

class WebTransportConnection final : public Connection {
 public:
  /// `first` heads the packet that answered our Retry, and `original` is the id that the client began with.
  WebTransportConnection(Connections& all, QuicEndpoint& endpoint, const Address& from,
                         const ngtcp2_pkt_hd& first, const ngtcp2_cid& original);
  ~WebTransportConnection() override { ngtcp2_conn_del(quic_); }

  void read(ByteView packet, const Address& from);
  /// Its timer is due.
  void wake();

 private:
  struct Callbacks;
  struct Packet;

  bool put(ByteView message) override;
  void flush() override;
  void hang_up() override;

  void answer_request();
  void write_all();
  void end_session();
  [[nodiscard]] Instant timer_due() const;
  /// False if ngtcp2 wrote nothing.
  bool send(const Packet& packet, ngtcp2_ssize size);

  QuicEndpoint& endpoint_;
  TlsSession tls_;
  ngtcp2_crypto_conn_ref reference_;
  ngtcp2_conn* quic_ = nullptr;
  std::vector<QuicEndpoint::Id> ids_;
  std::uint8_t first_id_byte_;
  QuicFilter filter_;
  int error_ = 0;  ///< ngtcp2's, if that is why it closes.
  Instant wake_at_ = kNever;
  Instant unanswered_since_ = kNever;  ///< When the first packet came since we last sent one.

  ControlStream clients_control_;
  bool has_control_stream_ = false;
  bool answered_ = false;
  bool request_ended_ = false;
  Bytes request_;
  std::vector<std::pair<std::int64_t, ByteView>> stream_output_;  ///< Constants, since ngtcp2 keeps no copy.
  Bytes messages_;  ///< Those of the packet that is being read, each with its length.
};

}  // namespace tw::gateway
