#include "trunk/trunks.h"

#include <gtest/gtest.h>

#include <deque>
#include <set>

#include "protocol/terms.h"
#include "tests/base/dice.h"

namespace tw {
namespace {

constexpr Peer kAlice{RelayId{1}, 1};
constexpr Peer kBob{RelayId{2}, 2};
constexpr Peer kCarol{RelayId{3}, 2};
constexpr std::size_t kHeaderBytes = 17;

std::shared_ptr<const Mesh> mesh_of(std::uint8_t relay_count, const Secret& secret = {1}) {
  auto mesh = std::make_shared<Mesh>(Mesh{.secret = secret});
  for (std::uint8_t id = 1; id <= relay_count; ++id) {
    mesh->relays.push_back(
        {.id = RelayId{id}, .threads = 2, .trunk_address = Address::from_v4({192, 0, 2, id}, 7000)});
  }
  return mesh;
}

/// One run of one port, with what it has sent.
struct Port : Outlet {
  explicit Port(Peer self, std::uint8_t run = 0, Life life = {})
      : trunks(mesh_of(3), self, Secret{run}, *this, life) {}

  ByteSpan datagram(const Address& to, std::size_t size, Instant /*not_after*/) override {
    EXPECT_LE(size, kDatagramBytesMax);
    last_address = to;
    return sent.emplace_back(size);
  }

  std::vector<Bytes> post(Peer to, const std::vector<Bytes>& messages) {
    for (const Bytes& message : messages) trunks.send(to, message);
    trunks.flush({});
    return std::exchange(sent, {});
  }

  std::vector<Bytes> take(std::vector<Bytes> datagrams) {
    std::vector<Bytes> messages;
    for (Bytes& bytes : datagrams) {
      const std::optional<Trunks::Delivery> delivery = trunks.receive(bytes, {});
      if (delivery && delivery->stale_run) trunks.greet(*delivery);
      if (!delivery || delivery->stale_run) continue;
      last_sender = delivery->from;
      for (const ByteView message : delivery->messages) messages.push_back(copy_of(message));
    }
    return messages;
  }

