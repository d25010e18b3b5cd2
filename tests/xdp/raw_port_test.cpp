#include "net/xdp/raw_port.h"

#include "tests/xdp/fixture.h"

namespace tw::testing {
namespace {

constexpr std::uint8_t kSocketKind = 't';

class RawSends : public Xdp {
 protected:
  /// More threads than queues, as in a container.
  net::Port& open_trusted() {
    ports = host().space.inside(
        [&] { return net::open_raw_ports(host().interface, kEveryAddress, kQueues + 1, kSocketKind); });
    ports.back()->fast_path()->trust(true);
    send_until(true, *ports.back(), *player);
    return *ports.back();
  }

  /// Only checks, so that a mistake in a test's own rules fails that test instead of skipping it.
  bool can_translate() {
    try {
      host().space.run(
          "nft --check 'add table ip nat; add chain ip nat in { type nat hook prerouting priority -100; }'");
      return true;
    } catch (const std::runtime_error&) {
      return false;
    }
  }

  std::vector<std::unique_ptr<net::Port>> ports;
};

TEST_F(RawSends, EverySizeArrivesFromTheAddressThatWasAsked) {
  host().space.run("ip address add 203.0.113.7/32 dev lo\nip address add 2001:db8::7/128 dev lo");
  network->players().run("ip route add 203.0.113.7 via 10.91.1.2\nip route add 2001:db8::7 via fd77:1::2");
  net::Port& port = open_trusted();
  for (const char* const floating : {"203.0.113.7:7004", "[2001:db8::7]:7004"}) {
    const Address asked = *Address::parse(floating);
    const auto asker =
        net::open_socket_port(asked.is_v4() ? VethNetwork::lab_ipv4() : VethNetwork::lab_ipv6());
    send_now(*asker, asked, pattern(9));
    const Address from = receive(port, 1)[0].from;
    send_until(true, port, *asker);
    const std::uint64_t before = port.fast_path()->diverted();
    std::vector<Bytes> sent;
    for (std::size_t size = 1; size <= net::kPayloadBytesMax; size += size < 100 ? 1 : 13) {
      sent.push_back(pattern(size));
      sent.back()[0] = 0;
      port.send(from, sent.back());
    }
    port.flush();
    EXPECT_EQ(port.fast_path()->diverted() - before, sent.size());
    const std::vector<Received> came = receive(*asker, sent.size());
    for (std::size_t index = 0; index < sent.size(); ++index) {
      ASSERT_EQ(came[index].bytes, sent[index]);
      ASSERT_EQ(came[index].from, asked);
    }
  }
}

TEST_F(RawSends, TrunksKeepToTheSocketAndSoDoesAllButTestsWithoutTrust) {
  net::Port& port = open_trusted();
  net::FastPath& path = *port.fast_path();
  const auto goes_raw = [&](std::string_view text) {
    const std::uint64_t before = path.diverted();
    send_now(port, player->address(), bytes_of(text));
    receive(*player, 1);
    return path.diverted() > before;
  };
  EXPECT_TRUE(goes_raw("frame"));
  EXPECT_FALSE(goes_raw("trunk"));
  path.trust(false);
  EXPECT_FALSE(goes_raw("frame"));
  const std::uint64_t before = path.diverted();
  path.send_test(player->address(), bytes_of("ping"), true);
  receive(*player, 1);
  EXPECT_EQ(path.diverted(), before + 1);
}

TEST_F(RawSends, OneThatIsLateOrRefusedCostsNoOtherItsTurn) {
  host().space.run(fmt::format("ip link set {} mtu 1300", host().interface));
  net::Port& port = open_trusted();
  send_by(port, player->address(), pattern(50, 0), kNever);
  send_by(port, player->address(), pattern(50, 1), net::now());
  send_by(port, player->address(), pattern(1400), kNever);
  send_by(port, player->address(), pattern(50, 2), kNever);
  port.flush();
  const std::vector<Received> came = receive(*player, 2);
  EXPECT_EQ(came[0].bytes, pattern(50, 0));
  EXPECT_EQ(came[1].bytes, pattern(50, 2));
  EXPECT_EQ(port.counters().expired, 1U);
  EXPECT_EQ(port.counters().unsent, 1U);
}

/// The kernel unbinds a packet socket then, though the interface keeps its index and the routes fit again.
TEST_F(RawSends, AnInterfaceThatLeftTheNamespaceAndCameBackIsUsedAgain) {
  net::Port& port = open_trusted();
  const auto elsewhere = lab::NetworkNamespace::make();
  const auto move_to = [&](const lab::NetworkNamespace& space) {
    return fmt::format("ip link set {} netns /proc/{}/fd/{}", host().interface, getpid(), space.descriptor());
  };
  host().space.run(move_to(elsewhere));
  elsewhere.run(move_to(host().space));
  host().space.run(fmt::format(
      "ip link set {0} up; ip address add 10.91.1.2/24 dev {0}; ip route add default via 10.91.1.1",
      host().interface));
  const std::uint64_t before = port.fast_path()->diverted();
  for (const Instant give_up = net::now() + kPatience; port.fast_path()->diverted() == before;) {
    ASSERT_LT(net::now(), give_up);
    send_now(port, player->address(), pattern(9));
    net::sleep_until(net::now() + 5ms);
  }
  send_until(true, port, *net::open_socket_port(VethNetwork::lab_ipv4()));
}

/// Peers and most players would not notice: only those who came by port 443.
TEST_F(RawSends, APortThatTheHostRedirectsIsAnsweredThroughTheKernel) {
  if (!can_translate()) GTEST_SKIP() << "it needs nftables, and a kernel with NAT";
  net::Port& port = open_trusted();
  host().space.run(R"(nft 'add table ip nat; add chain ip nat in { type nat hook prerouting priority -100; };
                           add rule ip nat in udp dport 443 redirect to 7004')");
  const Address published{host().ipv4.ip, 443};
  const auto asker = net::open_socket_port(VethNetwork::lab_ipv4());
  send_now(*asker, published, pattern(9));
  const Address from = receive(port, 1)[0].from;
  EXPECT_TRUE(host().space.inside(net::tracks_connections));
  EXPECT_FALSE(net::tracks_connections()) << "another namespace's";
  send_until(false, port, *player);
  for (int count = 0; count < 3; ++count) send_now(port, from, pattern(9));
  for (const Received& answer : receive(*asker, 3)) EXPECT_EQ(answer.from, published);
}

/// As a container's published port is. The host sees the packets as they leave the container.
TEST_F(RawSends, APortThatIsTranslatedOutsideItsNamespaceIsAnsweredRaw) {
  if (!can_translate()) GTEST_SKIP() << "it needs nftables, and a kernel with NAT";
  network->players().run(
      R"(nft 'add table ip nat; add chain ip nat out { type nat hook output priority -100; };
              add rule ip nat out udp dport 443 dnat to 10.91.1.2:7004')");
  net::Port& port = open_trusted();
  const Address published{VethNetwork::lab_ipv4().ip, 443};
  const auto asker = net::open_socket_port(VethNetwork::lab_ipv4());
  send_now(*asker, published, pattern(9));
  const std::uint64_t before = port.fast_path()->diverted();
  send_now(port, receive(port, 1)[0].from, pattern(9));
  EXPECT_EQ(receive(*asker, 1)[0].from, published);
  EXPECT_EQ(port.fast_path()->diverted(), before + 1);
}

}  // namespace
}  // namespace tw::testing
