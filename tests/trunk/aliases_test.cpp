#include <gtest/gtest.h>

#include <map>
#include <set>

#include "protocol/link.h"
#include "tests/base/dice.h"
#include "trunk/trunks.h"

namespace tw {
namespace {

constexpr Peer kEntry{RelayId{1}, 1};
constexpr Peer kAuthority{RelayId{2}, 1};
constexpr std::size_t kPrefixBytes = 32;

std::shared_ptr<const Mesh> mesh_with(std::initializer_list<Peer> peers) {
  auto mesh = std::make_shared<Mesh>(Mesh{.secret = {1}});
  for (const Peer peer : peers)
    mesh->relays.push_back({.id = peer.relay, .trunk_address = Address::from_v4({192, 0, 2, 1}, 7000)});
  return mesh;
}

struct End : Outlet {
  End(Peer self, std::uint8_t life)
      : trunks(mesh_with({kEntry, kAuthority}), self, Secret{life}, *this, Life{life}) {}

  ByteSpan datagram(const Address& /*to*/, std::size_t size, Instant /*not_after*/) override {
    EXPECT_LE(size, kDatagramBytesMax);
    return sent.emplace_back(size);
  }
  std::vector<Bytes> flush(Instant now) {
    trunks.flush(now);
    return std::exchange(sent, {});
  }
  /// Also what a shard would take only inputs from.
  std::vector<Bytes> take(std::vector<Bytes> datagrams, Instant now) {
    std::vector<Bytes> messages;
    for (Bytes& bytes : datagrams) {
      std::optional<Trunks::Delivery> delivery = trunks.receive(bytes, now);
      if (delivery && delivery->stale_run) trunks.greet(*delivery);
      if (!delivery) delivery = trunks.overhear(bytes);
      if (!delivery) continue;
      for (const ByteView message : delivery->messages) messages.emplace_back(message.begin(), message.end());
    }
    return messages;
  }

  Trunks trunks;
  std::vector<Bytes> sent;
};

struct TwoEnds : testing::Test {
  TwoEnds() {
    entry->trunks.introduce(kAuthority.relay, Life{2});
    authority->trunks.introduce(kEntry.relay, Life{1});
  }

  /// No two are the same, and each says in its body too whose it is.
  Bytes send(std::uint32_t player, const Postage& postage = {.prefix_bytes = kPrefixBytes}) {
    Bytes message = encode(Fixed<4>(player));
    message.resize(kPrefixBytes, 7);
    Writer{message}(Fixed<4>(player), Fixed<4>(count));
    ++count;
    entry->trunks.send(kAuthority, message, postage);
    return message;
  }
  /// Returns the size of its last datagram.
  std::size_t play(std::uint32_t player, int ticks) {
    std::size_t size = 0;
    for (int tick = 0; tick < ticks; ++tick) {
      const Bytes message = send(player);
      const std::vector<Bytes> datagrams = entry->flush(now += 16ms);
      size = datagrams.back().size();
      EXPECT_EQ(authority->take(datagrams, now), std::vector<Bytes>{message});
      entry->take(authority->flush(now), now);
    }
    return size;
  }

