// The XDP back end on hosts as people really set them up.
#include <linux/capability.h>
#include <sys/syscall.h>

#include <memory>
#include <thread>

#include "net/socket_address.h"
#include "net/xdp/route_watcher.h"
#include "tests/xdp/fixture.h"

namespace tw::testing {
namespace {

class Hosts : public Xdp {
 protected:
  net::XdpPorts open_on(const std::string& interface, unsigned count = 1) {
    return host().space.inside(
        [&] { return net::open_xdp_ports(interface, kEveryAddress, count, {kWatched}); });
  }

  /// Returns how many of the two datagrams went through the kernel's stack.
  std::uint64_t echo(net::Port& port, const Address& server) {
    const net::PortCounters before = port.counters();
    send_now(*player, server, pattern(40));
    send_now(port, receive(port, 1)[0].from, pattern(90));
    const Received answer = receive(*player, 1)[0];
    EXPECT_EQ(answer.bytes, pattern(90));
    EXPECT_EQ(answer.from, server);
    const net::PortCounters after = port.counters();
    return after.received_by_kernel + after.sent_by_kernel - before.received_by_kernel -
           before.sent_by_kernel;
  }

  /// A change of addresses or neighbours takes a moment to be noticed.
  void expect_fast_echo(net::Port& port, const Address& server) {
    for (const Instant give_up = net::now() + kPatience; net::now() < give_up && !HasFailure();) {
      if (echo(port, server) == 0) return;
      net::sleep_until(net::now() + 5ms);
    }
    FAIL() << "datagrams for " << server.to_string() << " never left the kernel's stack";
  }

  /// Datagrams may be lost until then.
  void await_replies(net::Port& port) {
    bool answered = false;
    for (const Instant give_up = net::now() + kPatience; !answered && net::now() < give_up;) {
      send_now(*player, shard(0), pattern(40));
      net::sleep_until(net::now() + 20ms);
      port.receive_turn([&](const net::Datagram& datagram) { port.send(datagram.from, pattern(90)); });
      port.flush();
      net::sleep_until(net::now() + 20ms);
      player->receive_turn([&](const net::Datagram& datagram) { answered |= datagram.bytes.size() == 90; });
    }
    EXPECT_TRUE(answered);
  }

  /// As they are on a wire. Above the driver, the program takes no other datagrams.
  void finish_checksums() {
    network->players().run(fmt::format("ethtool -K {} tx off >/dev/null", host().players_interface));
  }

  void make_bridge() {
    finish_checksums();
    host().space.run(fmt::format(R"(
      ip link add name joined address $(cat /sys/class/net/{0}/address) type bridge
      ip address flush dev {0}
      ip link set {0} master joined
      ip link set joined up
      ip address add 10.91.1.2/24 dev joined
      ip route add default via 10.91.1.1
    )",
                                 host().interface));
  }

  static constexpr std::uint8_t kWatched = 77;
};

TEST_F(Hosts, ItStartsWithOnlyTheDocumentedCapabilities) {
  std::thread([&] {
    host().space.enter();
    __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3};
    std::array<__user_cap_data_struct, 2> sets{};
    for (const int kept : {CAP_NET_RAW, CAP_NET_ADMIN, CAP_BPF, CAP_IPC_LOCK}) {
      sets[CAP_TO_INDEX(kept)].permitted = sets[CAP_TO_INDEX(kept)].effective |= CAP_TO_MASK(kept);
    }
    ASSERT_EQ(syscall(SYS_capset, &header, sets.data()), 0);  // For this thread alone.
    net::XdpPorts opened;
    ASSERT_NO_THROW(opened = net::open_xdp_ports(host().interface, kEveryAddress, 1));
    expect_fast_echo(*opened.ports[0], shard(0));
  }).join();
}

TEST_F(Hosts, AJumboMtuKeepsTheProgramInTheDriverAndLongPacketsStillPass) {
  network->players().run(fmt::format("ip link set {} mtu 9001", host().players_interface));
  host().space.run(fmt::format("ip link set {} mtu 9001", host().interface));
  const net::XdpPorts opened = open_on(host().interface);
  EXPECT_EQ(opened.mode, "xdp-copy");
  expect_fast_echo(*opened.ports[0], shard(0));

  const net::Descriptor sender(socket(AF_INET, SOCK_DGRAM, 0));
  const auto to = net::SocketAddress::of(shard(0));
  ASSERT_EQ(sendto(sender.get(), pattern(8000).data(), 8000, 0, &to.any, to.size()), 8000);
  for (const Instant give_up = net::now() + kPatience;
       opened.ports[0]->counters().malformed == 0 && net::now() < give_up;)
    echo(*opened.ports[0], shard(0));
  EXPECT_EQ(opened.ports[0]->counters().malformed, 1U) << "the socket got it, and found it too long";
}

