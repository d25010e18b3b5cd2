// Players who went direct, in a match whose seats come to be on private relays.
#include "tests/stories/stage.h"

namespace tw::sim {
namespace {

constexpr std::array<Node, 3> kPublic{0, 3, 6};
constexpr std::array<Node, 3> kPrivate{1, 4, 7};
constexpr Node kAnEntry = 2;
constexpr Node kOtherEntry = 5;

Layout with_entries() {
  Layout layout = prop_region({}, 3);
  layout.sites[0].relays = layout.sites[1].relays = 3;
  layout.sites[0].entries = layout.sites[1].entries = 1;
  layout.sites[2].relays = 2;
  return layout;
}

/// Two players go direct to a match on public relays, and private ones have just joined the mesh.
struct PrivateSeats : testing::Test {
  PrivateSeats() {
    for (const Node relay : kPrivate) stage.machines[relay]->crash();
    stage.run_for(3s);
    created = stage.create(stage.lobby(2));
    for (Ticket ticket : created.tickets) {
      ticket.relays.resize(ticket.seat_count);
      ticket.detour_count = 0;
      stage.guests.emplace_back(stage, ticket);
    }
    stage.run_for(2s);

    for (const Node relay : kPrivate) file->relays[relay].is_private = true;
    for (const auto& machine : stage.machines) machine->reload(file);
    for (const Node relay : kPrivate) stage.machines[relay]->start();
    stage.network.on_send = [this, tap = stage.network.on_send](const Datagram& datagram) {
      if (node_of(datagram.from) >= stage.machines.size())
        leaked += std::ranges::count(kPrivate, node_of(datagram.to));
      tap(datagram);
    };
    for (const Guest& guest : stage.guests) {
      for (const Node relay : kPrivate) fault::cut(stage, guest.node(), relay, kForGood);
    }
  }

  void drain_the_public_relays() {
    stage.run_for(2s);
    for (const Node relay : kPublic) {
      stage.machines[relay]->drain();
      EXPECT_LT(stage.longest_wait_ms(4s), 1000) << relay;
      EXPECT_FALSE(stage.machines[relay]->is_running());
    }
  }

  std::size_t leaked = 0;
  Stage stage{with_entries()};
  std::shared_ptr<Mesh> file = std::make_shared<Mesh>(*stage.mesh);
  reply::Created created;
};

TEST_F(PrivateSeats, KeepTheirDirectPlayersAndTheirAddresses) {
  drain_the_public_relays();

  // They outlast an entry relay, and then the authority.
  fault::crash(stage, kAnEntry, kForGood);
  EXPECT_LT(stage.longest_wait_ms(3s), 1000);
  fault::crash(stage, stage.seat(created.match, 0), kForGood);
  EXPECT_LT(stage.longest_wait_ms(3s), 1000);
  const std::uint32_t applied = stage.guests[0].applied;
  stage.run_for(1s);
  EXPECT_GE(stage.guests[0].applied - applied, 58U);
  EXPECT_EQ(leaked, 0U);
}

TEST_F(PrivateSeats, TellTheirDirectPlayersOfAnEntryRelayThatCameLater) {
  stage.machines[kAnEntry]->crash();
  drain_the_public_relays();
  stage.machines[kAnEntry]->start();
  EXPECT_LT(stage.longest_wait_ms(10s), 200);

  fault::crash(stage, kOtherEntry, kForGood);
  EXPECT_LT(stage.longest_wait_ms(3s), 1000);
  EXPECT_EQ(leaked, 0U);
}

TEST_F(PrivateSeats, LetTheirDirectPlayersKeepAnEntryRelayThatIsDown) {
  drain_the_public_relays();
  stage.machines[kAnEntry]->crash();
  EXPECT_LT(stage.longest_wait_ms(10s), 1000);

  fault::crash(stage, kOtherEntry, kForGood);
  stage.machines[kAnEntry]->start();
  EXPECT_LT(stage.longest_wait_ms(8s), 5000);
}

TEST_F(PrivateSeats, TellTheirDirectPlayersTheAddressesThatEntryRelaysHaveAfterARestart) {
  drain_the_public_relays();
  const auto renumber = [&](std::uint8_t last) {
    file = std::make_shared<Mesh>(*file);
    for (const Node entry : {kAnEntry, kOtherEntry}) file->relays[entry].address.ip[15] = last;
    for (const auto& machine : stage.machines) machine->reload(file);
  };
  std::set<std::uint8_t> greeted;
  stage.network.on_send = [&, tap = stage.network.on_send](const Datagram& datagram) {
    if (node_of(datagram.from) == stage.guests[0].node()) greeted.insert(datagram.to.ip[15]);
    tap(datagram);
  };
  renumber(2);
  stage.run_for(12s);
  EXPECT_TRUE(greeted.contains(2));

  for (const Node entry : {kAnEntry, kOtherEntry}) stage.machines[entry]->crash();
  renumber(3);
  for (const Node entry : {kAnEntry, kOtherEntry}) stage.machines[entry]->start();
  stage.run_for(15s);
  EXPECT_TRUE(greeted.contains(3));
  stage.network.on_send = [](const Datagram&) {};
}

}  // namespace
}  // namespace tw::sim
