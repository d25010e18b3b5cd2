// The standard transport, while the player's interfaces change under it.
#include <gtest/gtest.h>

#include "lab/network/veth_network.h"
#include "tests/net/port_testing.h"
#include "tidewater/client.h"

namespace tw::testing {
namespace {

/// The host is the player's device, and its `wlan0` is a bridge, so that it can be made again.
class Devices : public ::testing::TestWithParam<bool> {
 protected:
  void SetUp() override {
    if (!lab::NetworkNamespace::can_make()) GTEST_SKIP() << "it needs root, outside a chroot";
    network_.emplace(std::vector{1U});
    relay_ = net::open_socket_port(lab::VethNetwork::lab_ipv4());
    run("ip address flush dev $wire");
    connect("10.91.1.2");
    const char* const name = "wlan0";
    ASSERT_TRUE(
        device().space.inside([&] { return tw_udp_open(&name, GetParam() ? 1 : 0, &udp_, nullptr); }));
  }

  void TearDown() override {
    if (udp_.context != nullptr) tw_udp_close(&udp_);
  }

  const lab::VethNetwork::Host& device() { return network_->hosts()[0]; }
  void run(const std::string& commands) {
    device().space.run("wire=" + device().interface + "\n" + commands);
  }

  void connect(const std::string& ip) {
    run(R"(
      ip link add name wlan0 address $(cat /sys/class/net/$wire/address) type bridge
      ip link set $wire master wlan0
      ip link set wlan0 up
    )");
    take_address(ip);
  }

  void take_address(const std::string& ip) {
    run("ip address add " + ip + "/24 dev wlan0\nip route add default via 10.91.1.1");
  }

  void send() {
    tw_address to{.port = relay_->address().port};
    std::ranges::copy(relay_->address().ip, to.ip);
    device().space.inside([&] { udp_.send(udp_.context, 0, &to, pattern(9).data(), 9); });
  }

  /// Whether the relay hears the player from that address, and the player hears it back.
  bool echoes_from(const std::string& ip) {
    Bytes buffer(TW_DATAGRAM_BYTES_MAX);
    std::int64_t waited_ns = 0;
    while (udp_.receive(udp_.context, buffer.data(), &waited_ns) != 0) continue;
    for (const Instant give_up = net::now() + kPatience; net::now() < give_up;) {
      send();
      net::sleep_until(net::now() + 5ms);
      relay_->receive_turn([&](const net::Datagram& datagram) {
        if (datagram.from.to_string().starts_with(ip + ":")) relay_->send(datagram.from, pattern(20));
      });
      relay_->flush();
      if (udp_.receive(udp_.context, buffer.data(), &waited_ns) == 20) return true;
    }
    return false;
  }

 private:
  std::optional<lab::VethNetwork> network_;
  std::unique_ptr<net::Port> relay_;
  tw_transport udp_{};
};

TEST_P(Devices, OneThatIsRenumberedGoesOn) {
  ASSERT_TRUE(echoes_from("10.91.1.2"));
  run("ip address flush dev wlan0\nip link set wlan0 down");
  send();
  run("ip link set wlan0 up");
  take_address("10.91.1.3");
  EXPECT_TRUE(echoes_from("10.91.1.3"));
}

TEST_P(Devices, OneThatIsRemovedAndMadeAgainGoesOn) {
  ASSERT_TRUE(echoes_from("10.91.1.2"));
  run("ip link delete wlan0");
  send();
  connect("10.91.1.3");
  EXPECT_TRUE(echoes_from("10.91.1.3"));
}

INSTANTIATE_TEST_SUITE_P(Udp, Devices, ::testing::Bool(),
                         [](const auto& test) { return test.param ? "named" : "any"; });

}  // namespace
}  // namespace tw::testing