TEST_F(Hosts, ADriverThatRefusesTheProgramHasItRunJustAbove) {
  // Like ena and gve, a veth refuses unless the channels add up: it must receive on as many as its peer sends
  // on.
  finish_checksums();
  host().space.run(fmt::format("ethtool -L {} rx 1", host().interface));
  const net::XdpPorts opened = open_on(host().interface);
  EXPECT_EQ(opened.mode, "xdp-generic");
  expect_fast_echo(*opened.ports[0], shard(0));
}

TEST_F(Hosts, ARunOfDatagramsArrivesApartAboveTheDriver) {
  host().space.run(fmt::format("ethtool -L {} rx 1", host().interface));
  const net::XdpPorts opened = open_on(host().interface);
  ASSERT_EQ(opened.mode, "xdp-generic");
  constexpr std::size_t kBurst = 8;
  for (const char* const offloads : {"tx off", "tx on", "tx-udp-segmentation on"}) {
    network->players().run(fmt::format("ethtool -K {} {} >/dev/null", host().players_interface, offloads));
    for (std::size_t sent = 0; sent < kBurst; ++sent) player->send(shard(0), pattern(40));
    player->flush();
    for (const Received& received : receive(*opened.ports[0], kBurst)) ASSERT_EQ(received.bytes, pattern(40));
  }
}

TEST_F(Hosts, SingleDatagramsOfAnySizeTakeTheFastPathAboveTheDriver) {
  finish_checksums();
  host().space.run(fmt::format("ethtool -L {} rx 1", host().interface));
  const net::XdpPorts opened = open_on(host().interface);
  const auto player6 = net::open_socket_port(VethNetwork::lab_ipv6());
  for (const std::size_t size : {1UL, 216UL, 240UL, 241UL, 1200UL, net::kPayloadBytesMax}) {
    send_now(*player, shard(0), pattern(size));
    send_now(*player6, host().ipv6.plus_ports(1), pattern(size));
    for (const Received& received : receive(*opened.ports[0], 2)) EXPECT_EQ(received.bytes, pattern(size));
  }
  EXPECT_EQ(opened.ports[0]->counters().received_by_kernel, 0U);
}

TEST_F(Hosts, WhatAnswersNothingLeavesFromTheAddressThatTheKernelWouldChoose) {
  network->players().run(fmt::format("ip address add 192.168.7.1/24 dev {}", host().players_interface));
  host().space.run(fmt::format(R"(
    ip address add 192.168.7.2/24 dev {}
    ip route add 10.78.1.0/24 via 10.91.1.1 src 192.168.7.2
    ip route add 10.78.2.0/24 via 192.168.7.1
  )",
                               host().interface));
  const net::XdpPorts opened = open_on(host().interface);
  net::Port& port = *opened.ports[0];
  for (const auto& [address, fast] :
       {std::pair{"192.168.7.1:9", true}, {"10.78.1.1:9", true}, {"10.78.2.1:9", false}}) {
    const auto peer = net::open_socket_port(*Address::parse(address));
    if (fast) send_until(true, port, *peer);
    send_now(port, peer->address(), pattern(5));
    EXPECT_EQ(receive(*peer, 1)[0].from.to_string(), "192.168.7.2:7001") << address;
  }
}

TEST_F(Hosts, AThreadWhoseQueueCanOnlyReceiveSendsThroughItsSocket) {
  host().space.run(fmt::format("ethtool -L {} tx 1", host().interface));
  const net::XdpPorts opened = open_on(host().interface, 2);
  expect_fast_echo(*opened.ports[0], shard(0));
  opened.ports[1]->flush();  // It learns of the gateway too.
  EXPECT_EQ(echo(*opened.ports[1], shard(1)), 1U);
}

TEST_F(Hosts, WhatTheKernelHasLearntOfSingleHostsIsNoRoute) {
  network->players().run(
      fmt::format("ip route add 10.10.0.0/16 dev {} mtu lock 1400", host().players_interface));
  const auto other = host().space.inside([] { return net::Descriptor(socket(AF_INET, SOCK_DGRAM, 0)); });
  const net::XdpPorts opened = open_on(host().interface);
  for (std::size_t number = 0; number < 2 * net::NextHops::kRoutesMax; ++number) {
    echo(*opened.ports[0], shard(0));
    const auto to = net::SocketAddress::of(Address::from_v4(
        {10, 10, static_cast<std::uint8_t>(1 + number / 256), static_cast<std::uint8_t>(number)}, 9));
    sendto(other.get(), pattern(1450).data(), 1450, 0, &to.any, to.size());
  }
  host().space.run(
      fmt::format("test $(ip route show cache | grep -c mtu) -gt {}", net::NextHops::kRoutesMax));
  net::NextHops hops = host().space.inside(
      [&] { return net::read_next_hops(net::Interface::find(host().interface, kEveryAddress).index); });
  hops.find(player->address());  // The gateway may be stale.
  EXPECT_NE(hops.find(player->address()).mac, nullptr);
}

