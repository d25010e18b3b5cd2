#include "lab/wire/bursts.h"

#include <gtest/gtest.h>

#include "lab/network/namespace.h"
#include "lab/wire/wire.h"
#include "net/xdp/packet.h"
#include "net/xdp/xdp_port.h"
#include "tests/net/port_testing.h"

namespace tw::lab {
namespace {

TEST(Bursts, CarryEveryCountAndSizeInOrderOnceTheFarEndHasAProgram) {
  if (!NetworkNamespace::can_make()) GTEST_SKIP() << "it needs root";
  NetworkNamespace::make().inside([] {
    const Wire::Kind& kind = Wire::kKinds[0];
    const Address relay = Address::from_v4({192, 0, 2, 1}, 7000);
    Wire::lay(kind, "192.0.2.1");
    const net::Mac relays_mac = net::Interface::find(kind.relays_end, relay).mac;
    Bursts bursts(kind.bots_end);
    Bursts::Outbox outbox(bursts, 5);

    std::vector<Bytes> sent;
    std::vector<Bytes> given_back;
    const auto send = [&](std::size_t count, std::size_t first_size) {
      sent.clear();
      given_back.clear();
      while (sent.size() < count && !outbox.is_full()) {
        const std::size_t size = std::min(first_size + sent.size(), kDatagramBytesMax);
        const Bytes& payload = sent.emplace_back(testing::pattern(size, sent.size()));
        const ByteSpan packet = outbox.add(net::kIpv4HeadersBytes + size);
        net::write_headers({BotsEnd::kMac, relays_mac, Address::from_v4({10, 78, 0, 1}, 900), relay}, packet);
        copy_bytes(payload, &packet[net::kIpv4HeadersBytes]);
        net::finish_checksum(packet);
      }
      outbox.flush([&](ByteView packet) {
        given_back.emplace_back(packet.begin() + net::kIpv4HeadersBytes, packet.end());
      });
    };

    send(7, 1);
    EXPECT_EQ(given_back, sent);

    const auto port = std::move(net::open_xdp_ports(kind.relays_end, relay, 1).ports[0]);
    for (std::size_t count = 1; count <= 40; ++count) {
      for (const std::size_t first_size : {std::size_t{1}, 30 * count}) {
        send(count, first_size);
        ASSERT_TRUE(given_back.empty());
        const auto received = testing::receive(*port, sent.size());
        ASSERT_EQ(received.size(), sent.size());
        for (std::size_t nth = 0; nth < sent.size(); ++nth) EXPECT_EQ(received[nth].bytes, sent[nth]);
      }
    }
  });
}

}  // namespace
}  // namespace tw::lab
