#include "gateway/quic_listener.h"

#include <linux/filter.h>

#include "gateway/webtransport_connection.h"
#include "net/socket_address.h"
#include "net/socket_port.h"

namespace tw::gateway {
namespace {

constexpr std::size_t kPendingPacketsMax = 1024;

std::optional<QuicEndpoint::Id> id_in(ByteView packet) {
  ngtcp2_version_cid header{};
  QuicEndpoint::Id id = 0;
  if (packet.empty() ||
      ngtcp2_pkt_decode_version_cid(&header, packet.data(), packet.size(), sizeof id) != 0 ||
      header.dcidlen != sizeof id)
    return std::nullopt;
  std::memcpy(&id, header.dcid, sizeof id);
  return id;
}

/// Empty unless the packet could open a connection, but for its version.
Bytes version_negotiation_for(ByteView packet) {
  constexpr std::uint32_t kOurs = NGTCP2_PROTO_VER_V1;
  constexpr std::uint8_t kFixedBit = 0x40;
  if (packet.size() < NGTCP2_MAX_UDP_PAYLOAD_SIZE) return {};
  ngtcp2_version_cid header{};
  const int error = ngtcp2_pkt_decode_version_cid(&header, packet.data(), packet.size(), 0);
  if ((error != 0 && error != NGTCP2_ERR_VERSION_NEGOTIATION) || header.version <= kOurs) return {};
  Bytes answer(packet.size());
  answer.resize(std::max<ngtcp2_ssize>(
      0, ngtcp2_pkt_write_version_negotiation(answer.data(), answer.size(), kFixedBit, header.scid,
                                              header.scidlen, header.dcid, header.dcidlen, &kOurs, 1)));
  return answer;
}

}  // namespace

std::unique_ptr<net::Port> open_quic_port(const Address& bind, unsigned sockets) {
  std::unique_ptr<net::Port> port =
      net::open_socket_port(bind, {.coalesce = false, .shares_port = sockets > 1});
  if (sockets == 1) return port;
  // The id begins at byte 6 of a long header, and at byte 1 of a short one.
  std::array<sock_filter, 7> steps{{
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, 0),
      BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, kLongHeader, 0, 2),
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, 6),
      BPF_STMT(BPF_JMP | BPF_JA, 1),
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, 1),
      BPF_STMT(BPF_ALU | BPF_MOD | BPF_K, sockets),
      BPF_STMT(BPF_RET | BPF_A, 0),
  }};
  const sock_fprog program{steps.size(), steps.data()};
  net::checked(setsockopt(port->descriptor(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program, sizeof program),
               "cannot share UDP " + bind.to_string());
  return port;
}

QuicListener::QuicListener(std::unique_ptr<net::Port> port, Connections& connections)
    : connections_(connections), endpoint_{std::move(port)} {
  net::checked(connections.shared().tunnels.add(endpoint_.port->descriptor(), reader_) ? 0 : -1,
               "cannot listen on UDP " + endpoint_.port->address().to_string());
}

void QuicListener::read() {
  endpoint_.port->receive_turn(
      [this](const Received& packet) {
        if (WebTransportConnection* const known = find(packet.bytes); known != nullptr && known->is_tunnel())
          return known->read(packet.bytes, packet.from);
        if (!packet.bytes.empty() && pending_.size() < kPendingPacketsMax)
          pending_.emplace_back(Bytes(packet.bytes.begin(), packet.bytes.end()), packet.from);
      },
      Poller::kBatch);
}

WebTransportConnection* QuicListener::find(ByteView packet) const {
  const std::optional<QuicEndpoint::Id> id = id_in(packet);
  const auto found = id ? endpoint_.by_id.find(*id) : endpoint_.by_id.end();
  return found == endpoint_.by_id.end() ? nullptr : found->second;
}

void QuicListener::serve_one_pending() {
  const auto [packet, from] = std::move(pending_.front());
  pending_.pop_front();
  if (const auto id = id_in(packet); id && endpoint_.closes.answer(*id, from, *endpoint_.port)) return;
  if (find(packet) == nullptr) open(packet, from);
  if (WebTransportConnection* const known = find(packet)) known->read(packet, from);
}

/// Every client first gets a Retry, so a forged source address costs no memory.
void QuicListener::open(ByteView packet, const Address& from) {
  if (const Bytes answer = version_negotiation_for(packet); !answer.empty())
    return endpoint_.port->send(from, answer);
  ngtcp2_pkt_hd first{};
  if (ngtcp2_accept(&first, packet.data(), packet.size()) != 0 || first.version != NGTCP2_PROTO_VER_V1)
    return;
  const auto source = net::SocketAddress::of(from);
  const ngtcp2_tstamp now = stamp_of(connections_.shared().now);

  if (first.token.len == 0 || first.token.base[0] != NGTCP2_CRYPTO_TOKEN_MAGIC_RETRY) {
    const ngtcp2_cid ours = cid_of(endpoint_.new_id(first.dcid.data[0]));
    std::array<std::uint8_t, NGTCP2_CRYPTO_MAX_RETRY_TOKENLEN> token{};
    const ngtcp2_ssize token_bytes = ngtcp2_crypto_generate_retry_token(
        token.data(), retry_secret_.data(), retry_secret_.size(), first.version, &source.any, source.size(),
        &ours, &first.dcid, now);
    if (token_bytes < 0) return;
    std::array<std::uint8_t, NGTCP2_MAX_UDP_PAYLOAD_SIZE> retry{};
    const ngtcp2_ssize size =
        ngtcp2_crypto_write_retry(retry.data(), retry.size(), first.version, &first.scid, &ours, &first.dcid,
                                  token.data(), token_bytes);
    if (size > 0) endpoint_.port->send(from, ByteView{retry}.first(size));
    return;
  }

  ngtcp2_cid original{};
  if (ngtcp2_crypto_verify_retry_token(&original, first.token.base, first.token.len, retry_secret_.data(),
                                       retry_secret_.size(), first.version, &source.any, source.size(),
                                       &first.dcid, tunnel::kOpeningMax.count(), now) != 0) {
    std::array<std::uint8_t, NGTCP2_MAX_UDP_PAYLOAD_SIZE> refusal{};
    const ngtcp2_ssize size =
        ngtcp2_crypto_write_connection_close(refusal.data(), refusal.size(), first.version, &first.scid,
                                             &first.dcid, NGTCP2_INVALID_TOKEN, nullptr, 0);
    if (size > 0) endpoint_.port->send(from, ByteView{refusal}.first(size));
  } else if (connections_.make_room(from)) {
    connections_.add(
        std::make_unique<WebTransportConnection>(connections_, endpoint_, from, first, original));
  }
}

Instant QuicListener::finish_turn() {
  const auto& timers = endpoint_.timers;
  while (!timers.empty() && timers.begin()->first <= connections_.shared().now)
    timers.begin()->second->wake();
  endpoint_.port->flush();
  return timers.empty() ? kNever : timers.begin()->first;
}

}  // namespace tw::gateway