TEST_F(Hosts, AnInterfaceThatIsMadeOfOthersWorks) {
  make_bridge();
  expect_fast_echo(*open_on("joined").ports[0], shard(0));
}

TEST_F(Hosts, AnInterfaceThatGoesDownAndUpIsUsedAgain) {
  const net::XdpPorts opened = open_on(host().interface);
  expect_fast_echo(*opened.ports[0], shard(0));
  host().space.run(fmt::format("ip link set {} down", host().interface));
  send_now(*opened.ports[0], player->address(), pattern(5));
  host().space.run(fmt::format("ip link set {} up\nip route add default via 10.91.1.1", host().interface));
  await_replies(*opened.ports[0]);
  expect_fast_echo(*opened.ports[0], shard(0));
}

TEST_F(Hosts, AnInterfaceThatIsRemovedAndMadeAgainIsServedBySockets) {
  make_bridge();
  const net::XdpPorts opened = open_on("joined");
  expect_fast_echo(*opened.ports[0], shard(0));
  host().space.run("ip link delete joined");
  send_now(*opened.ports[0], player->address(), pattern(5));
  make_bridge();
  await_replies(*opened.ports[0]);
  EXPECT_EQ(echo(*opened.ports[0], shard(0)), 2U);
}

TEST_F(Hosts, ThreadsMayOutnumberQueues) {
  const net::XdpPorts opened = open_on(host().interface, kQueues + 1);
  expect_fast_echo(*opened.ports[0], shard(0));
  EXPECT_EQ(echo(*opened.ports[kQueues], shard(kQueues)), 1U);
  EXPECT_EQ(opened.ports[kQueues]->counters().received_by_kernel, 0U);
}

TEST_F(Hosts, RepliesLeaveFromTheAddressThatWasAskedAsAddressesComeAndGo) {
  const net::XdpPorts opened = open_on(host().interface);
  net::Port& port = *opened.ports[0];
  network->players().run("ip route add 203.0.113.7 via 10.91.1.2");
  host().space.run(
      fmt::format("ip address add 10.91.1.9/24 dev {0}\n"
                  "ip address add 203.0.113.7/32 dev lo",
                  host().interface));
  for (const char* server : {"10.91.1.9:7001", "203.0.113.7:7001", "10.91.1.2:7001"})
    expect_fast_echo(port, *Address::parse(server));

  host().space.run(fmt::format(R"(
    ip -4 address flush dev {0}
    ip address add 10.91.1.50/24 dev {0}
    ip route add default via 10.91.1.1
  )",
                               host().interface));
  const Address renumbered = *Address::parse("10.91.1.50:7001");
  expect_fast_echo(port, renumbered);
  // What answers nothing follows once the route watcher's thread has seen the change.
  Address source;
  for (const Instant give_up = net::now() + kPatience; source != renumbered && net::now() < give_up;) {
    expect_fast_echo(port, renumbered);
    send_now(port, player->address(), pattern(5));
    source = receive(*player, 1)[0].from;
  }
  EXPECT_EQ(source, renumbered);
}

TEST_F(Hosts, WhatTheRingHasNoRoomForIsCounted) {
  const net::XdpPorts opened = open_on(host().interface);
  net::Port& port = *opened.ports[0];
  const auto marker = host().space.inside([&] { return net::open_socket_port(shard(kQueues)); });
  constexpr std::size_t kSent = 4000;
  const auto await_marker = [&] {
    send_now(*player, marker->address(), pattern(1));  // By the same queue, so none is lost on the way.
    receive(*marker, 1);
  };
  await_marker();  // Until ARP is answered, the sender's kernel keeps fewer than a hundred.
  for (std::size_t sent = 1; sent <= kSent; ++sent) {
    send_now(*player, shard(0), pattern(1200));
    if (sent % 100 == 0) await_marker();
  }
  port.receive_turn([](const net::Datagram&) {}, kSent);
  EXPECT_GT(port.counters().overflowed, 0U);
  EXPECT_EQ(port.counters().received + port.counters().overflowed, kSent);
}

TEST_F(Hosts, APortSaysSoWhilePlayersGoRoundIt) {
  const net::XdpPorts opened = open_on(host().interface);
  net::Port& port = *opened.ports[0];
  const auto local = host().space.inside([&] { return net::open_socket_port({host().ipv4.ip, 0}); });
  for (const std::uint8_t kind : {std::uint8_t{1}, kWatched}) {
    EXPECT_FALSE(port.counters().bypassed);
    for (int count = 0; count < 600; ++count) send_now(*local, shard(0), Bytes{kind});
    receive(port, 600);
  }
  EXPECT_TRUE(port.counters().bypassed);
  echo(port, shard(0));
  EXPECT_FALSE(port.counters().bypassed);
}

}  // namespace
}  // namespace tw::testing
