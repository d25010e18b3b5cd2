// What ticket holders can make a shard remember is bounded, and is forgotten when they fall silent.
#include <gmock/gmock.h>

#include <set>

#include "session/links.h"
#include "shard/match_table.h"
#include "tests/base/known_bug.h"

namespace tw {
namespace {

class LinkTable : public testing::Test, Outlet {
 protected:
  /// Each nonce makes a link of its own.
  Link& greet(PlayerIndex player, std::uint8_t nonce) {
    const Hello hello{.player = player, .connection = ConnectionId{nonce}, .nonce = {nonce}};
    links.welcome(hello, {}, 0, {}, nullptr, open, start);
    return *open.back();
  }

  void sweep(Duration later) {
    for (std::size_t turns = open.size(); turns > 0; --turns) {
      while (Link* const idle = links.next_idle(start + later)) links.close(*idle, open);
    }
  }

  const Instant start{1h};
  Links links{{}, *this};
  std::vector<Link*> open;

 private:
  ByteSpan datagram(const Address& /*to*/, std::size_t size, Instant /*not_after*/) override {
    return ByteSpan{sent_}.first(size);
  }

  std::array<std::uint8_t, kDatagramBytesMax> sent_{};
};

TEST_F(LinkTable, PlayersAreUnreachedOnlyIfNearlyAllRepeatTheirHellos) {
  for (PlayerIndex player = 0; player < 10; ++player) greet(player, 1).proven = true;
  for (PlayerIndex player = 0; player < 9; ++player) {
    EXPECT_FALSE(links.unreached(start - 1s));
    greet(player, 1);
  }
  EXPECT_TRUE(links.unreached(start - 1s));
  EXPECT_FALSE(links.unreached(start));
}

TEST_F(LinkTable, AFastPathThatLosesHalfOfThePlayersIsNoticed) {
  for (PlayerIndex player = 0; player < 10; ++player) greet(player, 1).proven = true;
  for (PlayerIndex player = 0; player < 5; ++player) greet(player, 1);
  const bool is_noticed = links.unreached(start - 1s).has_value();
  KNOWN_BUG("F371") EXPECT_TRUE(is_noticed);
}

TEST_F(LinkTable, APacedFrameGoesOnlyWithinItsLeaseAndUntilTheNext) {
  Link& link = greet(0, 1);
  link.proven = true;
  Instant now = start;
  const auto pieces_in = [&](Duration span) {
    const std::uint64_t before = links.datagrams_sent();
    for (const Instant end = now + span; now < end; now += 1ms) links.pace(now);
    return links.datagrams_sent() - before;
  };
  const Bytes frame(10 * Piece::kBytesMax);
  links.send(link, {}, frame, now + 50ms);
  EXPECT_THAT(pieces_in(50ms), testing::AnyOf(4U, 5U));
  EXPECT_EQ(pieces_in(200ms), 0U);
  links.send(link, {}, {}, now + 1s);
  EXPECT_GT(pieces_in(50ms), 0U);
  links.send(link, ByteView{frame}.first(10));
  EXPECT_EQ(pieces_in(200ms), 0U);
}

TEST_F(LinkTable, NoOtherMessageTakesThePlaceInWhichAClientGathersAPacedFrame) {
  Link& link = greet(0, 1);
  link.proven = true;
  Bytes message(3 * Piece::kBytesMax);
  const std::uint32_t paced = link.split_messages;
  links.send(link, {}, message, kNever);
  for (message[0] = 1; message[0] < 3 * Assembler::kMessagesMax; ++message[0]) {
    links.send(link, message);
    EXPECT_NE((link.split_messages - 1 - paced) % Assembler::kMessagesMax, 0U);
  }
}

TEST_F(LinkTable, SilentLinksExpireAndUnprovenOnesSooner) {
  Link& proven = greet(0, 1);
  proven.proven = true;
  const std::uint32_t handle = proven.handle;
  for (PlayerIndex player = 1; player < TW_PLAYERS_MAX; ++player) greet(player, 1);

  sweep(1s);
  EXPECT_EQ(open.size(), TW_PLAYERS_MAX);
  sweep(kLinkIdleMax / 4);
  EXPECT_THAT(open, testing::ElementsAre(&proven));
  sweep(kLinkIdleMax + 1ms);
  EXPECT_THAT(open, testing::IsEmpty());
  EXPECT_EQ(links.find(handle), nullptr);
}

TEST_F(LinkTable, AClientHasTimeToAnswerItsLastWelcome) {
  const Link& link = greet(0, 1);
  const Hello hello = link.hello;
  links.welcome(hello, {}, 0, {}, nullptr, open, start + 2990ms);
  sweep(4s);
  EXPECT_THAT(open, testing::ElementsAre(&link));
  sweep(6s);
  EXPECT_THAT(open, testing::IsEmpty());
}

TEST_F(LinkTable, EndlessHellosFromOnePlayerReuseAFewSlotsAndSpareTheLinkInUse) {
  Link& in_use = greet(0, 1);
  in_use.proven = true;
  const std::uint32_t handle = in_use.handle;
  for (std::uint8_t nonce = 2; nonce < 200; ++nonce)
    ASSERT_LT(greet(0, nonce).handle % Links::kCountMax, kLinksPerPlayerMax);
  EXPECT_EQ(open.size(), kLinksPerPlayerMax);
  EXPECT_EQ(links.find(handle), &in_use);
}

TEST_F(LinkTable, AClientThatComesBackOnTwoInterfacesDisplacesOnlyLinksThatItLeft) {
  const auto greet_again = [&](std::uint8_t nonce) {
    links.welcome({.connection = ConnectionId{1}, .nonce = {nonce}}, {}, 0, {}, nullptr, open,
                  start + nonce * 1ms);
    return open.back();
  };
  for (std::uint8_t nonce = 1; nonce <= kLinksPerPlayerMax; ++nonce) greet_again(nonce)->proven = true;
  const std::array last_used{open.back()->handle, open.end()[-2]->handle};

  const std::uint32_t first = greet_again(10)->handle;
  greet_again(11);
  EXPECT_NE(links.find(first), nullptr);
  // Hellos that nobody follows up take no more than those two places.
  for (std::uint8_t nonce = 12; nonce < 200; ++nonce) greet_again(nonce);
  for (const std::uint32_t handle : last_used) EXPECT_NE(links.find(handle), nullptr);
}

TEST_F(LinkTable, AHandleThatASessionMayStillHoldIsNotGivenToTheNextLinksInItsSlot) {
  std::set<std::uint32_t> handles;
  for (int turn = 0; turn < 256; ++turn) {
    Link& link = greet(0, 1);
    ASSERT_TRUE(handles.insert(link.handle).second) << "turn " << turn;
    links.close(link, open);
  }
}

TEST_F(LinkTable, NoHandleIsEverGivenToTwoPlayers) {
  std::map<std::uint32_t, int> holders;
  for (int turn = 0; turn < 30'000; ++turn) {
    const int player = turn % 3;
    Link& link = greet(static_cast<PlayerIndex>(player), 1);
    ASSERT_EQ(holders.emplace(link.handle, player).first->second, player) << "turn " << turn;
    links.close(link, open);
  }
}

TEST(MatchTable, RefusesNewMatchesWhenFullAndTakesThemAgainWhenOneGoes) {
  const auto match = [](std::size_t number) {
    MatchId id;
    std::memcpy(id.bytes.data(), &number, sizeof number);
    return id;
  };
  MatchTable matches;
  for (std::size_t number = 0; number < MatchTable::kCountMax; ++number)
    ASSERT_NE(matches.find_or_add(match(number)), nullptr);
  EXPECT_EQ(matches.find_or_add(match(MatchTable::kCountMax)), nullptr);

  const LocalMatch* const first = matches.find_or_add(match(0));
  ASSERT_NE(first, nullptr);
  matches.remove_if_empty(*first);
  EXPECT_NE(matches.find_or_add(match(MatchTable::kCountMax)), nullptr);
}

}  // namespace
}  // namespace tw