  Trunks trunks;
  std::vector<Bytes> sent;
  Address last_address;
  Peer last_sender;
};

struct Trunk : testing::Test {
  Port alice{kAlice};
  Port bob{kBob};
  const std::vector<Bytes> greeting{{1, 2, 3}};
};

TEST_F(Trunk, HearsAPeerWithoutAnAddressButSendsItNothingUntilItHasOne) {
  const auto unresolved = std::make_shared<Mesh>(*mesh_of(3));
  unresolved->relays[1].trunk_address = Address::from_v4({}, 7000);
  alice.trunks.set_mesh(unresolved);
  EXPECT_EQ(alice.take(bob.post(kAlice, greeting)), greeting);
  EXPECT_TRUE(alice.post(kBob, {{4}, Bytes(5000, 4)}).empty());
  alice.trunks.set_mesh(mesh_of(3));
  EXPECT_EQ(bob.take(alice.post(kBob, greeting)), greeting);
}

TEST_F(Trunk, SmallMessagesShareADatagramToThePeersPort) {
  const std::vector<Bytes> messages(20, Bytes(50, 7));
  const std::vector<Bytes> datagrams = alice.post(kBob, messages);
  ASSERT_EQ(datagrams.size(), 1U);
  EXPECT_EQ(alice.last_address.to_string(), "192.0.2.2:7002");
  EXPECT_EQ(alice.trunks.bytes_sent(), datagrams[0].size());
  EXPECT_EQ(bob.take(datagrams), messages);
  EXPECT_EQ(bob.last_sender, kAlice);
  EXPECT_TRUE(alice.post(kBob, {}).empty());
}

TEST_F(Trunk, CarriesEverySizeAroundADatagramAndTheLargestInOrder) {
  Dice dice(1);
  std::vector<Bytes> messages{dice.bytes(Trunks::kMessageBytesMax)};
  for (std::size_t size = 1100; size < 1250; ++size) {
    messages.push_back(dice.bytes(size));
    messages.push_back(dice.bytes(1 + dice.below(60)));
  }
  EXPECT_EQ(bob.take(alice.post(kBob, messages)), messages);
}

TEST_F(Trunk, ReorderingAndDuplicationLoseNothing) {
  Dice dice(2);
  for (int round = 0; round < 50; ++round) {
    std::vector<Bytes> messages(15);
    for (Bytes& message : messages) message = dice.bytes(8 + dice.below(3000));
    std::vector<Bytes> datagrams = alice.post(kBob, messages);
    for (int copy = 0; copy < 10; ++copy) datagrams.push_back(datagrams[dice.below(datagrams.size())]);
    dice.shuffle(datagrams);
    ASSERT_TRUE(std::ranges::is_permutation(bob.take(datagrams), messages));
  }
}

TEST_F(Trunk, ADatagramOvertakenByThousandsStillArrivesOnce) {
  const std::vector<Bytes> held = alice.post(kBob, greeting);
  const std::vector<Bytes> bulk(4000, Bytes(1000));
  ASSERT_EQ(bob.take(alice.post(kBob, bulk)).size(), bulk.size());
  EXPECT_EQ(bob.take(held), greeting);
  EXPECT_TRUE(bob.take(held).empty());
}

TEST_F(Trunk, UnderLossAndSenderRestartsAMessageArrivesWholeAndOnceOrNotAtAll) {
  Dice dice(3);
  std::set<Bytes> unseen;
  std::size_t arrived = 0;
  std::vector<Bytes> in_flight;
  for (std::uint8_t run = 0; run < 100; ++run) {
    std::vector<Bytes> messages(20);
    for (Bytes& message : messages) message = dice.bytes(8 + dice.any<std::uint16_t>() / 16);
    unseen.insert(messages.begin(), messages.end());
    std::vector<Bytes> delayed;
    for (const Bytes& datagram : Port(kAlice, run).post(kBob, messages)) {
      for (std::size_t copies = dice.below(3); copies > 0; --copies) {
        (dice.chance(70) ? in_flight : delayed).push_back(datagram);
      }
    }
    dice.shuffle(in_flight);
    for (const Bytes& message : bob.take(std::exchange(in_flight, delayed))) {
      ASSERT_EQ(unseen.erase(message), 1U);
      ++arrived;
    }
  }
  EXPECT_GT(arrived, 1000U);
}

TEST_F(Trunk, ARestartedReceiverThatWasIntroducedNeedsNoHandshake) {
  for (std::uint8_t run = 1; run < 3; ++run) {
    alice.trunks.introduce(kBob.relay, Life{run});
    EXPECT_EQ(Port(kBob, run, Life{run}).take(alice.post(kBob, greeting)), greeting);
  }
}

TEST_F(Trunk, ADatagramIsGoodForOneLifeOfItsReceiverWhichOneGreetingMakesKnown) {
  Port first(kBob, 1, Life{1});
  EXPECT_TRUE(first.take(alice.post(kBob, greeting)).empty());
  const std::vector<Bytes> first_greeting = first.post(kAlice, {});
  alice.take(first_greeting);
  const std::vector<Bytes> recorded = alice.post(kBob, greeting);
  ASSERT_EQ(first.take(recorded), greeting);

  Port second(kBob, 2, Life{2});
  EXPECT_TRUE(second.take(recorded).empty());
  alice.take(second.post(kAlice, {}));
  EXPECT_TRUE(second.take(recorded).empty());
  // Neither old news nor an old greeting turns the sender back.
  alice.trunks.introduce(kBob.relay, Life{});
  alice.take(first_greeting);
  EXPECT_EQ(second.take(alice.post(kBob, greeting)), greeting);
}

/// It may be an input at the end of its window.
TEST_F(Trunk, WhatWasSentToARestartedReceiverArrivesWholeButMarked) {
  Port restarted(kBob, 1, Life{1});
  const std::vector<Bytes> messages{Bytes(10, 1), Bytes(1200, 2)};
  std::vector<Bytes> arrived;
  for (Bytes& datagram : alice.post(kBob, messages)) {
    const std::optional<Trunks::Delivery> delivery = restarted.trunks.receive(datagram, {});
    ASSERT_TRUE(delivery && delivery->stale_run);
    for (const ByteView message : delivery->messages) arrived.push_back(copy_of(message));
  }
  EXPECT_EQ(arrived, messages);
}

TEST_F(Trunk, ARunThatNewerOnesDisplacedIsNotTakenAfreshAndItsSenderOpensAnother) {
  Port receiver(kBob, 1, Life{1});
  alice.trunks.introduce(kBob.relay, Life{1});
  const std::vector<Bytes> recorded = alice.post(kBob, greeting);
  ASSERT_EQ(receiver.take(recorded), greeting);
  for (std::uint8_t run = 1; run < 10; ++run) {
    Port other(kAlice, run);
    other.trunks.introduce(kBob.relay, Life{1});
    ASSERT_EQ(receiver.take(other.post(kBob, greeting)), greeting);
  }
  EXPECT_TRUE(receiver.take(recorded).empty());
  alice.take(receiver.post(kAlice, {}));
  EXPECT_EQ(receiver.take(alice.post(kBob, greeting)), greeting);
}

TEST_F(Trunk, F950ARecordingDoesNotPassOnceItsSenderOrItsSecretHasComeBack) {
  for (const auto& meanwhile : {mesh_of(2), mesh_of(3, Secret{2})}) {
    Port carol(kCarol);
    Port receiver(kBob, 1, Life{1});
    carol.trunks.introduce(kBob.relay, Life{1});
    const std::vector<Bytes> recorded = carol.post(kBob, greeting);
    ASSERT_EQ(receiver.take(recorded), greeting);
    receiver.trunks.set_mesh(meanwhile);
    receiver.trunks.set_mesh(mesh_of(3));
    EXPECT_TRUE(receiver.take(recorded).empty());
    carol.take(receiver.post(kCarol, {}));
    EXPECT_EQ(receiver.take(carol.post(kBob, greeting)), greeting);
  }
}

// One plaintext under one key and nonce would give one ciphertext, whatever the header.
TEST_F(Trunk, NoKeyAndNonceRepeatsAcrossPeersDirectionsRestartsOrReloads) {
  const std::vector<Peer> peers{kAlice, kBob, kCarol, {kBob.relay, kControlPort}};
  std::set<Bytes> ciphertexts;
  const auto send_to_all = [&](Port& port) {
    for (const Peer to : peers) {
      const Bytes datagram = port.post(to, {Bytes(32)}).at(0);
      EXPECT_TRUE(ciphertexts.insert(copy_of(ByteView{datagram}.subspan(kHeaderBytes, 32))).second);
    }
  };
  for (std::uint8_t run = 0; run < 10; ++run) {
    for (const Peer from : peers) {
      Port port(from, run);
      send_to_all(port);
      send_to_all(port);
      port.trunks.set_mesh(mesh_of(1));
      port.trunks.set_mesh(mesh_of(3));
      send_to_all(port);
    }
  }
}

TEST_F(Trunk, ADatagramIsGoodOnlyIntactAndAtItsOwnPort) {
  const std::vector<Bytes> datagrams = alice.post(kBob, greeting);
  for (const Peer other : {kAlice, kCarol, Peer{kBob.relay, 1}})
    EXPECT_TRUE(Port(other).take(datagrams).empty());
  for_each_damaged(datagrams[0], [&](Bytes& damaged) { EXPECT_FALSE(bob.trunks.receive(damaged, {})); });
  EXPECT_EQ(bob.take(datagrams), greeting);

  // Nor do datagrams that name other runs make it forget this one.
  for_each_damaged(datagrams[0], [&](Bytes& damaged) { EXPECT_FALSE(bob.trunks.receive(damaged, {})); });
  EXPECT_TRUE(bob.take(datagrams).empty());
}

TEST_F(Trunk, ARelayThatLeftTheMeshIsNeitherSentToNorHeard) {
  const std::vector<Bytes> from_bob = bob.post(kAlice, greeting);
  alice.trunks.send(kBob, greeting[0]);
  alice.trunks.set_mesh(mesh_of(1));
  EXPECT_EQ(bob.take(std::exchange(alice.sent, {})), greeting);
  EXPECT_TRUE(alice.post(kBob, greeting).empty());
  EXPECT_TRUE(alice.take(from_bob).empty());
}

TEST_F(Trunk, AReloadKeepsChannelsUnlessTheSecretChanged) {
  const std::vector<Bytes> before = alice.post(kBob, greeting);
  ASSERT_EQ(bob.take(before), greeting);
  bob.trunks.set_mesh(mesh_of(4));
  EXPECT_TRUE(bob.take(before).empty());

  bob.trunks.set_mesh(mesh_of(4, Secret{2}));
  EXPECT_TRUE(bob.take(alice.post(kBob, greeting)).empty());
  alice.trunks.set_mesh(mesh_of(4, Secret{2}));
  EXPECT_EQ(bob.take(alice.post(kBob, greeting)), greeting);
}

TEST_F(Trunk, RelaysOneStepApartInARotationHearEachOther) {
  const auto mesh_with = [](const Secret& secret, std::optional<Secret> other) {
    auto mesh = std::make_shared<Mesh>(*mesh_of(3, secret));
    mesh->other_secret = other;
    return mesh;
  };
  const std::vector<Bytes> before = alice.post(kBob, greeting);
  ASSERT_EQ(bob.take(before), greeting);
  for (const auto& step : {mesh_with({1}, Secret{2}), mesh_with({2}, Secret{1}), mesh_with({2}, {})}) {
    for (Port* const port : {&bob, &alice}) {
      port->trunks.set_mesh(step);
      EXPECT_EQ(bob.take(alice.post(kBob, greeting)), greeting);
      EXPECT_EQ(alice.take(bob.post(kAlice, greeting)), greeting);
      EXPECT_TRUE(bob.take(before).empty()) << "a replay got in";
    }
  }
  EXPECT_TRUE(bob.take(Port(kAlice, 9).post(kBob, greeting)).empty()) << "the old secret still works";
}

TEST_F(Trunk, APortWithDozensOfPeersFlushesLessOften) {
  alice.trunks.set_mesh(mesh_of(41));
  Instant now;
  const auto flushes_in_a_second = [&](std::uint8_t peers) {
    int flushes = 0;
    for (int beat = 0; beat < 500; ++beat, now += 2ms) {
      for (std::uint8_t id = 2; id < 2 + peers; ++id) alice.trunks.send({RelayId{id}, 1}, greeting[0]);
      if (now < alice.trunks.rested_at()) continue;
      alice.trunks.flush(now);
      ++flushes;
    }
    return flushes;
  };
  EXPECT_EQ(flushes_in_a_second(20), 500);
  EXPECT_NEAR(flushes_in_a_second(40), 250, 10);
}

/// A port and its peers, which have something for each other every millisecond.
class Crowd {
 public:
  explicit Crowd(std::uint8_t size) {
    const std::shared_ptr<const Mesh> mesh = mesh_of(size + 1);
    hub_.trunks.set_mesh(mesh);
    for (std::uint8_t id = 2; id < 2 + size; ++id)
      peers_.emplace_back(Peer{RelayId{id}, 1}).trunks.set_mesh(mesh);
  }

