// What the tests of both back ends do with a port.
#pragma once

#include <gtest/gtest.h>

#include <vector>

#include "net/clock.h"
#include "net/socket_port.h"

namespace tw::testing {

/// Only a broken test waits this long.
inline constexpr Duration kPatience = 20s;

struct Received {
  Bytes bytes;
  Address from;
  Instant arrival;
};

/// Many containers have none.
inline bool has_ipv6_loopback() {
  try {
    return net::open_socket_port(Address::parse("[::1]:0").value()) != nullptr;
  } catch (const std::runtime_error&) {
    return false;
  }
}

/// Bytes that differ with the size and the position, and with `tag`.
inline Bytes pattern(std::size_t size, std::size_t tag = 0) {
  Bytes bytes(size);
  for (std::size_t index = 0; index < size; ++index) {
    bytes[index] = static_cast<std::uint8_t>(index * 31 + size + tag * 7);
  }
  return bytes;
}

inline void send_by(net::Port& port, const Address& to, ByteView bytes, Instant not_after) {
  std::ranges::copy(bytes, port.datagram(to, bytes.size(), not_after).begin());
}

inline void send_now(net::Port& port, const Address& to, ByteView bytes) {
  port.send(to, bytes);
  port.flush();
}

/// Waits for `count` datagrams, and checks the promises about time on the way.
inline std::vector<Received> receive(net::Port& port, std::size_t count) {
  std::vector<Received> received;
  Instant heard_until = kLongAgo;
  for (const Instant give_up = net::now() + kPatience; received.size() < count && net::now() < give_up;) {
    const net::Port::Turn turn = port.receive_turn([&](const net::Datagram& datagram) {
      EXPECT_GE(datagram.arrival, heard_until);
      EXPECT_LE(datagram.arrival, net::now());
      received.push_back({{datagram.bytes.begin(), datagram.bytes.end()}, datagram.from, datagram.arrival});
    });
    EXPECT_GE(turn.heard_until, heard_until);
    heard_until = turn.heard_until;
    if (received.size() < count) net::sleep_until(net::now() + 200us);
  }
  EXPECT_EQ(received.size(), count);
  received.resize(count);
  return received;
}

}  // namespace tw::testing
