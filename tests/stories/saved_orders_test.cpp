// A saved match remembers every order, however many.
#include "tests/stories/stage.h"

namespace tw::sim {
namespace {

request::Order command(const MatchId& match, std::size_t number) {
  return {match, {.key = {static_cast<std::uint8_t>(number * 7), static_cast<std::uint8_t>(number >> 8), 1}}};
}

TEST(SavedOrders, AreAllRememberedThoughTheSeatsAreGoneAndTheFeedHasOneEnding) {
  constexpr std::size_t kBatch = 64;
  Stage stage;
  const MatchId match = stage.open(stage.lobby(1));
  std::vector<Tick> ticks(kOrdersBeforeLastCommand);
  for (std::size_t number = 0; number < ticks.size(); ++number) {
    stage.machines[0]->ask(command(match, number), [&ticks, number](const Reply& reply) {
      ticks[number] = std::get<reply::Applied>(reply).tick;
    });
    if (number % kBatch == kBatch - 1) stage.run_for(200ms);
  }
  const Node authority = stage.seat(match, 0);
  const Node survivor = stage.seat(match, 1);
  ASSERT_TRUE(stage.saves(survivor, match));
  stage.machines[authority]->crash();
  stage.run_for(10s);

  for (std::size_t number = 0; number < ticks.size(); number += 37) {
    const Reply reply = stage.ask(survivor, command(match, number));
    ASSERT_TRUE(std::holds_alternative<reply::Applied>(reply)) << number;
    EXPECT_EQ(std::get<reply::Applied>(reply).tick, ticks[number]);
  }

  request::Order other = command(match, 5);
  other.order.bytes = {1};
  EXPECT_EQ(std::get<reply::Refused>(stage.ask(survivor, other)).why, OrderRefusal::kKeyReused);
  other.order.key[2] = 2;
  const auto never_given = std::get<reply::Refused>(stage.ask(survivor, other));
  EXPECT_EQ(never_given.why, OrderRefusal::kMatchOver);
  EXPECT_FALSE(never_given.maybe_earlier);
  EXPECT_THAT(stage.endings(survivor), testing::SizeIs(1));
}

}  // namespace
}  // namespace tw::sim
