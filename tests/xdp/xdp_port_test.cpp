#include "net/xdp/xdp_port.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <poll.h>

#include <thread>

#include <sys/wait.h>
#include "net/doorbell.h"

#include <csignal>

#include "net/xdp/route_watcher.h"
#include "tests/xdp/fixture.h"

namespace tw::testing {
namespace {

using ::testing::HasSubstr;

TEST_F(Xdp, EachQueueEchoesBothFamiliesWithoutTheKernel) {
  const auto ports = open();
  const auto player6 = net::open_socket_port(VethNetwork::lab_ipv6());
  for (unsigned index = 0; index < kQueues; ++index) {
    net::Port& port = *ports[index];
    for (net::Port* const peer : {player.get(), player6.get()}) {
      const Address server = (peer == player.get() ? host().ipv4 : host().ipv6).plus_ports(1 + index);
      send_until(true, port, *peer);
      const std::uint64_t sent_by_kernel = port.counters().sent_by_kernel;
      for (const std::size_t size : {1UL, 2UL, 3UL, 61UL, 1200UL, net::kPayloadBytesMax}) {
        const Instant before = net::now();
        send_now(*peer, server, pattern(size));
        const Received request = receive(port, 1)[0];
        EXPECT_EQ(request.bytes, pattern(size));
        EXPECT_EQ(request.from, peer->address());
        EXPECT_GE(request.arrival, before);

        send_now(port, request.from, pattern(size, 1));
        const Received answer = receive(*peer, 1)[0];
        EXPECT_EQ(answer.bytes, pattern(size, 1));
        EXPECT_EQ(answer.from, server);
      }
      EXPECT_EQ(port.counters().sent_by_kernel, sent_by_kernel);
    }
    EXPECT_EQ(port.counters().received_by_kernel, 0U);
  }
}

TEST_F(Xdp, FramesAreReusedAndNoneIsLost) {
  const auto ports = open();
  net::Port& port = *ports[0];
  send_until(true, port, *player);
  constexpr std::size_t kBurst = 100;
  for (std::size_t round = 0; round < 200; ++round) {
    for (std::size_t tag = 0; tag < kBurst; ++tag) player->send(shard(0), pattern(60, round + tag));
    player->flush();
    for (const Received& request : receive(port, kBurst)) port.send(request.from, request.bytes);
    port.flush();
    const std::vector<Received> answers = receive(*player, kBurst);
    for (std::size_t tag = 0; tag < kBurst; ++tag) ASSERT_EQ(answers[tag].bytes, pattern(60, round + tag));
  }
}

TEST_F(Xdp, ADatagramThatWaitedKeepsItsArrivalTime) {
  const auto ports = open();
  send_now(*player, shard(0), pattern(10));
  pollfd waiting{.fd = ports[0]->descriptor(), .events = POLLIN};
  ASSERT_EQ(poll(&waiting, 1, static_cast<int>(to_ms(kPatience))), 1);
  const Instant queued = net::now();
  EXPECT_LE(receive(*ports[0], 1)[0].arrival, queued);
}

TEST_F(Xdp, ADatagramWakesAThreadThatWatchesThePort) {
  const auto ports = open();
  std::vector<int> watched;
  ports[0]->watch(watched);
  const Instant give_up = net::now() + kPatience;
  const std::jthread sender([&] {
    net::sleep_until(net::now() + 20ms);
    send_now(*player, shard(0), pattern(10));
  });
  net::Doorbell().wait(give_up, watched);
  EXPECT_LT(net::now(), give_up);
}

TEST_F(Xdp, ADatagramPastItsDeadlineStays) {
  const auto ports = open();
  send_until(true, *ports[0], *player);
  send_by(*ports[0], player->address(), pattern(50, 0), net::now());
  send_by(*ports[0], player->address(), pattern(50, 1), kNever);
  ports[0]->flush();
  EXPECT_EQ(receive(*player, 1)[0].bytes, pattern(50, 1));
  EXPECT_EQ(ports[0]->counters().expired, 1U);
}

TEST_F(Xdp, APathThatIsNotTrustedCarriesOnlyTestsAndTheirAnswers) {
  const auto ports = host().space.inside(
      [&] { return net::open_xdp_ports(host().interface, kEveryAddress, 1, {.answer_kind = 'a'}).ports; });
  net::Port& port = *ports[0];
  net::FastPath& path = *port.fast_path();
  const auto is_diverted = [&](std::string_view text) {
    const std::uint64_t before = path.diverted();
    send_now(*player, shard(0), bytes_of(text));
    receive(port, 1);
    return path.diverted() > before;
  };
  EXPECT_FALSE(is_diverted("input"));
  path.trust(true);
  EXPECT_TRUE(is_diverted("input"));
  send_until(true, port, *player);

  path.trust(false);
  EXPECT_FALSE(is_diverted("input"));
  EXPECT_TRUE(is_diverted("answer"));
  const std::uint64_t by_kernel = port.counters().sent_by_kernel;
  path.send_test(player->address(), bytes_of("test"), false);
  EXPECT_EQ(port.counters().sent_by_kernel, by_kernel);
  send_now(port, player->address(), bytes_of("frame"));
  EXPECT_EQ(port.counters().sent_by_kernel, by_kernel + 1);
  receive(*player, 2);
}

TEST_F(Xdp, TheInterfaceIsTheOneWithTheAddressOrElseTheDefaultRoutes) {
  host().space.run("ip link add other type veth\nip address add 192.0.2.1/24 dev other");
  const auto chosen = [&](const char* address) {
    return host().space.inside([&] { return net::interface_for(*Address::parse(address)); });
  };
  EXPECT_EQ(chosen("192.0.2.1:7000"), "other");
  EXPECT_EQ(chosen("203.0.113.1:7000"), host().interface);
}

/// With a port that lets datagrams wait for an arrival.
class Exchange : public Xdp {
 protected:
  void SetUp() override {
    Xdp::SetUp();
    if (IsSkipped()) return;
    ports = open();
    if (!driver_can()) GTEST_SKIP() << "needs Linux 6.3";
    send_until(true, port(), *player);
    port().flush_by(kNever);
  }

