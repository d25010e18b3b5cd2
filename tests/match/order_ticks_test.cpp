// Which tick an order is given.
#include <gtest/gtest.h>

#include <map>

#include "match/referee.h"
#include "tests/match/summing_game.h"

namespace tw {
namespace {

using Kind = BackendOrder::Kind;

/// Player 0 has been in the match for 30 ticks, and player 1 has not joined.
class OrderTicks : public testing::Test {
 protected:
  OrderTicks() {
    referee.join(0, ConnectionId{1});
    for (std::uint32_t tick = 1; tick <= 30; ++tick) {
      referee.advance(clock.due(Tick{tick}));
      referee.written(LogIndex{tick});
      referee.commit_through(LogIndex{tick});
    }
  }

  std::uint32_t tick_of(Kind kind, PlayerIndex player = 0) {
    return std::get<Receipt>(referee.obey({.key = {++orders}, .kind = kind, .player = player})).tick.value;
  }

  const MatchClock clock{Instant{1h}, 60};
  const Replica start{Ledger(2, 60), Bytes(sizeof(summing::State))};
  Referee referee{summing::game(), start, Referee::Succession::kOrderly, clock, clock.origin};
  std::uint8_t orders = 0;
};

TEST_F(OrderTicks, AReplacementFollowsAMovedInputHoweverManyWereRefusedSince) {
  const Instant now = clock.due(Tick{30});
  referee.admit(0, {Tick{5}, IfLate::kMove}, now);
  const Tick moved_to = referee.ledger().ruling(0, InputSeq{0}).applied_at;
  ASSERT_GE(moved_to, Tick{30});
  for (std::size_t count = 0; count < kOpenInputsMax; ++count) referee.admit(0, {Tick{6}}, now);
  const std::uint32_t replaced_at = tick_of(Kind::kReplace);
  EXPECT_GT(replaced_at, moved_to.value);
}

TEST_F(OrderTicks, AReplacementFollowsTheJoinOfThePlayerThatItReplaces) {
  referee.join(1, ConnectionId{2});
  const Tick joined_at = referee.ledger().players()[1].presence_tick;
  ASSERT_GT(joined_at, Tick{30});
  const std::uint32_t replaced_at = tick_of(Kind::kReplace, 1);
  EXPECT_GT(replaced_at, joined_at.value);
}

TEST_F(OrderTicks, ABurstNeverNeedsMoreOfAHeapGamesRoomThanItMustLeaveSpare) {
  constexpr std::size_t kSpareBytes = 2 * (10 << 10);  // docs/games.md asks this much of two players.
  std::map<std::uint32_t, std::size_t> bytes_by_tick;
  std::size_t most_bytes = 0;
  for (int count = 0; count < 40; ++count)
    most_bytes = std::max(most_bytes, bytes_by_tick[tick_of(Kind::kCommand)] += sizeof(tw_order));
  EXPECT_LE(most_bytes, kSpareBytes);
}

}  // namespace
}  // namespace tw
