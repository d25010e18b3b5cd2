// A referee whose records do not commit, and one that inherits more inputs than a record holds.
#include <gmock/gmock.h>

#include "match/referee.h"
#include "tests/match/summing_game.h"

namespace tw {
namespace {

constexpr std::int64_t kWindowTicks = window_ticks(60);

/// A full roster that joined for tick 1, and a standby that replays every record.
class Table {
 public:
  explicit Table(std::uint32_t state_bytes = sizeof(summing::State))
      : game(with_state_of(state_bytes), {}), standby{Ledger(TW_PLAYERS_MAX, 60), Bytes(state_bytes)} {
    referee.emplace(game, standby, Referee::Succession::kOrderly, clock, clock.origin);
    for (PlayerIndex player = 0; player < TW_PLAYERS_MAX; ++player) referee->join(player, kConnection);
    for (Tick tick{1}; tick <= kStart; ++tick) commit(clock.due(tick));
  }

  void write(Instant now) {
    EXPECT_TRUE(standby.replay(game, referee->advance(now).payload));
    referee->written(++index);
  }

  void commit(Instant now) {
    write(now);
    referee->commit_through(index);
  }

  [[nodiscard]] Tick head() const { return referee->ledger().head(); }

  static constexpr Tick kStart{30};
  static constexpr ConnectionId kConnection{1};

  const Game game;
  const MatchClock clock{Instant{1h}, 60};
  Replica standby;
  std::optional<Referee> referee;
  LogIndex index;