  bool driver_can() {
    return host().space.inside([&] {
      return net::driver_sends_xdp_frames(net::Interface::find(host().interface, kEveryAddress).index);
    });
  }
  net::Port& port() { return *ports[0]; }
  Lingering let_wait(const Address& to, ByteView bytes, Instant not_after = net::now() + 1h) {
    send_by(port(), to, bytes, not_after);
    return port().flush_by(net::now() + 1h);
  }

  std::vector<std::unique_ptr<net::Port>> ports;
};

TEST_F(Exchange, ADatagramLeavesInTheBufferOfOneThatArrivesWhateverTheirSizes) {
  const auto player6 = net::open_socket_port(VethNetwork::lab_ipv6());
  send_until(true, port(), *player6);
  port().flush_by(kNever);
  std::uint64_t count = 0;
  for (net::Port* const leaving_to : {player.get(), player6.get()}) {
    for (const std::size_t out : {1UL, 61UL, 170UL}) {
      for (const std::size_t in : {1UL, 46UL, 150UL}) {
        const Lingering waiting = let_wait(leaving_to->address(), pattern(out, count));
        EXPECT_EQ(port().left_at(waiting), kNever);
        const Instant before = net::now();
        send_now(*player, shard(0), pattern(in, count));
        const Received request = receive(port(), 1)[0];
        EXPECT_EQ(request.bytes, pattern(in, count));
        EXPECT_EQ(request.from, player->address());
        EXPECT_GE(request.arrival, before);
        EXPECT_EQ(receive(*leaving_to, 1)[0].bytes, pattern(out, count));
        while (port().left_at(waiting) == kNever) port().receive();
        EXPECT_GE(port().left_at(waiting), before);
        EXPECT_LE(port().left_at(waiting), request.arrival);
        EXPECT_EQ(port().counters().sent_by_exchange, ++count);
      }
    }
  }
}

TEST_F(Exchange, ADatagramThatNothingCameForLeavesWhenItsTimeIsUp) {
  send_by(port(), player->address(), pattern(50), net::now() + 1h);
  const Instant latest = net::now() + 5ms;
  const Lingering waiting = port().flush_by(latest);
  net::sleep_until(latest);
  port().receive();
  EXPECT_EQ(receive(*player, 1)[0].bytes, pattern(50));
  EXPECT_GE(port().left_at(waiting), latest);
  EXPECT_LE(port().left_at(waiting), net::now());
}

TEST_F(Exchange, ADatagramThatCannotOutwaitASleepTakesNoYoungerOneWithIt) {
  send_by(port(), player->address(), pattern(50, 0), net::now() + 1h);
  const Lingering older = port().flush_by(net::now() + 1min);
  const Lingering younger = let_wait(player->address(), pattern(50, 1));
  port().hurry(net::now() + 2min);
  EXPECT_EQ(receive(*player, 1)[0].bytes, pattern(50, 0));
  const Instant older_left = port().left_at(older);
  EXPECT_LE(older_left, net::now());
  EXPECT_EQ(port().left_at(younger), kNever);

  send_now(*player, shard(0), pattern(20));
  EXPECT_EQ(receive(*player, 1)[0].bytes, pattern(50, 1));
  while (port().left_at(younger) == kNever) port().receive();
  EXPECT_EQ(port().left_at(older), older_left);
  EXPECT_EQ(port().counters().sent_by_exchange, 1U);
}

TEST_F(Exchange, NothingWaitsThroughASleepAfterTwoHaveMadeDatagramsLate) {
  for (int sleeps = 0; sleeps < 2; ++sleeps) {
    send_by(port(), player->address(), pattern(50), net::now() + 1h);
    const Instant latest = net::now() + 500ms;
    const Lingering waiting = port().flush_by(latest);
    port().prepare_to_sleep(net::now());
    EXPECT_EQ(port().left_at(waiting), kNever);
    net::sleep_until(latest + 1ms);
    port().receive();
    EXPECT_EQ(receive(*player, 1)[0].bytes, pattern(50));
  }
  const Lingering waiting = let_wait(player->address(), pattern(50, 1));
  port().hurry(net::now() + 1ms);
  EXPECT_EQ(port().left_at(waiting), kNever);
  port().prepare_to_sleep(net::now() + 1ms);
  EXPECT_EQ(receive(*player, 1)[0].bytes, pattern(50, 1));
}

TEST_F(Exchange, ADatagramPastItsDeadlineStaysAndTheArrivalIsKept) {
  let_wait(player->address(), pattern(50, 0), net::now());
  send_now(*player, shard(0), pattern(20));
  EXPECT_EQ(receive(port(), 1)[0].bytes, pattern(20));
  send_now(port(), player->address(), pattern(50, 1));
  EXPECT_EQ(receive(*player, 1)[0].bytes, pattern(50, 1));
  EXPECT_EQ(port().counters().expired, 1U);
}

TEST_F(Exchange, WhatWasExchangedAndWhatWasNotAreReadInOrderOfArrival) {
  const auto marker = host().space.inside([&] { return net::open_socket_port(shard(kQueues)); });
  constexpr std::size_t kBurst = 200;
  for (std::size_t tag = 0; tag < kBurst / 2; ++tag) let_wait(player->address(), pattern(10));
  const auto request = [&](std::size_t tag) { return pattern(tag % 2 == 0 ? 400 : 40, tag); };
  for (std::size_t tag = 0; tag < kBurst; ++tag) send_now(*player, shard(0), request(tag));
  // The second comes in a later poll than the first, which follows all those through the same queue.
  for (int count = 0; count < 2; ++count) {
    send_now(*player, marker->address(), pattern(1));
    receive(*marker, 1);
  }
  const std::vector<Received> requests = receive(port(), kBurst);
  for (std::size_t tag = 0; tag < kBurst; ++tag) ASSERT_EQ(requests[tag].bytes, request(tag));
  EXPECT_EQ(port().counters().sent_by_exchange, kBurst / 2);
}

TEST_F(Exchange, RecallsRaceWithArrivalsAndEachDatagramStillMovesOnce) {
  constexpr std::size_t kBurst = 60;
  const auto expect_burst = [&](net::Port& reader, std::size_t round) {
    std::vector<Received> burst = receive(reader, kBurst);
    std::ranges::sort(burst, {}, [](const Received& one) { return one.bytes.size(); });
    for (std::size_t tag = 0; tag < kBurst; ++tag) ASSERT_EQ(burst[tag].bytes, pattern(10 + tag, round));
  };
  for (std::size_t round = 0; round < 300; ++round) {
    for (std::size_t tag = 0; tag < kBurst; ++tag) let_wait(player->address(), pattern(10 + tag, round));
    for (std::size_t tag = 0; tag < kBurst; ++tag) send_now(*player, shard(0), pattern(10 + tag, round));
    port().flush();
    port().flush_by(kNever);
    ASSERT_NO_FATAL_FAILURE(expect_burst(port(), round));
    ASSERT_NO_FATAL_FAILURE(expect_burst(*player, round));
  }
}

TEST_F(Exchange, NothingWaitsOnADriverThatWouldDropIt) {
  ports.clear();
  network->players().run(fmt::format("ethtool -K {} gro off", host().players_interface));
  ports = open();
  EXPECT_FALSE(driver_can());
  port().flush_by(kNever);
  let_wait(player->address(), pattern(50));
  EXPECT_EQ(receive(*player, 1)[0].bytes, pattern(50));
}

TEST_F(Xdp, AnyQueueWillDoButOtherPortsAndLoopbackGoThroughTheKernel) {
  const auto ports = open(shard(1), 1);  // The first shard, while its datagrams come by the second queue.
  const auto other = host().space.inside([&] { return net::open_socket_port(shard(0)); });
  send_now(*player, shard(0), pattern(11));
  EXPECT_EQ(receive(*other, 1)[0].bytes, pattern(11));

  send_now(*player, shard(1), pattern(12));
  EXPECT_EQ(receive(*ports[0], 1)[0].bytes, pattern(12));
  send_now(*other, shard(1), pattern(13));
  EXPECT_EQ(receive(*ports[0], 1)[0].bytes, pattern(13));
  EXPECT_EQ(ports[0]->counters().received_by_kernel, 1U);

  send_now(*ports[0], shard(0), pattern(14));
  EXPECT_EQ(receive(*other, 1)[0].bytes, pattern(14));
}

TEST_F(Xdp, AFloodOnOneSourceDelaysTheOtherOnlyByItsBacklogAndDoesNotStopTime) {
  const auto ports = open();
  net::Port& port = *ports[0];
  const auto local = host().space.inside([&] { return net::open_socket_port({host().ipv4.ip, 0}); });
  const auto marker = host().space.inside([&] { return net::open_socket_port(shard(kQueues)); });
  send_until(true, port, *player);
  const auto deliver = [&](net::Port& sender, int count) {
    while (count-- > 0) send_now(sender, shard(0), pattern(8));
    // One more by the same way, which arrives when all those have.
    send_now(sender, marker->address(), pattern(1));
    receive(*marker, 1);
  };

  // The player's go to the queue, and the local sender's to the kernel's socket.
  for (const auto& [flooder, other, backlog] :
       {std::tuple{player.get(), local.get(), 500}, std::tuple{local.get(), player.get(), 100}}) {
    Instant heard_until = net::now();
    deliver(*flooder, backlog);
    deliver(*other, 1);
    deliver(*flooder, backlog);
    std::vector<Address> senders;
    for (bool more = true; more;) {
      const net::Port::Batch batch = port.receive();
      for (const net::Datagram& datagram : batch.datagrams) senders.push_back(datagram.from);
      more = batch.more;
      if (!batch.datagrams.empty()) {
        EXPECT_GT(batch.heard_until, heard_until);
        heard_until = batch.heard_until;
      }
    }
    ASSERT_EQ(senders.size(), 2 * backlog + 1);
    EXPECT_EQ(senders[backlog], other->address());
  }
}

TEST_F(Xdp, FollowsAGatewayThatChangesItsMacAddress) {
  const auto ports = open();
  send_until(true, *ports[0], *player);
  // The host is not told. Once its entry is stale, only a datagram through the kernel makes it ask again.
  network->players().run(fmt::format("ip link set {} address 02:00:00:00:00:99", host().players_interface));
  host().space.run(fmt::format(R"(
    echo 0 > /proc/sys/net/ipv4/neigh/{0}/delay_first_probe_time
    echo 20 > /proc/sys/net/ipv4/neigh/{0}/retrans_time_ms
    ip neighbour change 10.91.1.1 dev {0} nud stale
  )",
                               host().interface));
  bool heard = false;
  for (const Instant give_up = net::now() + kPatience; !heard && net::now() < give_up;) {
    send_now(*ports[0], player->address(), pattern(3));
    net::sleep_until(net::now() + 5ms);
    player->receive_turn([&](const net::Datagram&) { heard = true; });
  }
  EXPECT_TRUE(heard);
}

TEST_F(Xdp, LeavesSendingToTheKernelUnderPolicyRouting) {
  const auto ports = open();
  send_until(true, *ports[0], *player);
  host().space.run("ip rule add fwmark 7 table 100");
  send_until(false, *ports[0], *player);
  host().space.run("ip rule delete fwmark 7 table 100");
  send_until(true, *ports[0], *player);
}

TEST_F(Xdp, NextHopsAreTheKernels) {
  host().space.run(fmt::format(R"(
    ip neighbour replace 10.91.1.1 dev {0} lladdr 02:00:00:00:00:01
    ip neighbour replace 10.91.1.3 dev {0} lladdr 02:00:00:00:00:03
    ip neighbour replace fd77:1::1 dev {0} lladdr 02:00:00:00:00:06
    ip route add 192.0.2.0/24 via 10.91.1.3 metric 5
    ip route add 192.0.2.0/24 via 10.91.1.1 metric 9
    ip route add blackhole 192.0.2.128/25
    ip route add 198.51.100.0/24 nexthop via 10.91.1.1 nexthop via 10.91.1.3
  )",
                               host().interface));
  net::NextHops hops = host().space.inside(
      [&] { return net::read_next_hops(net::Interface::find(host().interface, kEveryAddress).index); });
  const auto last_byte = [&](std::string_view to) {
    const net::Mac* const mac = hops.find(*Address::parse(to)).mac;
    return mac != nullptr ? mac->back() : 0;
  };
  EXPECT_EQ(last_byte("203.0.113.9:1"), 1);
  EXPECT_EQ(last_byte("[2001:db8::9]:1"), 6);
  EXPECT_EQ(last_byte("10.91.1.3:1"), 3);
  EXPECT_EQ(last_byte("192.0.2.1:1"), 3);
  for (const char* none :
       {"10.91.1.4:1", "192.0.2.200:1", "198.51.100.1:1", "127.0.0.1:1", "10.91.1.2:1", "[::1]:1"}) {
    EXPECT_EQ(last_byte(none), 0) << none;
  }
}

