#include "net/split_port.h"

#include <poll.h>

#include "tests/net/port_testing.h"

namespace tw::testing {
namespace {

TEST(SplitPort, KeepsOneKindOfDatagramToItsOwnAddress) {
  const Address loopback = Address::from_v4({127, 0, 0, 1}, 0);
  auto outer = net::open_socket_port(loopback);
  auto inner = net::open_socket_port(loopback);
  const Address outside = outer->address();
  const Address inside = inner->address();
  const auto port = net::join_ports(std::move(outer), std::move(inner), 'i');
  const auto peer = net::open_socket_port(loopback);

  port->send(peer->address(), bytes_of("in"));
  send_now(*port, peer->address(), bytes_of("out"));
  for (const Received& sent : receive(*peer, 2))
    EXPECT_EQ(sent.from, sent.bytes.at(0) == 'i' ? inside : outside);

  send_now(*peer, outside, bytes_of("in the wrong place"));
  send_now(*peer, inside, bytes_of("out of place"));
  send_now(*peer, outside, bytes_of("out"));
  send_now(*peer, inside, bytes_of("in"));
  for (const Received& heard : receive(*port, 2)) EXPECT_LE(heard.bytes.size(), 3U);
  EXPECT_EQ(port->counters().malformed, 2U);
}

/// Another seat's copy of an input comes by a trunk, later than the player's own.
TEST(SplitPort, GivesWhatWaitedAtBothAddressesInItsOrderOfArrival) {
  const Address loopback = Address::from_v4({127, 0, 0, 1}, 0);
  auto outer = net::open_socket_port(loopback);
  auto inner = net::open_socket_port(loopback);
  const auto peer = net::open_socket_port(loopback);
  // The kernel begins to stamp datagrams a moment after the first socket has asked it to.
  for (bool stamps = false; !stamps && !HasFailure();) {
    send_now(*peer, peer->address(), bytes_of("?"));
    const Instant sent = net::now();
    stamps = receive(*peer, 1)[0].arrival < sent;
  }
  for (const auto& [to, text] : {std::pair{outer.get(), "out"}, {inner.get(), "in"}}) {
    send_now(*peer, to->address(), bytes_of(text));
    pollfd waiting{.fd = to->descriptor(), .events = POLLIN};
    ASSERT_EQ(poll(&waiting, 1, static_cast<int>(to_ms(kPatience))), 1);
    net::sleep_until(net::now() + 1ms);
  }
  const auto port = net::join_ports(std::move(outer), std::move(inner), 'i');
  EXPECT_EQ(text_of(receive(*port, 2)[0].bytes), "out");
}

}  // namespace
}  // namespace tw::testing
