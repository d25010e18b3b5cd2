// What a backend is told of creations that go wrong, and of orders that it repeats.
#include "tests/base/known_bug.h"
#include "tests/stories/stage.h"

namespace tw::sim {
namespace {

using testing::Contains;
using testing::Field;
using testing::Not;

TEST(FailedBirths, AreNotFedAsEndedByTheBackend) {
  Stage stage(prop_region({}, 3));
  fault::isolate(stage, 0, 6s);
  ASSERT_FALSE(std::holds_alternative<reply::Created>(stage.ask(0, stage.lobby(2))));
  stage.run_for(15s);
  const std::vector<MatchEnding> endings = stage.endings(1);
  EXPECT_THAT(endings, Not(Contains(Field(&MatchEnding::reason, EndReason::kEndedByBackend))));
  EXPECT_THAT(endings, Contains(Field(&MatchEnding::reason, EndReason::kExpired)));
}

TEST(FailedBirths, AGameThatFailsAtItsFirstTickIsTriedOnceAndBlamed) {
  Stage stage({.sites = {{{0, 0}}, {{80, 0}}, {{40, 69}}}, .game = make_prop_game()});
  stage.game_trusted = false;
  stage.run_for(1s);
  const Reply reply = stage.ask(0, stage.lobby(2, {.fails_at = 1}));
  stage.run_for(5s);
  EXPECT_EQ(stage.endings(0).size(), 1U);
  const auto* const created = std::get_if<reply::Created>(&reply);
  ASSERT_NE(created, nullptr);
  const MatchResult result = std::get<reply::Saved>(stage.ask(1, request::ReadResult{created->match})).result;
  EXPECT_EQ(result.reason, EndReason::kGameFault);
  const Guest& guest = stage.guests.emplace_back(stage, created->tickets.at(0));
  stage.run_for(5s);
  EXPECT_EQ(guest.closed, TW_CLOSE_SAVED);
}

TEST(LargeBirths, AnIdleMeshTakesTheLargestStateAtTheLowestTickRate) {
  Stage stage({.sites = {{{0, 0}}, {{30, 0}}, {{15, 26}}},
               .game = make_prop_game({.tick_rate = TW_TICK_RATE_MIN, .state_bytes = TW_STATE_BYTES_MAX})});
  const Reply reply = stage.ask(0, stage.lobby(2));
  ASSERT_FALSE(std::holds_alternative<reply::Invalid>(reply));
  EXPECT_TRUE(std::holds_alternative<reply::Created>(reply));
}

/// How many of so many matches with the largest state are created, if they are asked for at once.
int created_over_far_trunks(int asked, std::uint64_t seed = 1) {
  Stage stage({.sites = {{{0, 0}}, {{200, 0}}, {{100, 173}}},
               .game = make_prop_game({.tick_rate = 30, .state_bytes = TW_STATE_BYTES_MAX})},
              seed);
  int answered = 0;
  int created = 0;
  for (int each = 0; each < asked; ++each) {
    stage.machines[0]->ask(stage.lobby(2), [&](const Reply& reply) {
      ++answered;
      created += std::holds_alternative<reply::Created>(reply) ? 1 : 0;
    });
  }
  EXPECT_TRUE(stage.run_until([&] { return answered == asked; }, kRequestTimeout));
  return created;
}

TEST_OVER_SEEDS(LargeBirths, AnIdleMeshTakesFourAtOnceOverFarTrunks) {
  const int created = created_over_far_trunks(4);
  EXPECT_GE(created, 2);
  MISSES_AT_MOST(4) EXPECT_EQ(created, 4);
}

TEST_OVER_SEEDS(LargeBirths, F423TheirOwnHeadersDoNotMakeAnIdleThreadPaceThem) {
  for (const std::uint64_t seed : {3, 5}) {
    const int created = created_over_far_trunks(4, seed);
    EXPECT_GE(created, 2) << seed;
    MISSES_AT_MOST(6) EXPECT_EQ(created, 4) << seed;
  }
}

TEST_OVER_SEEDS(LargeBirths, AnIdleMeshTakesEightAtOnceOverFarTrunks) {
  const int created = created_over_far_trunks(8);
  EXPECT_GE(created, 3);
  MISSES_AT_MOST(5) EXPECT_GE(created, 7);
  KNOWN_BUG_ON_SOME_SEED("F157") EXPECT_EQ(created, 8);
}

TEST_OVER_SEEDS(LargeBirths, AnIdleMeshTakesTwelveAtOnceOverFarTrunks) {
  const int created = created_over_far_trunks(12);
  EXPECT_GE(created, 3);
  MISSES_AT_MOST(2) EXPECT_GE(created, 6);
  KNOWN_BUG_ON_SOME_SEED("F157") EXPECT_EQ(created, 12);
}

request::Order numbered_order(const MatchId& match, BackendOrder::Kind kind, std::uint8_t number) {
  return {match, {.key = {number}, .kind = kind}};
}

TEST(RepeatedOrders, TheFirstOfSeventyGetsItsTickAfterTheSave) {
  Stage stage;
  const MatchId match = stage.open(stage.lobby(1));
  std::vector<Tick> ticks;
  for (std::uint8_t number = 0; number < 70; ++number) {
    const Reply reply = stage.ask(0, numbered_order(match, BackendOrder::Kind::kCommand, number));
    ticks.push_back(std::get<reply::Applied>(reply).tick);
  }
  ASSERT_TRUE(stage.saves(0, match));
  stage.run_for(10s);
  const auto tick_of_repeat = [&](std::uint8_t number) {
    const Reply reply = stage.ask(0, numbered_order(match, BackendOrder::Kind::kCommand, number));
    const auto* const applied = std::get_if<reply::Applied>(&reply);
    return applied != nullptr ? applied->tick : Tick{};
  };
  ASSERT_EQ(tick_of_repeat(69), ticks[69]);
  const Tick first = tick_of_repeat(0);
  EXPECT_EQ(first, ticks[0]);
}

TEST(RepeatedOrders, AReissueGetsTheSameKeyAfterTheSecretsAreSwapped) {
  Stage stage;
  stage.network.on_send = [](const Datagram& /*the wiretap knows only the first secret*/) {};
  const request::Order reissue =
      numbered_order(stage.create(stage.lobby(1)).match, BackendOrder::Kind::kReissue, 1);
  const auto key = [&] { return std::get<reply::Applied>(stage.ask(0, reissue)).ticket.value().key; };
  const auto use_secrets = [&](const Secret& secret, const Secret& other) {
    Mesh file = *stage.mesh;
    file.secret = secret;
    file.other_secret = other;
    for (const auto& machine : stage.machines) machine->reload(std::make_shared<const Mesh>(file));
    stage.run_for(1s);
  };
  const Secret first = key();
  const Secret next_secret = draw_secret(stage.dice);
  use_secrets(stage.mesh->secret, next_secret);
  ASSERT_EQ(key(), first);
  use_secrets(next_secret, stage.mesh->secret);
  const Secret repeated = key();
  EXPECT_TRUE(repeated == first);
}

/// Three relays whose datagrams and steps take time, so that admission has something to measure.
class Booking : public Stage {
 public:
  explicit Booking(Duration each) : Stage(prop_region({}, 3)) {
    for (const auto& machine : machines) {
      machine->starvation.per_datagram = each;
      machine->step_cost = each;
    }
  }

