// An AF_XDP port reads a ring and a socket, and must give what they hold in the order that it came.
#include <arpa/inet.h>

#include "net/descriptor.h"
#include "net/xdp/in_turn.h"
#include "net/xdp/receive_ring.h"
#include "tests/xdp/fixture.h"

namespace tw::testing {
namespace {

TEST(InTurn, WhatCameDuringAStallBetweenTheTwoReadsWaitsForTheOtherSource) {
  const Instant start{1s};
  const std::array<net::Datagram, 2> came{{{.arrival = start - 1ms}, {.arrival = start + 30ms}}};
  const net::Port::Batch before_the_stall{.heard_until = start};
  net::Port::Batch after_it{came, start + 50ms};
  EXPECT_EQ(net::take_in_turn(after_it, before_the_stall).size(), 1U);
  EXPECT_EQ(net::take_in_turn(after_it, {.heard_until = start + 51ms}).size(), 1U);
}

TEST(InTurn, NothingWaitsWhenTheTwoAreReadTogether) {
  const Instant start{1s};
  const std::array<net::Datagram, 1> came{{{.arrival = start + 5us}}};
  net::Port::Batch second{came, start + 10us};
  EXPECT_EQ(net::take_in_turn(second, {.heard_until = start}).size(), 1U);
}

TEST_F(Xdp, ABacklogOfMalformedPacketsDoesNotStopTime) {
  const auto ports = open();
  net::Port& port = *ports[0];
  send_until(true, port, *player);
  port.receive();

  const Instant before = net::now();
  const net::Descriptor raw(socket(AF_INET, SOCK_DGRAM, 0));
  sockaddr_in to{.sin_family = AF_INET, .sin_port = htons(shard(0).port)};
  std::memcpy(&to.sin_addr, &shard(0).ip[12], sizeof to.sin_addr);
  const Bytes too_long(net::kPayloadBytesMax + 1);
  for (std::size_t sent = 0; sent < 2 * net::ReceiveRing::kBatch; ++sent) {
    ASSERT_GT(
        sendto(raw.get(), too_long.data(), too_long.size(), 0, reinterpret_cast<sockaddr*>(&to), sizeof to),
        0);
  }
  net::sleep_until(net::now() + 100ms);

  const net::Port::Batch first = port.receive();
  ASSERT_GT(port.counters().malformed, 0U);
  EXPECT_TRUE(first.datagrams.empty());
  EXPECT_GE(first.heard_until, before);
}

}  // namespace
}  // namespace tw::testing
