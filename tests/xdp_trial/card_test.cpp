// `--medium card`.
#include <gmock/gmock.h>

#include "lab/bots/shared_socket.h"
#include "lab/mesh/link_drops.h"
#include "lab/network/veth_network.h"
#include "lab/trial/trial.h"
#include "net/socket_port.h"
#include "tests/base/scratch.h"

namespace tw::lab {
namespace {

TEST(Card, DeliversOrCountsEveryPacketOfABurstThatOverfillsItsRing) {
  if (!NetworkNamespace::can_make()) GTEST_SKIP() << "it needs root, outside a chroot";
  constexpr std::uint64_t kSent = 20'000;
  const VethNetwork network({1, 1}, VethNetwork::Delivery::kCard);
  const VethNetwork::Host& host = network.hosts()[1];
  // It polls so seldom that only a lane which lets packets wait could deliver them all.
  host.space.run("echo 2000000000 > /sys/class/net/" + host.interface + "/gro_flush_timeout");
  const auto port = host.space.inside([&] { return net::open_socket_port(host.ipv4); });
  LinkDrops link(network.venue());
  SharedSocket players(VethNetwork::bots_prefix());
  for (std::uint64_t sent = 0; sent < kSent; ++sent) players.send(1, host.ipv4, Bytes(40));
  players.flush();

  std::uint64_t received = 0;
  std::uint64_t dropped = 0;
  EXPECT_TRUE(eventually([&] {
    port->receive_turn([&](const net::Datagram& /*datagram*/) { ++received; });
    const std::vector<LinkDrops::Drops> drops = link.take();
    EXPECT_EQ(drops[0].up, 0U);
    dropped += drops[1].up;
    return received + dropped + port->counters().overflowed >= kSent;
  })) << received
      << " came, and " << dropped << " were counted";
  EXPECT_GT(received, 0U);
  EXPECT_GT(dropped, 0U);
  EXPECT_LE(received + dropped, kSent);
}

TEST(Card, CarriesATrialThroughAKill) {
  if (!NetworkNamespace::can_make()) GTEST_SKIP() << "it needs root, outside a chroot";
  const Scenario scenario = parse_scenario(R"(seed = 3
duration_s = 4
warmup_s = 2
mesh = { sites = ["london", "amsterdam", "paris"], threads_per_relay = 2 }
matches = { concurrent = 3, length_s = [30, 30], players = 4 }
players = [{ name = "wired", link = { delay_ms = 3, jitter_ms = 2 } }]
faults = [{ at_s = 1, kind = "kill", target = "busiest", for_s = 1 }])",
                                           "s.toml", Geography::modelled());
  const VethNetwork network(std::vector(scenario.relays.size(), 2U), VethNetwork::Delivery::kCard);
  network.stop_polling_for_players();
  EXPECT_THAT(network.players_receive_threads(), testing::IsEmpty());
  const ScratchFolder folder;
  TrialOptions options{.out = folder.path, .venue = network.venue()};
  options.venue.programs = PROGRAMS;

  const api::Json report = run_trial(scenario, options);
  EXPECT_THAT(report["violations"], testing::IsEmpty());
  EXPECT_EQ(report["matches"]["lost"], 0);
  EXPECT_GT(report["checked"]["inputs"], 0);
  EXPECT_GE(report["failover"]["takeovers"], 1);
  EXPECT_GT(report["matches"]["checked_pct"], 0);
  EXPECT_EQ(report["void"], report["cost"]["host_steal_pct"] > 1);
}

}  // namespace
}  // namespace tw::lab
