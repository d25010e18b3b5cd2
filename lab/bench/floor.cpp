#include <cstring>

#include "lab/bench/baseline.h"
#include "lab/bots/shared_socket.h"
#include "net/clock.h"
#include "net/socket_port.h"
#include "net/xdp/xdp_port.h"

namespace tw::bench {
namespace {

/// Opens each datagram from a player: its position among the server's.
using PlayerNumber = std::uint32_t;

std::unique_ptr<net::Port> open_port(const lab::Venue::Host& host) {
  if (host.xdp_interface.empty()) return net::open_socket_port(host.ip);
  return std::move(net::open_xdp_ports(host.xdp_interface, host.ip.plus_ports(1), 1).ports.front());
}

class FloorServer final : public Server {
 public:
  FloorServer(const lab::Venue::Host& host, const Traffic& traffic)
      : port_(open_port(host)),
        players_(traffic.matches * kPlayersPerMatch),
        state_(traffic.sizes.down_bytes) {}

  [[nodiscard]] Address address(std::size_t /*group*/) const override { return port_->address(); }

  [[nodiscard]] std::size_t parts() const override { return players_.size() / kPlayersPerGroup; }

  void begin_turn() override {
    turn_ = net::now();
    port_->receive_turn([&](const net::Datagram& datagram) {
      PlayerNumber player = 0;
      if (datagram.bytes.size() < sizeof player) return;
      std::memcpy(&player, datagram.bytes.data(), sizeof player);
      if (player < players_.size()) players_[player] = datagram.from;
      ++datagrams_heard;
    });
  }

  void tick(std::size_t group) override {
    for (const Address& player : std::span(players_).subspan(group * kPlayersPerGroup, kPlayersPerGroup)) {
      if (player.port != 0)
        std::ranges::copy(state_, port_->datagram(player, state_.size(), turn_ + 1s).begin());
    }
  }

  void end_turn() override {
    port_->flush_by(turn_ + kServersTurn * 3 / 2);  // As long as a relay lets its frames wait.
    port_->hurry(turn_ + kServersTurn);
  }

 private:
  std::unique_ptr<net::Port> port_;
  std::vector<Address> players_;
  Bytes state_;
  Instant turn_;
};

/// They share a socket, and each sends at a moment of its own, as the lab's bots do.
class FloorPlayers final : public Side {
 public:
  FloorPlayers(Contender::Crowd crowd, const Traffic& traffic)
      : crowd_(std::move(crowd)),
        socket_(crowd_.prefix),
        input_(std::max(traffic.sizes.up_bytes, sizeof(PlayerNumber))) {}

  void begin_turn() override {
    for (std::size_t count = lab::SharedSocket::kBatch; count == lab::SharedSocket::kBatch;) {
      count = socket_.receive().size();
      datagrams_heard += count;
    }
  }

  [[nodiscard]] std::size_t parts() const override { return crowd_.groups.size() * kPlayersPerGroup; }

  void tick(std::size_t part) override {
    const Contender::Group& group = crowd_.groups[part % crowd_.groups.size()];
    const auto player =
        static_cast<PlayerNumber>(group.number * kPlayersPerGroup + part / crowd_.groups.size());
    std::memcpy(input_.data(), &player, sizeof player);
    socket_.send(static_cast<lab::HostNumber>(crowd_.first_host + part), group.server, input_);
  }

  void end_turn() override { socket_.flush(); }

 private:
  Contender::Crowd crowd_;
  lab::SharedSocket socket_;
  Bytes input_;
};

}  // namespace

Contender floor_contender() {
  return {
      [](const auto& host, const auto& traffic) { return std::make_unique<FloorServer>(host, traffic); },
      [](const auto& crowd, const auto& traffic) { return std::make_unique<FloorPlayers>(crowd, traffic); }};
}

}  // namespace tw::bench
