#include "net/socket_port.h"

#include <poll.h>

#include <random>

#include "net/descriptor.h"
#include "net/socket_address.h"
#include "tests/net/port_testing.h"

namespace tw::testing {
namespace {

std::unique_ptr<net::Port> open(std::string_view address, const net::SocketOptions& options = {}) {
  return net::open_socket_port(*Address::parse(address), options);
}

struct SocketPort : ::testing::Test {
  std::unique_ptr<net::Port> sender = open("127.0.0.1:0");
  std::unique_ptr<net::Port> receiver = open("127.0.0.1:0");
  Address to = receiver->address();
};

TEST_F(SocketPort, DeliversEveryMixOfSizesWholeAndInOrder) {
  std::mt19937 random(1);
  const std::array<std::size_t, 6> sizes{1, 60, 1200, 1200, 1200, net::kPayloadBytesMax};
  for (int round = 0; round < 30; ++round) {
    std::vector<Bytes> sent;
    while (sent.size() < 60) {
      const std::size_t size = sizes[random() % sizes.size()];
      for (auto run = 1 + random() % 50; run > 0 && sent.size() < 60; --run) {
        sender->send(to, sent.emplace_back(pattern(size, sent.size())));
      }
    }
    sender->flush();
    const std::vector<Received> received = receive(*receiver, sent.size());
    for (std::size_t index = 0; index < sent.size(); ++index) {
      ASSERT_EQ(received[index].bytes, sent[index]);
      ASSERT_EQ(received[index].from, sender->address());
    }
  }
  EXPECT_EQ(sender->counters().sent, 30 * 60U);
  EXPECT_EQ(receiver->counters().received, 30 * 60U);
}

TEST_F(SocketPort, ARunReachesAPeerThatDoesNotCoalesce) {
  const auto plain = open("127.0.0.1:0", {.batch = 4, .coalesce = false});
  for (const std::size_t size : {1200, 1200, 1200, 300}) sender->send(plain->address(), pattern(size));
  sender->flush();
  const std::vector<Received> received = receive(*plain, 4);
  EXPECT_EQ(received[2].bytes, pattern(1200));
  EXPECT_EQ(received[3].bytes, pattern(300));
}

TEST_F(SocketPort, ARunThatTheKernelRefusesLeavesOneByOne) {
  const int on = 1;  // Segmentation needs checksums.
  ASSERT_EQ(setsockopt(sender->descriptor(), SOL_SOCKET, SO_NO_CHECK, &on, sizeof on), 0);
  for (std::size_t tag = 0; tag < 3; ++tag) sender->send(to, pattern(1200, tag));
  sender->flush();
  EXPECT_EQ(receive(*receiver, 3)[2].bytes, pattern(1200, 2));
  EXPECT_EQ(sender->counters().unsent, 0U);
}

TEST_F(SocketPort, ADatagramThatWaitedKeepsItsArrivalTime) {
  // The kernel starts stamping a moment after the first socket asks it to.
  for (const Instant give_up = net::now() + kPatience; net::now() < give_up;) {
    const Instant before = net::now();
    send_now(*sender, to, pattern(10));
    pollfd waiting{.fd = receiver->descriptor(), .events = POLLIN};
    ASSERT_EQ(poll(&waiting, 1, static_cast<int>(to_ms(kPatience))), 1);
    const Instant queued = net::now();
    net::sleep_until(queued + 5ms);
    const Instant arrival = receive(*receiver, 1)[0].arrival;
    ASSERT_GE(arrival, before - 100us);
    if (arrival <= queued + 100us) return;
  }
  FAIL() << "every arrival was the time of reading";
}

TEST_F(SocketPort, AnEmptyPortHasHeardUntilNow) {
  const Instant before = net::now();
  const net::Port::Batch batch = receiver->receive();
  EXPECT_TRUE(batch.datagrams.empty());
  EXPECT_FALSE(batch.more);
  EXPECT_GE(batch.heard_until, before);
}

TEST_F(SocketPort, ADatagramPastItsDeadlineStaysAndItsNeighboursGo) {
  const Instant deadline = net::now() + 1ms;
  send_by(*sender, to, pattern(50, 0), kNever);
  send_by(*sender, to, pattern(50, 1), deadline);
  send_by(*sender, to, pattern(50, 2), net::now() + 1h);
  net::sleep_until(deadline + 1ms);
  sender->flush();
  const std::vector<Received> received = receive(*receiver, 2);
  EXPECT_EQ(received[0].bytes, pattern(50, 0));
  EXPECT_EQ(received[1].bytes, pattern(50, 2));
  EXPECT_EQ(sender->counters().expired, 1U);
}

TEST_F(SocketPort, AFailedSendOrAnIcmpErrorAffectsOnlyItsOwnDatagram) {
  const Address closed = open("127.0.0.1:0")->address();
  for (std::size_t tag = 0; tag < 10; ++tag) {
    sender->send(closed, pattern(20));
    sender->send({to.ip, 0}, pattern(20));
    sender->send(*Address::parse("[::1]:0"), pattern(20));
    sender->send(to, pattern(20, tag));
  }
  sender->flush();
  EXPECT_EQ(receive(*receiver, 10)[9].bytes, pattern(20, 9));
  EXPECT_EQ(sender->counters().unsent, 20U);

  send_now(*receiver, sender->address(), pattern(5));
  EXPECT_EQ(receive(*sender, 1)[0].bytes, pattern(5));
}

TEST_F(SocketPort, AFloodEndsTheTurnAndWhatIsLeftIsNotClaimedAsHeard) {
  for (std::size_t count = 0; count < 200; ++count) send_now(*sender, to, pattern(8));
  std::size_t taken = 0;
  const net::Port::Turn turn = receiver->receive_turn([&](const net::Datagram&) { ++taken; }, 100);
  EXPECT_EQ(taken, 128U);
  EXPECT_TRUE(turn.more);
  EXPECT_GE(receive(*receiver, 200 - taken)[0].arrival, turn.heard_until);
}

TEST_F(SocketPort, EmptyAndOversizedDatagramsAreCountedAndDropped) {
  const net::SocketAddress name = net::SocketAddress::of(to);
  const Bytes junk(60'000);
  for (const std::size_t size : {std::size_t{0}, net::kPayloadBytesMax + 1, junk.size()}) {
    ASSERT_GE(sendto(sender->descriptor(), junk.data(), size, 0, &name.any, name.size()), 0);
  }
  send_now(*sender, to, pattern(9));
  EXPECT_EQ(receive(*receiver, 1)[0].bytes, pattern(9));
  EXPECT_EQ(receiver->counters().malformed, 3U);
}

TEST_F(SocketPort, OverflowIsCounted) {
  const auto small = open("127.0.0.1:0", {.buffer_bytes = 4096});
  for (int count = 0; count < 100; ++count) send_now(*sender, small->address(), pattern(1000));
  EXPECT_GT(small->counters().overflowed, 50U);
}

TEST_F(SocketPort, ThinningLosesAShareOfOneKindEvenlyAndCountsIt) {
  constexpr std::uint8_t kThinned = 7;
  const Bytes spared{8, 0, 1};
  const auto survivors = [&](const Sieve& sieve) {
    receiver->thin(sieve);
    Bytes expected;
    for (std::uint8_t count = 0; count < 200; ++count) {
      const Bytes datagram{kThinned, 0, count};
      if (!sieve.drops(datagram)) expected.push_back(count);
      send_now(*sender, to, datagram);
    }
    send_now(*sender, to, spared);
    Bytes counts;
    bool ended = false;
    for (const Instant give_up = net::now() + kPatience; !ended && net::now() < give_up;) {
      for (const net::Datagram& datagram : receiver->receive().datagrams) {
        ended = datagram.bytes[0] == spared[0];
        if (!ended) counts.push_back(datagram.bytes[2]);
      }
    }
    EXPECT_TRUE(ended);
    EXPECT_EQ(counts, expected);
    return counts;
  };
  const Bytes kept = survivors({kThinned, 2, Sieve::kept_after(0.65)});
  EXPECT_EQ(kept.size(), 70U);
  for (std::size_t index = 1; index < kept.size(); ++index) EXPECT_LE(kept[index] - kept[index - 1], 3);
  EXPECT_EQ(receiver->counters().overflowed, 200 - kept.size());
  EXPECT_EQ(survivors({kThinned, 2, Sieve::kept_after(0)}).size(), 200U);
}

TEST_F(SocketPort, TheIpv6WildcardServesBothFamilies) {
  if (!has_ipv6_loopback()) GTEST_SKIP() << "this machine has no IPv6";
  const auto server = open("[::]:0");
  const auto over_ipv6 = open("[::1]:0");
  for (net::Port* const client : {sender.get(), over_ipv6.get()}) {
    send_now(*client, {client->address().ip, server->address().port}, pattern(30));
    const Address from = receive(*server, 1)[0].from;
    EXPECT_EQ(from, client->address());
    send_now(*server, from, pattern(40));
    EXPECT_EQ(receive(*client, 1)[0].bytes, pattern(40));
  }
}

TEST_F(SocketPort, ATakenPortIsAnErrorThatNamesIt) {
  try {
    net::open_socket_port(to);
    FAIL();
  } catch (const std::system_error& error) {
    EXPECT_EQ(error.what(), "cannot listen on UDP " + to.to_string() + ": Address already in use");
  }
}

TEST(WildcardPort, RepliesLeaveFromTheAddressThatWasAsked) {
  const auto player = net::open_socket_port(*Address::parse("127.0.0.1:0"));
  for (const char* wildcard : {"0.0.0.0:0", "[::]:0"}) {
    if (wildcard[0] == '[' && !has_ipv6_loopback()) continue;
    const auto server = net::open_socket_port(*Address::parse(wildcard));
    // More addresses come and go than there are numbers for, while one stays in use.
    const Address steady = Address::from_v4({127, 1, 0, 1}, server->address().port);
    send_now(*player, steady, pattern(9));
    const Address steady_peer = receive(*server, 1)[0].from;
    for (unsigned host = 0; host < 300; ++host) {
      const Address asked = Address::from_v4(
          {127, 2, static_cast<std::uint8_t>(host / 256), static_cast<std::uint8_t>(host)}, steady.port);
      send_now(*player, asked, pattern(9));
      send_now(*player, steady, pattern(9));
      const Address peer = receive(*server, 2)[0].from;
      for (const Address& to : {peer, peer, steady_peer}) server->send(to, pattern(20));
      server->flush();
      const std::vector<Received> answers = receive(*player, 3);
      ASSERT_EQ(answers[0].from, asked);
      ASSERT_EQ(answers[1].from, asked);
      ASSERT_EQ(answers[2].from, steady);
    }
  }
}

}  // namespace
}  // namespace tw::testing