  struct Second {
    double out = 0;
    double in = 0;
    std::size_t messages_in = 0;
  };
  /// With so many of the peers.
  Second second(std::size_t count, double room, bool troubled = false) {
    Second sum;
    for (int turn = 0; turn < 1000; ++turn, now_ += 1ms) {
      budget_.review({.partial = last_.out, .peers = count, .troubled = troubled, .room = room}, 1ms);
      hub_.trunks.keep_to(budget_);
      for (std::size_t index = 0; index < count; ++index)
        hub_.trunks.send({static_cast<RelayId>(2 + index), 1}, Bytes{1});
      if (now_ >= hub_.trunks.rested_at()) hub_.trunks.flush(now_);
      for (std::size_t index = 0; index < count; ++index) answer(peers_[index], sum);
      sum.out += static_cast<double>(std::exchange(hub_.sent, {}).size());
    }
    return last_ = sum;
  }

 private:
  void answer(Port& peer, Second& sum) {
    for (Bytes datagram : hub_.sent) peer.trunks.receive(datagram, now_);
    peer.trunks.send(kAlice, Bytes{1});
    peer.trunks.flush(now_);
    for (Bytes& datagram : std::exchange(peer.sent, {})) {
      ++sum.in;
      if (const auto delivery = hub_.trunks.receive(datagram, now_))
        sum.messages_in += delivery->messages.size();
    }
  }