  reply::Status::Peer first_relay() { return std::get<reply::Status>(ask(0, request::Status{})).peers.at(0); }
};

TEST(Room, ARelayTakesMatchesWhosePlayersAreStillLoading) {
  constexpr std::uint32_t kMatches = 80;
  Booking in_play(2us);
  for (int count = 0; count < 6; ++count) in_play.open(in_play.lobby(10));
  ASSERT_GT(in_play.first_relay().room, kMatches);

  Booking stage(2us);
  int refused = 0;
  for (std::uint32_t count = 0; count < kMatches; ++count) {
    const Reply reply = stage.ask(0, stage.lobby(10));
    const auto* const created = std::get_if<reply::Created>(&reply);
    refused += created != nullptr && created->seats[0].site == "a" ? 0 : 1;
    stage.run_for(250ms);
  }
  EXPECT_EQ(refused, 0);
}

TEST(Room, AMatchIsNoCheaperOnceThePlayersOfOthersHaveFallenSilent) {
  Booking stage(5us);
  for (int count = 0; count < 6; ++count) stage.open(stage.lobby(6));
  const reply::Status::Peer in_play = stage.first_relay();
  for (const Guest& guest : stage.guests) fault::isolate(stage, guest.node(), kForGood);
  for (int look = 0; look < 10; ++look) {
    stage.run_for(2s);
    const reply::Status::Peer deserted = stage.first_relay();
    ASSERT_EQ(deserted.leading, in_play.leading);
    EXPECT_LT(deserted.room, (in_play.room + in_play.leading) * 4 / 3);
    EXPECT_GT(deserted.room, in_play.room * 2 / 3);
  }
}

TEST(Room, MatchesThatStayOnlyToTellTheirEndTakeNone) {
  Booking stage(5us);
  std::vector<MatchId> matches(6);
  for (MatchId& match : matches) match = stage.open(stage.lobby(6));
  for (const Guest& guest : stage.guests) fault::isolate(stage, guest.node(), kForGood);
  stage.run_for(500ms);
  const reply::Status::Peer before = stage.first_relay();
  for (const MatchId& match : matches) stage.ask(0, request::End{match});
  stage.run_for(1500ms);
  const reply::Status::Peer after = stage.first_relay();
  ASSERT_EQ(after.leading, before.leading);
  EXPECT_GT(after.spare_millicores, before.spare_millicores + 10);
}

TEST(Room, AMatchIsNoCheaperOnceThePlayersOfOthersHaveLeft) {
  Booking stage(5us);
  for (int count = 0; count < 6; ++count) stage.open(stage.lobby(6));
  const reply::Status::Peer in_play = stage.first_relay();
  ASSERT_GT(in_play.room, 0U);
  for (Guest& guest : stage.guests) tw_client_leave(guest.client());
  stage.run_for(20s);
  const reply::Status::Peer deserted = stage.first_relay();
  ASSERT_EQ(deserted.leading, in_play.leading);
  EXPECT_LT(deserted.room, (in_play.room + in_play.leading) * 4 / 3);
}

}  // namespace
}  // namespace tw::sim
