// ENet as its own users tune it for a fast game:
//  - Unreliable packets, so that nothing is acknowledged, with the throttle off and pings rare.
//  - A few matches to a host, because every call on a host walks all its peers.
//  - One pass over the socket and one flush for each host and tick, on a timer, never blocking.
//  - One packet for all of a match's players, sent from the game's own buffer.
#include <enet/enet.h>

#include <algorithm>

#include "base/bytes.h"
#include "base/check.h"
#include "lab/bench/baseline.h"
#include "net/descriptor.h"
#include "net/socket_address.h"

namespace tw::bench {
namespace {

constexpr enet_uint32 kPingPeriodMs = 10'000;

using Host = std::unique_ptr<ENetHost, decltype(&enet_host_destroy)>;

ENetAddress enet_address(const Address& address) {
  return {net::SocketAddress::of(address).v4.sin_addr.s_addr, address.port};
}

Host open_host(const ENetAddress* address, std::size_t peers) {
  Host host(enet_host_create(address, peers, 1, 0, 0), enet_host_destroy);
  net::checked(host ? 0 : -1, "cannot make an ENet host");
  return host;
}

/// Reads the socket once, and hands over each event. Its packet is freed afterwards.
void service(ENetHost& host, auto&& handle) {
  ENetEvent event{};
  for (int got = enet_host_service(&host, &event, 0); got > 0; got = enet_host_check_events(&host, &event)) {
    if (event.type == ENET_EVENT_TYPE_CONNECT) {
      enet_peer_throttle_configure(event.peer, ENET_PEER_PACKET_THROTTLE_INTERVAL,
                                   ENET_PEER_PACKET_THROTTLE_SCALE, 0);
      enet_peer_ping_interval(event.peer, kPingPeriodMs);
    }
    handle(event);
    if (event.type == ENET_EVENT_TYPE_RECEIVE) enet_packet_destroy(event.packet);
  }
}

class EnetServer final : public Server {
 public:
  EnetServer(const lab::Venue::Host& host, const Traffic& traffic, const PlainGame& game)
      : ip_(host.ip), state_bytes_(traffic.sizes.down_bytes) {
    const ENetAddress any_port = enet_address({ip_.ip, 0});
    while (matches_.size() < traffic.matches) matches_.emplace_back(game, matches_.size());
    while (hosts_.size() < traffic.matches / kMatchesPerGroup)
      hosts_.push_back(open_host(&any_port, kPlayersPerGroup));
  }

  [[nodiscard]] Address address(std::size_t group) const override {
    return {ip_.ip, hosts_[group]->address.port};
  }

  [[nodiscard]] std::size_t parts() const override { return hosts_.size(); }

  void tick(std::size_t group) override {
    ENetHost& host = *hosts_[group];
    const std::span matches = std::span(matches_).subspan(group * kMatchesPerGroup, kMatchesPerGroup);
    service(host, [&](const ENetEvent& event) {
      if (event.type != ENET_EVENT_TYPE_RECEIVE) return;
      const ByteView packet(event.packet->data, event.packet->dataLength);
      if (packet.empty() || packet[0] >= packet.size()) return;
      const std::size_t peer = event.peer->incomingPeerID;
      matches[peer / kPlayersPerMatch].take(peer % kPlayersPerMatch, packet.subspan(1, packet[0]));
      ++datagrams_heard;
    });
    for (std::size_t match = 0; match < matches.size(); ++match) {
      const ByteView view = matches[match].step();
      ENetPacket* const state =
          enet_packet_create(view.data(), std::min(state_bytes_, view.size()), ENET_PACKET_FLAG_NO_ALLOCATE);
      for (ENetPeer& peer : std::span(host.peers + match * kPlayersPerMatch, kPlayersPerMatch)) {
        enet_peer_send(&peer, 0, state);
      }
      if (state->referenceCount == 0) enet_packet_destroy(state);
    }
    enet_host_flush(&host);
  }

 private:
  Address ip_;
  std::size_t state_bytes_;
  std::vector<PlainMatch> matches_;
  std::vector<Host> hosts_;
};

/// A group's players share one host, and so one socket, as the lab's bots do.
class EnetPlayers final : public Side {
 public:
  EnetPlayers(const Contender::Crowd& crowd, const Traffic& traffic, const InputTape& tape)
      : tape_(tape), input_(std::max<std::size_t>(traffic.sizes.up_bytes, 1 + TW_INPUT_BYTES_MAX)) {
    for (const Contender::Group& group : crowd.groups) {
      const ENetAddress address = enet_address(group.server);
      hosts_.push_back(open_host(nullptr, kPlayersPerGroup));
      for (std::size_t player = 0; player < kPlayersPerGroup; ++player)
        enet_host_connect(hosts_.back().get(), &address, 1, 0);
    }
  }

  [[nodiscard]] std::size_t parts() const override { return hosts_.size(); }

  void tick(std::size_t group) override {
    ENetHost& host = *hosts_[group];
    service(host, [&](const ENetEvent& event) {
      datagrams_heard += event.type == ENET_EVENT_TYPE_RECEIVE ? 1 : 0;
    });
    const auto& controls = tape_[ticks_++ / hosts_.size() % tape_.size()];
    for (std::size_t peer = 0; peer < kPlayersPerGroup; ++peer) {
      const Bytes& own = controls[peer % kPlayersPerMatch];
      input_[0] = static_cast<std::uint8_t>(own.size());
      std::ranges::copy(own, input_.begin() + 1);
      ENetPacket* const input = enet_packet_create(input_.data(), input_.size(), 0);
      if (enet_peer_send(&host.peers[peer], 0, input) < 0) enet_packet_destroy(input);
    }
    enet_host_flush(&host);
  }

 private:
  const InputTape& tape_;
  Bytes input_;
  std::vector<Host> hosts_;
  std::size_t ticks_ = 0;
};

}  // namespace

Contender enet_contender(const PlainGame& game) {
  TW_CHECK(enet_initialize() == 0);
  return {[game](const auto& host, const auto& traffic) {
            return std::make_unique<EnetServer>(host, traffic, game);
          },
          [tape = record_inputs(game)](const auto& crowd, const auto& traffic) {
            return std::make_unique<EnetPlayers>(crowd, traffic, tape);
          }};
}

}  // namespace tw::bench
