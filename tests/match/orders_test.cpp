#include <gmock/gmock.h>

#include "match/referee.h"
#include "tests/match/summing_game.h"

namespace tw {
namespace {

using Kind = BackendOrder::Kind;

BackendOrder order(std::uint32_t number, Kind kind, PlayerIndex player = 0, std::string name = "") {
  BackendOrder made{.kind = kind, .player = player, .name = std::move(name), .bytes = encode(number)};
  std::memcpy(made.key.data(), &number, sizeof number);
  return made;
}

/// Player 0 has joined and player 1 has not. A standby replays every record, and is now and then a snapshot.
class Orders : public testing::Test {
 protected:
  Orders() {
    referee->join(0, ConnectionId{1});
    frames(5);
  }

  void frames(int count) {
    for (; count > 0; --count) {
      const Referee::Progress progress = referee->advance(referee->clock().due(ledger().head() + 1));
      EXPECT_TRUE(standby.replay(summing::game(), progress.payload));
      standby = decode<Replica>(encode(standby)).value();
      EXPECT_TRUE(standby.fit);
      referee->written(++index);
      referee->commit_through(index);
    }
  }

  OrderOutcome obey(const BackendOrder& given) {
    while (referee->holds_back(given)) frames(1);
    return referee->obey(given);
  }
  Receipt applied(const BackendOrder& given) { return std::get<Receipt>(obey(given)); }
  OrderRefusal refused(const BackendOrder& given) { return std::get<OrderRefusal>(obey(given)); }
  [[nodiscard]] const Ledger& ledger() const { return referee->ledger(); }

  MatchClock clock{Instant{1h}, 60};
  Replica standby{Ledger(2, 60), Bytes(sizeof(summing::State))};
  std::optional<Referee> referee{std::in_place, summing::game(), standby, Referee::Succession::kOrderly,
                                 clock,         clock.origin};
  LogIndex index;
};

TEST_F(Orders, AKickComesAfterEverythingAcceptedFromThePlayer) {
  referee->admit(0, {Tick{20}}, clock.due(Tick{5}));
  const Receipt kick = applied(order(1, Kind::kKick));
  EXPECT_EQ(kick.tick, Tick{21});
  EXPECT_EQ(applied(order(2, Kind::kCommand)).tick, Tick{21});
  EXPECT_TRUE(referee->awaits_order(0));
  frames(1);

  const tw_tick tick = standby.ledger.tick(kick.tick);
  ASSERT_EQ(tick.order_count, 2U);
  EXPECT_EQ(tick.orders[0].kind, TW_ORDER_KICK);
  EXPECT_EQ(tick.orders[1].bytes[0], 2);
  ASSERT_EQ(tick.presence_count, 1U);
  EXPECT_EQ(tick.presence[0].kind, TW_LEFT);
  EXPECT_EQ(standby.ledger.tick(Tick{20}).order_count, 0U);
  frames(14);
  EXPECT_TRUE(standby.ledger.players()[0].pass.admits(0));
  frames(1);
  EXPECT_TRUE(standby.ledger.players()[0].pass.revokes(0));
  EXPECT_EQ(standby.ledger.sealed(), kick.tick);
  EXPECT_THAT(standby.ledger.orders().open, testing::IsEmpty());
}

TEST_F(Orders, ARepeatGetsTheFirstReceiptFromASuccessorAndAfterTheEnd) {
  const Receipt first = applied(order(1, Kind::kReissue));
  frames(1);
  referee.emplace(summing::game(), standby, Referee::Succession::kTakeover, clock, clock.due(Tick{30}));
  referee->end(EndReason::kEndedByBackend);
  EXPECT_EQ(encode(applied(order(1, Kind::kReissue))), encode(first));
  EXPECT_EQ(refused(order(1, Kind::kKick)), OrderRefusal::kKeyReused);
  EXPECT_EQ(refused(order(2, Kind::kKick)), OrderRefusal::kMatchOver);
  frames(20);
  EXPECT_EQ(encode(applied(order(1, Kind::kReissue))), encode(first));
  EXPECT_EQ(ledger().players()[0].pass.ticket, 1);
}

TEST_F(Orders, TheResultNamesEveryoneWhoHeldAPlace) {
  applied(order(1, Kind::kReplace, 0, "bea"));
  applied(order(2, Kind::kReplace, 0, "cy"));
  applied(order(3, Kind::kKick, 1));
  referee->end(EndReason::kEndedByBackend);
  frames(20);
  const MatchSpec spec{.setup = {.players = {{}, {}}}, .player_names = {"ada", "dan"}};
  const MatchResult result =
      decode<MatchResult>(encode(result_of({}, spec, summing::game(), standby.ledger))).value();
  EXPECT_EQ(result.players[0].name, "cy");
  EXPECT_EQ(result.players[0].figures.joins, 0U);
  ASSERT_EQ(result.orders.former_players.size(), 2U);
  EXPECT_EQ(result.orders.former_players[0].name, "ada");
  EXPECT_EQ(result.orders.former_players[0].figures.joins, 1U);
  EXPECT_EQ(result.orders.former_players[1].name, "bea");
  EXPECT_EQ(result.orders.kicked, 2U);
}

TEST_F(Orders, EveryLimitIsARefusalAndNoneStopsAKick) {
  std::uint32_t number = 0;
  EXPECT_EQ(refused(order(++number, Kind::kKick, 2)), OrderRefusal::kNoSuchPlayer);
  for (int count = 1; count < kTicketsPerPlayerMax; ++count) applied(order(++number, Kind::kReissue));
  EXPECT_EQ(refused(order(++number, Kind::kReplace)), OrderRefusal::kTooManyTickets);
  while (ledger().orders().receipts.size() < kOrdersBeforeLastCommand) {
    applied(order(++number, Kind::kCommand));
    if (number % 256 == 0) frames(1);
  }
  EXPECT_EQ(refused(order(++number, Kind::kCommand)), OrderRefusal::kTooManyOrders);
  applied(order(++number, Kind::kKick));
  frames(20);
}

TEST(StoredResults, EndInTheirOrdersOnlyIfThereWereAny) {
  MatchResult result{.reference = "final", .outcome = "{}"};
  const Bytes plain = encode(result.match, result.reference, result.game_name, result.game, result.seed,
                             result.reason, result.final_tick, result.outcome, result.players);
  EXPECT_EQ(encode(result), plain);

  result.orders.count = 1;
  ByteView start = plain;
  const Bytes ordered =
      encode(Rest{start}, std::array<std::uint8_t, 5>{0xff, 0xff, 0xff, 0xff, 0x13}, result.orders);
  EXPECT_EQ(encode(result), ordered);
  EXPECT_EQ(decode<MatchResult>(ordered).value().orders.count, 1);
}

}  // namespace
}  // namespace tw
