// A player is charged no join or disconnect that a broken game never stepped.
#include <gtest/gtest.h>

#include "match/referee.h"
#include "tests/match/summing_game.h"

namespace tw {
namespace {

using Kind = BackendOrder::Kind;

/// Player 0 has been in the match for 30 ticks, and player 1 has not joined.
class WithdrawnPresence : public testing::Test {
 protected:
  WithdrawnPresence() {
    referee.join(0, ConnectionId{1});
    for (std::uint32_t tick = 1; tick <= 30; ++tick) {
      referee.advance(clock.due(Tick{tick}));
      referee.written(LogIndex{tick});
      referee.commit_through(LogIndex{tick});
    }
  }

  void expect_no_trace() {
    referee.abort(EndReason::kGameFault);
    ASSERT_EQ(referee.ledger().ending()->final_tick, Tick{30});
    for (PlayerIndex player = 0; player < 2; ++player) {
      EXPECT_EQ(referee.ledger().players()[player].figures.joins, player == 0 ? 1U : 0U);
      EXPECT_EQ(referee.ledger().players()[player].figures.disconnects, 0U);
    }
  }

  const MatchClock clock{Instant{1h}, 60};
  const Replica start{Ledger(2, 60), Bytes(sizeof(summing::State))};
  Referee referee{summing::game(), start, Referee::Succession::kOrderly, clock, clock.origin};
};

TEST_F(WithdrawnPresence, AReissue) {
  referee.obey({.key = {1}, .kind = Kind::kReissue});
  expect_no_trace();
}

TEST_F(WithdrawnPresence, JoinsWhetherOrNotTheyReplaceAConnection) {
  for (const int player : {0, 1, 1}) referee.join(static_cast<PlayerIndex>(player), ConnectionId{2});
  expect_no_trace();
}

TEST_F(WithdrawnPresence, ATimeOutAndAReplacement) {
  referee.leave(0, true);
  referee.obey({.key = {1}, .kind = Kind::kReplace});
  expect_no_trace();
}

TEST_F(WithdrawnPresence, ANewcomersJoinThoughItsReplacementStands) {
  const OrderOutcome order = referee.obey({.key = {1}, .kind = Kind::kReplace});
  for (std::uint32_t tick = 31; tick <= 45; ++tick) {
    referee.advance(clock.due(Tick{tick}));
    referee.written(LogIndex{tick});
    referee.commit_through(LogIndex{tick});
  }
  ASSERT_EQ(std::get<Receipt>(referee.answer_for(order).value()).tick, Tick{31});
  referee.join(0, ConnectionId{2});
  ASSERT_EQ(referee.ledger().players()[0].figures.joins, 1U);
  referee.abort(EndReason::kGameFault);
  EXPECT_TRUE(referee.ledger().players()[0].pass.admits(1));
  EXPECT_EQ(referee.ledger().players()[0].figures.joins, 0U);
}

}  // namespace
}  // namespace tw
