// What the backend's orders mean for the end of a match. The checker replays no orders, so these stories are
// not concluded.
#include "lab/sim/onlooker.h"
#include "tests/stories/story.h"

namespace tw::sim {
namespace {

using Kind = BackendOrder::Kind;

Reply give(Story& story, Fixture& match, const BackendOrder& order) {
  std::optional<Reply> reply;
  story.machines[0]->ask(request::Order{match.id(), order}, [&](const Reply& given) { reply = given; });
  EXPECT_TRUE(story.run_until([&] { return reply.has_value(); }, 2 * kRequestTimeout));
  return reply.value();
}

std::optional<std::string> outcome_in(const history::Diary& diary) {
  std::optional<std::string> outcome;
  diary.read([&](Instant /*at*/, const history::Entry& entry) {
    if (const auto* const closed = std::get_if<down::Closed>(&entry)) outcome = closed->outcome;
  });
  return outcome;
}

TEST(LastOrders, HoweverManyTheOutcomeGoesToEveryTicketThatStandsAndToNoOther) {
  Story story;
  Fixture& match = story.play(wired(3));
  Onlookers crowd(story, match, {});
  crowd.add(crowd.ticket());
  const Player& away = *match.players[1];
  const Player& revoked = *match.players[2];
  fault::isolate(story, away.node(), 20s);
  fault::isolate(story, revoked.node(), 20s);
  // The result keeps no receipt for this one.
  give(story, match, {.kind = Kind::kReissue, .player = 2});
  for (std::uint8_t number = 1; number <= OrderHistory::kReceiptsMax + 2; ++number)
    EXPECT_TRUE(std::holds_alternative<reply::Applied>(give(story, match, {.key = {number}})));
  match.end();
  story.run_for(25s);

  const std::string& outcome = match.result().value().outcome;
  EXPECT_EQ(outcome_in(away.diaries().back()), outcome);
  EXPECT_EQ(outcome_in(match.spectators().at(0).diary), outcome);
  EXPECT_EQ(revoked.experience().closed, TW_CLOSE_REVOKED);
}

TEST(LastOrders, AreEitherSteppedOrRefusedWithoutTraceWhenTheGameBreaks) {
  int refused = 0;
  for (Duration after = 0ms; after < 300ms; after += 15ms) {
    SCOPED_TRACE(to_ms(after));
    Story story;
    MatchPlan plan = wired(2);
    plan.entrants[1].habits.late_by = -100ms;  // So an order about this player is for a tick well ahead.
    plan.fails_at = 200;
    Fixture& match = story.play(plan);
    ASSERT_TRUE(story.run_until([&] { return match.players[0]->experience().frames >= 175; }, 5s));
    story.run_for(after);
    const Reply reply = give(story, match, {.kind = Kind::kReplace, .player = 1, .name = "newcomer"});
    ASSERT_TRUE(story.run_until([&] { return match.is_settled(); }, 10s));

    const MatchResult& result = match.result().value();
    const auto* const applied = std::get_if<reply::Applied>(&reply);
    refused += std::holds_alternative<reply::Refused>(reply) ? 1 : 0;
    EXPECT_LE(applied != nullptr ? applied->tick : Tick{}, result.final_tick);
    EXPECT_EQ(result.players[1].name, applied != nullptr ? "newcomer" : "player 1");
    EXPECT_EQ(match.players[1]->experience().closed, applied != nullptr ? TW_CLOSE_REVOKED : TW_CLOSE_SAVED);
  }
  EXPECT_GT(refused, 0);
  EXPECT_LT(refused, 20);
}

}  // namespace
}  // namespace tw::sim
