// A gateway's clients all come from its address, and a Hello of a later ticket needs a search.
#include "protocol/doubted_hello.h"
#include "tests/stories/handmade.h"

namespace tw::sim {
namespace {

constexpr std::uint16_t kForgersPort = 50'000;

struct GatewaysSockets : Host {
  void arrive(Datagram datagram) override { welcomes += datagram.to.port > kForgersPort ? 1 : 0; }

  int welcomes = 0;
};

TEST(ForgedHellos, F943OfOneClientLeaveOthersAtItsGatewayTheirSearches) {
  Story story;
  auto file = std::make_shared<Mesh>(*story.mesh);
  GatewaysSockets sockets;
  file->relays[1].address.ip = address_of(story.network.attach(sockets, story.links_from({}, {})), 0, 0).ip;
  file->relays[1].gateway = "wss://b:443";
  story.machines[0]->reload(file);
  story.run_for(1s);
  const Hello hello{{{1}}, 0, ConnectionId{7}};
  const Address shard = file->relays[0].address.plus_ports(file->relays[0].port_for(hello.match));
  const auto greet = [&](std::uint16_t port, const Secret& key, bool is_doubted = false) {
    const Bytes bytes = write_hello(hello, key);
    story.network.send({{file->relays[1].address.ip, port}, shard, is_doubted ? doubted(bytes) : bytes});
  };
  for (std::uint16_t port = kForgersPort + 1; port <= kForgersPort + 20; ++port) {
    for (int count = 0; count < 100; ++count) {
      story.run_for(500us);
      for (int copy = 0; copy < 5; ++copy) greet(kForgersPort, {});
      // As from a client with many connections.
      for (int copy = 0; copy < 5; ++copy)
        greet(static_cast<std::uint16_t>(1 + story.dice.next() % 500), {}, true);
    }
    greet(port, player_key(file->secret, hello.match, 0, 3));
  }
  story.run_for(1s);
  EXPECT_EQ(sockets.welcomes, 20);
  greet(kForgersPort + 21, player_key(file->secret, hello.match, 0, 3), true);
  story.run_for(1s);
  EXPECT_EQ(sockets.welcomes, 21) << "a doubted Hello is served where there is time";
}

}  // namespace
}  // namespace tw::sim