 private:
  static tw_game with_state_of(std::uint32_t bytes) {
    tw_game table = summing::game().table();
    table.state_bytes = bytes;
    return table;
  }
};

TEST(Stall, HoldsFewLargeStatesAndThenMakesUpItsTicks) {
  Table table(TW_UNMARKED_STATE_BYTES_MAX);
  const Tick confirmed = table.referee->gate().committed().sealed;
  const Tick end = Table::kStart + 300;
  for (Tick tick = Table::kStart + 1; tick <= end; ++tick) table.write(table.clock.due(tick));
  EXPECT_LE(table.head() - confirmed, 3 * (kWindowTicks + 1));

  for (int round = 0; round < 3; ++round) table.commit(table.clock.due(end));
  EXPECT_EQ(table.head(), Table::kStart + 52);
  EXPECT_TRUE(table.standby.fit);
}

TEST(Stall, ASuccessorThatCannotCommitHoldsFewLargeStatesToo) {
  Table table(TW_UNMARKED_STATE_BYTES_MAX);
  const Tick inherited = table.standby.ledger.sealed();
  table.referee.emplace(table.game, table.standby, Referee::Succession::kTakeover, table.clock,
                        table.clock.due(Tick{60}));
  for (Tick tick{60}; tick < Tick{300}; ++tick) table.write(table.clock.due(tick));
  EXPECT_LE(table.head() - inherited, 3 * (kWindowTicks + 1));
}

TEST(Stall, TheMatchGoesOnWhereItStopped) {
  Table table;
  const Instant woke = table.clock.origin + 1min;
  for (int round = 0; round < 20; ++round) table.commit(woke);
  EXPECT_EQ(table.head(), Table::kStart + 52);
  table.commit(woke + 500ms);
  EXPECT_EQ(table.head(), Table::kStart + 52 + 30);
}

TEST(Stall, NoWindowEndsWhileTheClockStands) {
  // At 30 Hz a window is four and a half ticks, so one would end between two slips.
  for (Duration phase = 1ms; phase < 33ms; phase += 4ms) {
    tw_game slow = summing::game().table();
    slow.tick_rate = 30;
    const Game game(slow, {});
    const MatchClock clock{Instant{1h}, 30};
    Referee referee(game, {Ledger(1, 30), Bytes(slow.state_bytes)}, Referee::Succession::kOrderly, clock,
                    clock.origin);
    referee.join(0, Table::kConnection);
    LogIndex index;
    for (Tick tick{1}; tick <= Tick{90}; ++tick) {
      referee.advance(clock.due(tick));
      referee.written(++index);
    }
    const Tick stamp = referee.ledger().head() - 4;
    referee.admit(0, {stamp, IfLate::kRefuse, {}}, clock.due(Tick{90}) + phase);
    EXPECT_EQ(referee.ledger().ruling(0, InputSeq{}).verdict, (Verdict{Fate::kApplied, 5})) << to_ms(phase);
  }
}

TEST(Stall, F970AnInputIsAsLateAfterSeveralSlipsAsItWasBefore) {
  Table table;
  const Tick stamp = Table::kStart + 46;
  const Instant arrival = table.clock.due(stamp + 3) + 1ms;
  table.write(table.clock.due(Table::kStart + 1));
  EXPECT_EQ(table.referee->keep_time(table.clock.due(Table::kStart + 59)), 7);
  table.referee->commit_through(table.index);
  EXPECT_EQ(table.referee->keep_time(table.clock.due(Table::kStart + 62)), 2);
  table.referee->admit(0, {stamp, IfLate::kRefuse, {}}, arrival);
  EXPECT_EQ(table.referee->ledger().ruling(0, InputSeq{}).verdict, (Verdict{Fate::kApplied, 4}));
}

TEST(Stall, F975NoRecordTellsOfATimeThatTheClockHasSlippedBackFrom) {
  Table table;
  const Instant slept = table.clock.due(Table::kStart);
  table.referee->doubt_the_time();
  table.referee->await_inputs(true);
  table.write(slept + 500ms);
  table.referee->await_inputs(false);
  ASSERT_GT(table.referee->slip_over(slept, slept + 500ms), 25);
  table.write(slept + 500ms);
  EXPECT_EQ(table.head() + table.referee->lag(), table.referee->clock().tick_at(slept + 500ms));
}

TEST(Stall, F975ABlankThatIsFoundAfterASlipTakesTheClockBackOnlyToItsStart) {
  Table table;
  const Instant slept = table.clock.due(Table::kStart + 20);
  ASSERT_GT(table.referee->keep_time(slept + 5s), 0);
  table.referee->slip_over(slept, slept + 5s);
  EXPECT_EQ(table.referee->clock().tick_at(slept + 5s), Table::kStart + 21);
}

/// Every player's inputs for the ticks after the start, each as large as may be and unlike the last.
std::vector<Referee::Offer> kept_inputs(const Table& table) {
  std::vector<Referee::Offer> kept;
  for (PlayerIndex player = 0; player < TW_PLAYERS_MAX; ++player) {
    for (std::uint32_t seq = 0; seq < kOpenInputsMax; ++seq) {
      Input input{Table::kStart + 1 + seq, IfLate::kRefuse, {.size = TW_INPUT_BYTES_MAX}};
      input.bytes.data.fill(static_cast<std::uint8_t>(seq + 1));
      kept.push_back({player, 0, Table::kConnection, InputSeq{seq}, input, table.clock.due(input.stamp)});
    }
  }
  return kept;
}

/// With so many records of a first successor in its log, a second one has the same inputs and takes over.
class KeptInputs : public testing::TestWithParam<int> {};

TEST_P(KeptInputs, AllKeepTheirTicksThoughNoRecordHoldsThem) {
  Table table;
  const std::vector<Referee::Offer> kept = kept_inputs(table);
  const Instant now = table.clock.origin + 2s;
  for (const int records : {GetParam(), 200}) {
    table.referee.emplace(table.game, table.standby, Referee::Succession{.arrived = kept}, table.clock, now);
    for (int record = 0; record < records; ++record) table.write(now);
  }
  for (const Referee::Offer& offer : kept) {
    ASSERT_LT(offer.seq, table.standby.ledger.players()[offer.player].next_seq) << int{offer.player};
    ASSERT_EQ(table.standby.ledger.ruling(offer.player, offer.seq).applied_at, offer.input.stamp);
  }
  EXPECT_GE(table.head(), Table::kStart + 52);
  EXPECT_TRUE(table.standby.fit);
}

INSTANTIATE_TEST_SUITE_P(RecordsOfTheFirstSuccessor, KeptInputs, testing::Values(0, 1));

}  // namespace
}  // namespace tw
