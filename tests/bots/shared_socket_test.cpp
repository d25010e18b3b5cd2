#include "lab/bots/shared_socket.h"

#include <gtest/gtest.h>

#include <set>

#include "lab/bots/ring_socket.h"
#include "lab/mesh/venue.h"
#include "lab/network/namespace.h"
#include "lab/wire/wire.h"
#include "net/clock.h"
#include "net/socket_port.h"
#include "net/xdp/xdp_port.h"
#include "tests/net/port_testing.h"

namespace tw::lab {
namespace {

void expect_an_address_and_a_reply_for_each(
    BotSockets& bots, std::unique_ptr<net::Port> echo = net::open_socket_port(Venue{}.lab_ip)) {
  constexpr std::size_t kBots = 3 * SharedSocket::kBatch + 1;
  const Instant start = net::now();
  for (std::size_t bot = 0; bot < kBots; ++bot) {
    const auto host = static_cast<HostNumber>(bot * 600);
    bots.send(host, echo->address(), bytes_of(std::to_string(host)));
  }
  bots.flush();

  std::set<Address> seen;
  std::size_t replies = 0;
  for (const Instant deadline = net::now() + 10s; replies < kBots && net::now() < deadline;) {
    echo->receive_turn([&](const net::Datagram& datagram) {
      seen.insert(datagram.from);
      echo->send(datagram.from, datagram.bytes);
    });
    echo->flush();
    for (const SharedSocket::Datagram& reply : bots.receive()) {
      EXPECT_EQ(text_of(reply.bytes), std::to_string(reply.to));
      EXPECT_EQ(reply.from, echo->address());
      EXPECT_GE(reply.arrival, start);
      EXPECT_LE(reply.arrival, net::now());
      ++replies;
    }
  }
  EXPECT_EQ(seen.size(), kBots);
  EXPECT_EQ(replies, kBots);
  EXPECT_EQ(bots.dropped(), 0U);
}

TEST(SharedSocket, EachBotHasItsOwnAddressAndGetsItsOwnReplies) {
  SharedSocket bots(Venue{}.bots_prefix);
  expect_an_address_and_a_reply_for_each(bots);
}

TEST(Wire, DoesTheSameWithARelayOnEachOfAMachinesWires) {
  if (!NetworkNamespace::can_make()) GTEST_SKIP() << "it needs root";
  NetworkNamespace::make().inside([] {
    Address relay = Address::from_v4({192, 0, 2, 1}, 7000);
    EXPECT_THROW(Wire(Wire::kKinds[0], relay), std::runtime_error);
    for (const Wire::Kind& kind : Wire::kKinds) Wire::lay(kind, "192.0.2.1");
    for (const Wire::Kind& kind : Wire::kKinds) {
      Wire wire(kind, relay);
      EXPECT_THROW(Wire(kind, relay), std::runtime_error);
      for (const auto& bots : {wire.open_socket(), wire.open_socket()}) {
        relay = relay.plus_ports(1);
        expect_an_address_and_a_reply_for_each(
            *bots, std::move(net::open_xdp_ports(kind.relays_end, relay, 1).ports[0]));
      }
      // As a relay that was refused AF_XDP.
      expect_an_address_and_a_reply_for_each(*wire.open_socket(), net::open_socket_port(relay));
    }
  });
}

TEST(RingSocket, DoesTheSameForEverySizeAndCountsWhatItHasNoRoomFor) {
  const std::unique_ptr<BotSockets> bots = open_bot_sockets(Venue{}.bots_prefix, true);
  expect_an_address_and_a_reply_for_each(*bots);
  if (dynamic_cast<RingSocket*>(bots.get()) == nullptr) GTEST_SKIP() << "it needs CAP_BPF";

  const auto relay = net::open_socket_port(Venue{}.lab_ip);
  bots->send(1, relay->address(), bytes_of("hello"));
  bots->flush();
  const Address bot = testing::receive(*relay, 1)[0].from;
  constexpr std::size_t kSent = RingSocket::kRingBytes / 512;  // More than fit.
  const auto frame = [](std::size_t number) {
    return testing::pattern(1 + number % kDatagramBytesMax, number);
  };
  for (std::size_t number = 0; number < kSent; ++number) testing::send_now(*relay, bot, frame(number));
  std::size_t read = 0;
  for (const Instant deadline = net::now() + 10s; read + bots->dropped() < kSent && net::now() < deadline;) {
    for (const BotSockets::Datagram& reply : bots->receive()) {
      if (++read <= kDatagramBytesMax) {
        ASSERT_TRUE(std::ranges::equal(reply.bytes, frame(read - 1)));
      }
    }
  }
  EXPECT_GT(bots->dropped(), 0U);
  EXPECT_EQ(read + bots->dropped(), kSent);
}

}  // namespace
}  // namespace tw::lab
