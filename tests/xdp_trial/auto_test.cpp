// `io = "auto"`: whole relays inside the test's process, each in a network namespace.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "lab/network/veth_network.h"
#include "net/clock.h"
#include "relay/relay.h"
#include "tests/base/scratch.h"

namespace tw::lab {
namespace {

TEST(AutoIo, UsesTheFastPathOnlyWhileAPeerAnswersByIt) {
  if (!NetworkNamespace::can_make()) GTEST_SKIP() << "it needs root, outside a chroot";
  const VethNetwork network({1, 1});
  const ScratchFolder folder;
  const auto mesh = std::make_shared<Mesh>(Mesh{.secret = fresh_secret(), .sites = {{"a"}, {"b"}}});
  for (SiteIndex site = 0; site < 2; ++site) {
    const Address address = network.hosts()[site].ipv4;
    mesh->relays.push_back(
        {static_cast<RelayId>(site + 1), mesh->sites[site].name, site, 1, address, address});
  }
  const auto start = [&](std::size_t index) {
    const Relay& relay = mesh->relays[index];
    const RelayProcess::Settings settings{
        .self = relay.id, .bind = relay.address, .data = folder.path / relay.name, .proves_xdp = index == 0};
    return network.hosts()[index].space.inside(
        [&] { return std::make_unique<RelayProcess>(settings, mesh, GameList{}); });
  };
  const auto relay = start(0);
  const auto comes_to_use = [&](std::string_view back_end) {
    const Instant give_up = net::now() + 60s;
    while (relay->io().back_end != back_end && net::now() < give_up) net::sleep_until(net::now() + 20ms);
    return net::now() < give_up;
  };
  EXPECT_EQ(relay->io().back_end, "sockets") << "alone";

  const auto peer = start(1);
  ASSERT_TRUE(comes_to_use("xdp-copy")) << relay->io().refusal;

  // The witness has another port, and so gets through.
  network.players().run(fmt::format("ip rule add iif {} ipproto udp sport {} blackhole",
                                    network.hosts()[0].players_interface, VethNetwork::kPort + 1));
  ASSERT_TRUE(comes_to_use("sockets"));
  EXPECT_EQ(relay->io().shards[0].unreached, mesh->relays[1].address.plus_ports(1));
}

}  // namespace
}  // namespace tw::lab
