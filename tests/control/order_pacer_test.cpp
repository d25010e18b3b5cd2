#include "control/results/order_pacer.h"

#include <gtest/gtest.h>

namespace tw::control {
namespace {

constexpr Instant kStart{1h};

OrderPacer::Tab tab_for(std::uint8_t match, BackendOrder::Kind kind = BackendOrder::Kind::kCommand) {
  MatchId id;
  id.bytes[0] = match;
  return OrderPacer::tab_for(id, {.kind = kind, .bytes = Bytes(200)});
}

/// How many turns they get in a second without an answer.
int turns_of(OrderPacer& pacer, std::vector<OrderPacer::Tab>& tabs, Instant from) {
  int turns = 0;
  for (Instant now = from; now < from + 1s; now += 25ms) {
    for (OrderPacer::Tab& tab : tabs) turns += pacer.take_turn(tab, true, now) ? 1 : 0;
  }
  return turns;
}

TEST(OrderPacer, AMatchThatDoesNotAnswerGetsFiveOrdersASecondUntilItDoes) {
  OrderPacer pacer;
  std::vector tabs(300, tab_for(1));
  EXPECT_LT(turns_of(pacer, tabs, kStart), 30);
  EXPECT_EQ(turns_of(pacer, tabs, kStart + 1s), 5);
  pacer.answered(tabs.front());
  EXPECT_GT(turns_of(pacer, tabs, kStart + 2s), 20);
}

TEST(OrderPacer, ManyMatchesThatDoNotAnswerShareTenRepeatsASecond) {
  OrderPacer pacer;
  std::vector<OrderPacer::Tab> tabs;
  for (std::uint8_t match = 0; match < 200; ++match) {
    EXPECT_TRUE(pacer.take_turn(tabs.emplace_back(tab_for(match)), false, kStart));
  }
  EXPECT_EQ(turns_of(pacer, tabs, kStart + 1s), 10);
}

TEST(OrderPacer, OpenCommandsHoldUpNeitherAKickNorAnotherMatch) {
  OrderPacer pacer;
  std::vector tabs(300, tab_for(1));
  turns_of(pacer, tabs, kStart);
  EXPECT_FALSE(pacer.take_turn(tabs.back(), false, kStart + 1s));
  for (OrderPacer::Tab tab : {tab_for(1, BackendOrder::Kind::kKick), tab_for(2)})
    EXPECT_TRUE(pacer.take_turn(tab, false, kStart + 1s));
}

}  // namespace
}  // namespace tw::control
