// XDP ports in a network namespace of their own, with the kernel's stack as the peer that judges our packets.
#pragma once

#include <fmt/format.h>

#include "lab/network/veth_network.h"
#include "net/xdp/xdp_port.h"
#include "tests/net/port_testing.h"

namespace tw::testing {

using lab::VethNetwork;

inline constexpr unsigned kQueues = 3;
inline constexpr Address kEveryAddress{.port = VethNetwork::kPort + 1};

class Xdp : public ::testing::Test {
 protected:
  void SetUp() override {
    if (!lab::NetworkNamespace::can_make()) GTEST_SKIP() << "it needs root, outside a chroot";
    network.emplace(std::vector{kQueues});
    player = net::open_socket_port(VethNetwork::lab_ipv4());
  }

  const VethNetwork::Host& host() { return network->hosts()[0]; }
  Address shard(unsigned index) { return host().ipv4.plus_ports(1 + index); }

  std::vector<std::unique_ptr<net::Port>> open(const Address& first = kEveryAddress,
                                               unsigned count = kQueues) {
    return host().space.inside([&] { return net::open_xdp_ports(host().interface, first, count).ports; });
  }

  std::string refusal(const std::string& interface, const Address& first, unsigned count) {
    try {
      host().space.inside([&] { return net::open_xdp_ports(interface, first, count); });
    } catch (const std::runtime_error& error) {
      return error.what();
    }
    return "";
  }

  /// Sends until a datagram has gone by AF_XDP, or by the kernel, and arrived.
  static void send_until(bool fast, net::Port& port, net::Port& peer) {
    for (const Instant give_up = net::now() + kPatience; net::now() < give_up;) {
      const std::uint64_t before = port.counters().sent_by_kernel;
      send_now(port, peer.address(), pattern(3));
      receive(peer, 1);
      if ((port.counters().sent_by_kernel == before) == fast) return;
      net::sleep_until(net::now() + 5ms);
    }
    FAIL() << "the path never changed";
  }

  void expect_nothing_attached() {
    EXPECT_NO_THROW(
        host().space.run(fmt::format("test -z \"$(ip link show {} | grep xdp)\"", host().interface)));
  }

  std::optional<VethNetwork> network;
  std::unique_ptr<net::Port> player;
};

}  // namespace tw::testing