TEST_F(Xdp, ACrashLeavesNothingAttachedAndARestartWorksAtOnce) {
  const pid_t child = fork();
  if (child == 0) {
    const auto ports = open();
    raise(SIGKILL);
  }
  int status = 0;
  ASSERT_EQ(waitpid(child, &status, 0), child);
  ASSERT_TRUE(WIFSIGNALED(status) && WTERMSIG(status) == SIGKILL);
  {
    const auto ports = open();
    send_now(*player, shard(2), pattern(7));
    EXPECT_EQ(receive(*ports[2], 1)[0].bytes, pattern(7));
  }
  expect_nothing_attached();
}

TEST_F(Xdp, ARefusalSaysWhyAndLeavesNothingAttached) {
  EXPECT_THAT(refusal("absent0", kEveryAddress, 1), HasSubstr("no network interface named absent0"));
  EXPECT_THAT(refusal("lo", kEveryAddress, 1), HasSubstr("not an Ethernet interface"));
  EXPECT_THAT(refusal(host().interface, *Address::parse("127.0.0.1:7001"), 1), HasSubstr("has no address"));
  expect_nothing_attached();

  const auto ports = open();
  EXPECT_THAT(refusal(host().interface, kEveryAddress.plus_ports(10), 1),
              HasSubstr("already has an XDP program"));
}

}  // namespace
}  // namespace tw::testing