  std::unique_ptr<End> entry = std::make_unique<End>(kEntry, 1);
  std::unique_ptr<End> authority = std::make_unique<End>(kAuthority, 2);
  Instant now{1h};
  std::uint32_t count = 0;
};

using Aliases = TwoEnds;

TEST_F(Aliases, OneByteStandsForAPrefixOnceTheReceiverKnowsIt) {
  EXPECT_GT(play(1, 1), Trunks::kEmptyBytes - kPacketHeaderBytes + kPrefixBytes);
  EXPECT_EQ(play(1, 5), Trunks::kEmptyBytes - kPacketHeaderBytes + 1 + 1 + 8);
}

TEST_F(Aliases, MessagesThatWereWaitingReachAReceiverThatRestarted) {
  play(1, 6);
  std::vector<Bytes> messages;
  for (int each = 0; each < 100; ++each) messages.push_back(send(1));
  authority = std::make_unique<End>(kAuthority, 3);
  entry->trunks.introduce(kAuthority.relay, Life{3});
  EXPECT_EQ(authority->take(entry->flush(now), now), messages);
}

TEST_F(Aliases, AreNotUsedOnAReceiverThatHasFallenSilent) {
  play(1, 6);
  entry->flush(now += 300ms);
  authority = std::make_unique<End>(kAuthority, 3);
  const Bytes message = send(1);
  EXPECT_EQ(authority->take(entry->flush(now), now), std::vector<Bytes>{message});
}

TEST_F(Aliases, AreStillReadOnceTheirSenderHasLeftTheMeshAndWhenItIsBack) {
  play(1, 6);
  authority->trunks.set_mesh(mesh_with({kAuthority}));
  Bytes message = send(1);
  EXPECT_EQ(authority->take(entry->flush(now), now), std::vector<Bytes>{message});
  authority->trunks.set_mesh(mesh_with({kEntry, kAuthority}));
  message = send(1);
  EXPECT_EQ(authority->take(entry->flush(now), now), std::vector<Bytes>{message});
}

TEST_F(Aliases, AMessageFromBeforeItsSlotChangedHandsIsNobodys) {
  play(1, 6);
  send(1);
  const std::vector<Bytes> held = entry->flush(now);
  play(2, 500);
  play(3, 6);
  EXPECT_TRUE(authority->take(held, now).empty());
}

TEST_F(Aliases, AMemoOutlivesNeitherItsSlotNorItsRun) {
  std::uint64_t memo = 0;
  const auto arrives = [&] {
    const Bytes message = send(1, {.prefix_bytes = kPrefixBytes, .alias_memo = &memo});
    return authority->take(entry->flush(now), now) == std::vector<Bytes>{message};
  };
  play(1, 6);
  EXPECT_TRUE(arrives() && memo != 0 && arrives());
  play(2, 500);
  play(3, 6);
  EXPECT_TRUE(arrives());

  play(1, 6);
  EXPECT_TRUE(arrives());
  authority = std::make_unique<End>(kAuthority, 3);
  entry->trunks.introduce(kAuthority.relay, Life{3});
  for (const std::uint32_t player : {4, 5, 6}) play(player, 6);
  EXPECT_TRUE(arrives());
}

TEST_F(Aliases, PrefixesBeyondTheLastSlotAreSpelledOut) {
  std::vector<Bytes> messages;
  for (std::uint32_t player = 0; player < AliasMark::kSlotsMax + 10; ++player)
    messages.push_back(send(player));
  EXPECT_EQ(authority->take(entry->flush(now), now), messages);
}

/// Players come and go, datagrams are lost, repeated and held for up to a second, and the sender restarts.
TEST_F(Aliases, EveryMessageWhoseDatagramArrivesIsDeliveredAsItWasSent) {
  Dice dice(1);
  struct Flight {
    Bytes datagram;
    std::vector<Bytes> messages;
  };
  std::multimap<Instant, Flight> up;
  std::multimap<Instant, Bytes> down;
  std::set<Bytes> arrived;
  std::map<std::uint32_t, std::uint64_t> memos;
  std::size_t short_ones = 0;
  const auto delay = [&] { return dice.below(20) == 0 ? dice.below(1000) * 1ms : dice.below(30) * 1ms; };
  for (std::uint32_t turn = 0; turn < 20'000; ++turn) {
    now += 4ms;
    if (turn % 5000 == 4999) {
      const auto life = static_cast<std::uint8_t>(10 + turn / 5000);
      entry = std::make_unique<End>(kEntry, life);
      memos.clear();
      entry->trunks.introduce(kAuthority.relay, Life{2});
      authority->trunks.introduce(kEntry.relay, Life{life});
    }
    std::vector<Bytes> messages(1 + dice.below(3));
    for (Bytes& message : messages) {
      // Now and then one comes back whose slot has long been another's.
      const std::uint32_t newest = turn / 100 + 8;
      const auto player = static_cast<std::uint32_t>(newest - dice.below(dice.below(500) == 0 ? newest : 8));
      message = send(
          player, {.prefix_bytes = kPrefixBytes, .alias_memo = player % 2 == 0 ? &memos[player] : nullptr});
    }
    const Bytes datagram = entry->flush(now).back();
    short_ones += datagram.size() < Trunks::kEmptyBytes - kPacketHeaderBytes + kPrefixBytes * messages.size();
    for (auto copies = dice.below(3); copies > 0; --copies)
      up.emplace(now + delay(), Flight{datagram, messages});
    for (Bytes& answer : authority->flush(now)) {
      if (dice.below(3) != 0) down.emplace(now + delay(), std::move(answer));
    }

    for (; !down.empty() && down.begin()->first <= now; down.erase(down.begin()))
      entry->take({down.begin()->second}, now);
    for (; !up.empty() && up.begin()->first <= now; up.erase(up.begin())) {
      const Flight& flight = up.begin()->second;
      const bool is_first = arrived.insert(flight.datagram).second;
      ASSERT_EQ(authority->take({flight.datagram}, now), is_first ? flight.messages : std::vector<Bytes>{});
    }
  }
  EXPECT_GT(short_ones, 15'000U);
}

using Patience = TwoEnds;

TEST_F(Patience, AMessageWaitsUntilItsLastFlushOrForOneThatCannot) {
  send(1, {.leave_by = now + 7ms});
  for (const Duration later : {0ms, 2ms, 4ms}) EXPECT_TRUE(entry->flush(now + later).empty());
  EXPECT_EQ(entry->flush(now += 6ms).size(), 1U);

  const std::vector<Bytes> messages{send(1, {.leave_by = now + 7ms}), send(2, {})};
  const std::vector<Bytes> datagrams = entry->flush(now);
  EXPECT_EQ(datagrams.size(), 1U);
  EXPECT_EQ(authority->take(datagrams, now), messages);
}

TEST_F(Patience, AnAnswerMayUseTheTimeThatItsQuestionLeft) {
  send(1, {.leave_by = now + 5ms, .answer_by = now + 9ms});
  authority->take(entry->flush(now + 4ms), now + 34ms);
  now += 34ms;
  authority->trunks.send(kEntry, Bytes{1}, {.is_answer = true});
  EXPECT_TRUE(authority->flush(now + 2ms).empty());
  EXPECT_EQ(authority->flush(now + 4ms).size(), 1U);
}

TEST_F(Patience, ADatagramSaysHowLongEachQuestionWaited) {
  for (const Duration later : {0ms, 2ms, 4ms, 6ms}) {
    if (later != 2ms) send(1, {.leave_by = now + 7ms, .answer_by = now + 9ms});
    entry->trunks.flush(now + later);
  }
  ASSERT_EQ(entry->sent.size(), 1U);
  const Trunks::Delivery delivery = authority->trunks.receive(entry->sent[0], now).value();
  EXPECT_EQ(delivery.messages.size(), 3U);
  EXPECT_TRUE(std::ranges::equal(delivery.waits, std::array<Duration, 2>{6ms, 2ms}));
}

TEST_F(Patience, APulseWaitsForTheNextDatagramWhereWaitingHasFoundCompany) {
  entry->flush(now);
  EXPECT_EQ(entry->trunks.outlook(kAuthority, now), Outlook::kWaits);
  send(1, {.leave_by = now + 7ms});
  EXPECT_EQ(entry->trunks.outlook(kAuthority, now), Outlook::kSends);
  for (const std::uint32_t player : {2, 3}) send(player, {.leave_by = now + 7ms});
  EXPECT_EQ(entry->trunks.outlook(kAuthority, now), Outlook::kWaits);
  EXPECT_EQ(entry->trunks.outlook(kAuthority, now + 6ms), Outlook::kSends);
}

TEST_F(Patience, NoAnswerWaitsIfOneOfTheQuestionsIsPressing) {
  send(1, {.leave_by = now + 5ms, .answer_by = now + 9ms});
  send(2, Postage::pressing());
  authority->take(entry->flush(now), now);
  authority->trunks.send(kEntry, Bytes{1}, {.is_answer = true});
  EXPECT_EQ(authority->flush(now).size(), 1U);
}

}  // namespace
}  // namespace tw
