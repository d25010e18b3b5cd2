// The backend's orders that meet the end of the game.
#include <gtest/gtest.h>

#include "match/referee.h"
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

TEST_F(LateOrders, ALateWinDropsEveryOrderOfALaterTick) {
  const OrderOutcome before = referee.obey({.key = {1}, .kind = Kind::kCommand});
  const OrderOutcome kick = referee.obey({.key = {2}, .kind = Kind::kKick, .player = 1});
  const OrderOutcome after = referee.obey({.key = {3}, .kind = Kind::kCommand});
  frames(2);
  win_at(Tick{29});
  frames(40);

  for (const OrderOutcome& order : {before, kick, after})
    EXPECT_EQ(std::get<OrderRefusal>(referee.answer_for(order).value()), OrderRefusal::kMatchOver);
  EXPECT_TRUE(standby.ledger.orders().empty());
  EXPECT_TRUE(standby.ledger.players()[1].pass.admits(0));
  EXPECT_EQ(standby.ledger.players()[1].presence, Ledger::Presence::kPresent);
}

TEST_F(LateOrders, APlayerWhoIsBeingKickedCanStillWinAnEarlierTick) {
  const OrderOutcome kick = referee.obey({.kind = Kind::kKick});
  frames(3);
  EXPECT_FALSE(referee.holds_back(0, {Tick{30}}, clock.due(now)));
  EXPECT_TRUE(referee.holds_back(0, {Tick{31}}, clock.due(now)));
  win_at(Tick{30});
  frames(40);
  EXPECT_EQ(std::get<OrderRefusal>(referee.answer_for(kick).value()), OrderRefusal::kMatchOver);
}

TEST_F(LateOrders, NoInputIsMovedPastAnOrderAboutItsPlayer) {
  referee.obey({.kind = Kind::kReplace});
  referee.admit(0, {Tick{5}, IfLate::kMove}, clock.due(now));
  EXPECT_EQ(referee.ledger().ruling(0, InputSeq{0}).verdict.fate, Fate::kTooLate);
}

TEST_F(LateOrders, APlaceTakesOneAtATime) {
  const BackendOrder first{.key = {1}, .kind = Kind::kKick};
  const BackendOrder second{.key = {2}, .kind = Kind::kReissue};
  referee.obey(first);
  EXPECT_TRUE(referee.holds_back(second));
  EXPECT_FALSE(referee.holds_back(first));
  EXPECT_FALSE(referee.holds_back({.key = {3}, .kind = Kind::kKick, .player = 1}));
  EXPECT_FALSE(referee.holds_back({.key = {4}, .kind = Kind::kCommand}));
  frames(10);
  EXPECT_FALSE(referee.holds_back(second));
}

TEST_F(LateOrders, ItsTickStaysOpenThroughAPauseForTheInputsThatWaited) {
  referee.obey({.kind = Kind::kKick, .player = 1});
  win_at(now);
  const Instant arrival = clock.due(now);
  now = now + 30;
  frames(1);
  ASSERT_FALSE(referee.holds_back(1, {Tick{31}}, arrival));
  referee.admit(1, {Tick{31}}, arrival);
  EXPECT_EQ(referee.ledger().ruling(1, InputSeq{0}).applied_at, Tick{31});
  frames(40);
  EXPECT_TRUE(standby.ledger.outcome());
}

/// Every head seems over, until player 0's late input for it comes.
Tick tick_of_a_kick_while_the_end_is_undone(PlayerIndex kicked) {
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
  Referee referee{game, Replica{Ledger(2, 60), Bytes(sizeof(summing::State))}, Referee::Succession::kOrderly,
                  clock, clock.origin};
  referee.join(0, ConnectionId{1});
  OrderOutcome kick;
  for (Tick tick{1}; tick < Tick{50}; ++tick) {
    static_cast<void>(referee.advance(clock.due(tick)));
    referee.written(LogIndex{tick.value});
    referee.commit_through(LogIndex{tick.value});
    const Instant arrival = clock.due(tick) + 1ms;
    if (tick > Tick{20} && referee.ledger().players()[0].pass.admits(0) &&
        !referee.holds_back(0, {.stamp = tick}, arrival))
      referee.admit(0, {.stamp = tick}, arrival);
    if (tick == Tick{45}) kick = referee.obey({.kind = Kind::kKick, .player = kicked});
  }
  EXPECT_EQ(referee.ledger().ending().has_value(), kicked == 0);
  return std::get<Receipt>(referee.answer_for(kick).value()).tick;
}

TEST(UnsealedOrders, AreNotKeptWaitingByAnEndThatLateInputsKeepUndoing) {
  EXPECT_EQ(tick_of_a_kick_while_the_end_is_undone(0), Tick{46});
  EXPECT_EQ(tick_of_a_kick_while_the_end_is_undone(1), Tick{46});
}

/// What 0.7 logged took effect at once, and stood though the tick's commands were overruled.
TEST(RecordedOrders, OfRelease07MeanWhatTheyDid) {
  Ledger ledger(1, 60);
  Bytes entries;
  ledger.write(0, entry::Joined{ConnectionId{1}, Tick{1}}, entries);
  ledger.write(0, entry::Ordered{Tick{2}, {.key = {1}, .kind = Kind::kReissue}}, entries);
  ledger.write(0, entry::Ordered{Tick{2}, {.key = {2}, .kind = Kind::kCommand}}, entries);
  EXPECT_TRUE(ledger.players()[0].pass.admits(1));
  EXPECT_EQ(ledger.players()[0].figures.disconnects, 1U);
  ledger.write(0, entry::Overruled{Tick{2}}, entries);
  const tw_tick tick = ledger.tick(Tick{2});
  ASSERT_EQ(tick.order_count, 1U);
  EXPECT_EQ(tick.orders[0].kind, TW_ORDER_REISSUE);
  ASSERT_EQ(tick.presence_count, 1U);
  EXPECT_EQ(tick.presence[0].kind, TW_TIMED_OUT);

  ledger.write(0, entry::Withdrawn{InputSeq{}, Tick{1}}, entries);
  EXPECT_TRUE(ledger.players()[0].pass.admits(0));
  EXPECT_EQ(ledger.players()[0].figures.disconnects, 0U);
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