  Port hub_{kAlice};
  std::deque<Port> peers_;
  DatagramBudget budget_;
  Second last_;
  Instant now_;
};

TEST(TrunkCrowd, KeepsWithinOnePortsRoomBothWaysAndLosesNoMessage) {
  Crowd crowd(6);
  for (const double room : {20'000, 9000, 5000, 2500, 1600}) {
    crowd.second(6, room);
    const Crowd::Second second = crowd.second(6, room);
    EXPECT_LE(second.out + second.in, 1.01 * room);
    EXPECT_GE(second.out + second.in, 0.6 * room);
    EXPECT_NEAR(static_cast<double>(second.messages_in), 6000, 50);
  }
  EXPECT_NEAR(crowd.second(6, 0).out, 6 * 125, 10) << "no message waits for over 8 ms";
  EXPECT_NEAR(crowd.second(6, HUGE_VAL).in, 6000, 60) << "the rests end with their cause";
}

TEST(TrunkCrowd, CostsLittleMoreInTroubleThanInHealthHoweverManyPeersThatBrings) {
  Crowd crowd(9);
  for (int count = 0; count < 5; ++count) EXPECT_EQ(crowd.second(3, HUGE_VAL).out, 3000);
  for (int count = 0; count < 3; ++count) EXPECT_LT(crowd.second(9, HUGE_VAL, true).out, 1.3 * 3000);
  EXPECT_GT(crowd.second(9, HUGE_VAL).out, 8900);
}

}  // namespace
}  // namespace tw
