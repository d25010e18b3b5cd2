// The backend's orders that meet the end of the game.
#include <gtest/gtest.h>

#include "match/referee.h"
#include "tests/base/known_bug.h"
#include "tests/match/summing_game.h"

namespace tw {
namespace {

using Kind = BackendOrder::Kind;

/// Both players have joined and are silent, so the seal is a window behind the head.
class LateOrders : public testing::Test {
 protected:
  LateOrders() {
    for (PlayerIndex player = 0; player < 2; ++player) referee.join(player, ConnectionId{1});
    frames(30);
  }

  void frames(int count) {
    for (; count > 0; --count) {
      EXPECT_TRUE(standby.replay(summing::game(), referee.advance(clock.due(++now)).payload));
      EXPECT_TRUE(standby.fit);
      referee.written(LogIndex{now.value});
      referee.commit_through(LogIndex{now.value});
    }
  }

  void win_at(Tick tick) {
    referee.admit(0, {.stamp = tick, .bytes = {.size = 1, .data = {summing::kWinningShot}}}, clock.due(now));
  }

  const MatchClock clock{Instant{1h}, 60};
  Tick now;
  Replica standby{Ledger(2, 60), Bytes(sizeof(summing::State))};
  Referee referee{summing::game(), standby, Referee::Succession::kOrderly, clock, clock.origin};
};

TEST_F(LateOrders, AKickWaitsWhileTheGameSeemsToBeOver) {
  const BackendOrder kick{.kind = Kind::kKick, .player = 1};
  EXPECT_FALSE(referee.must_wait(kick));
  win_at(now);
  frames(1);
  EXPECT_TRUE(referee.must_wait(kick));
  frames(30);
  EXPECT_FALSE(referee.must_wait(kick));
  EXPECT_EQ(std::get<OrderRefusal>(referee.obey(kick)), OrderRefusal::kMatchOver);
}

TEST_F(LateOrders, ALateWinDropsTheCommandsOfATickAndItsKickStands) {
  const OrderOutcome before = referee.obey({.key = {1}, .kind = Kind::kCommand});
  const OrderOutcome kick = referee.obey({.key = {2}, .kind = Kind::kKick, .player = 1});
  const OrderOutcome after = referee.obey({.key = {3}, .kind = Kind::kCommand});
  frames(2);
  win_at(Tick{29});
  frames(40);

  for (const OrderOutcome& command : {before, after})
    EXPECT_EQ(std::get<OrderRefusal>(referee.answer_for(command).value()), OrderRefusal::kMatchOver);
  EXPECT_EQ(standby.ledger.orders().receipts.size(), 1U);
  EXPECT_TRUE(standby.ledger.players()[1].pass.kicked);
  const Tick kicked_at = std::get<Receipt>(referee.answer_for(kick).value()).tick;
  KNOWN_BUG("F713") EXPECT_LE(kicked_at, Tick{29});
}

TEST(UnsealedOrders, WaitNoLongerForAnEndThatLateInputsKeepUndoing) {
  tw_game table = summing::game().table();
  table.step = [](void* state, const tw_tick* tick, tw_game_event*) {
    static_cast<summing::State*>(state)->inputs |= tick->number > 30 && tick->input_count == 0 ? 1 : 0;
    return 0U;
  };
  table.result = [](const void* state, char*, std::uint32_t*) {
    return static_cast<const summing::State*>(state)->inputs != 0 ? 1 : 0;
  };
  const Game game(table, {});
  const MatchClock clock{Instant{1h}, 60};
  Referee referee{game, Replica{Ledger(1, 60), Bytes(sizeof(summing::State))}, Referee::Succession::kOrderly,
                  clock, clock.origin};
  referee.join(0, ConnectionId{1});
  int waits = 0;
  for (Tick tick{1}; tick < Tick{90}; ++tick) {
    static_cast<void>(referee.advance(clock.due(tick)));
    referee.written(LogIndex{tick.value});
    referee.commit_through(LogIndex{tick.value});
    if (tick > Tick{20}) referee.admit(0, {.stamp = tick}, clock.due(tick) + 1ms);
    waits += referee.must_wait({.kind = Kind::kKick}) ? 1 : 0;
  }
  EXPECT_FALSE(referee.ledger().ending());
  EXPECT_GT(waits, 0);
  EXPECT_LE(waits, 10);
}

TEST(UnsealedOrders, CostNoFinalStateWhenTheGameFailsToSayWhetherItIsOver) {
  tw_game table = summing::game().table();
  table.result = [](const void* state, char*, std::uint32_t*) {
    if (static_cast<const summing::State*>(state)->inputs != 0) throw std::runtime_error("broken");
    return 0;
  };
  const Game game(table, {});
  const MatchClock clock{Instant{1h}, 60};
  Referee referee{game, Replica{Ledger(2, 60), Bytes(sizeof(summing::State))}, Referee::Succession::kOrderly,
                  clock, clock.origin};
  for (PlayerIndex player = 0; player < 2; ++player) referee.join(player, ConnectionId{1});
  for (Tick tick{1}; tick < Tick{60} && !referee.ledger().outcome(); ++tick) {
    if (tick == Tick{30}) referee.obey({.kind = Kind::kCommand});
    if (tick == Tick{32}) referee.admit(0, {tick}, clock.due(tick - 1));
    referee.advance(clock.due(tick));
    referee.written(LogIndex{tick.value});
    referee.commit_through(LogIndex{tick.value});
  }
  EXPECT_EQ(referee.ledger().ending().value().reason, EndReason::kGameFault);
  EXPECT_FALSE(referee.aborted());
}

}  // namespace
}  // namespace tw
