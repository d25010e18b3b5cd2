// What the backend's orders mean for the end of a match. The checker replays no orders, so these stories are
// not concluded.
#include "lab/sim/onlooker.h"
#include "tests/stories/stage.h"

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

constexpr std::uint32_t kOverAt = 150;

/// Gives the order at each tick around the game's end, and returns the last tick for which it was confirmed.
/// Player 1 is silent and holds the seal back, so the end is found a window after it came.
Tick last_confirmed_around_the_end(Kind kind, PlayerIndex player) {
  int refused = 0;
  Tick last;
  for (std::uint32_t head = kOverAt - 15; head < kOverAt + 15; ++head) {
    SCOPED_TRACE(head);
    Stage stage;
    const reply::Created created = stage.create(stage.lobby(2, {.over_at = kOverAt}));
    const Guest& active = stage.guests.emplace_back(stage, created.tickets[0]);
    stage.guests.emplace_back(stage, created.tickets[1]).submits = false;
    EXPECT_TRUE(stage.run_until([&] { return active.head >= head || active.closed; }, 10s));
    const Node via = node_of(created.seats[1].id);
    const request::Order order{created.match,
                               {.key = {1}, .kind = kind, .player = player, .name = "newcomer"}};
    std::optional<Reply> first;
    stage.machines[via]->ask(order, [&](const Reply& given) { first = given; });
    stage.run_for(60ms);
    if (head % 2 == 0) fault::crash(stage, node_of(created.seats[0].id), kForGood);
    stage.run_for(8s);

    const auto* const applied = std::get_if<reply::Applied>(&first.value());
    refused += std::holds_alternative<reply::Refused>(*first) ? 1 : 0;
    const MatchResult result =
        std::get<reply::Saved>(stage.ask(via, request::ReadResult{created.match})).result;
    const bool revoked = applied != nullptr && kind != Kind::kCommand;
    if (applied != nullptr) last = std::max(last, applied->tick);
    EXPECT_EQ(result.players[player].name == "newcomer", revoked && kind == Kind::kReplace);
    EXPECT_EQ(result.players[player].figures.disconnects, revoked && kind == Kind::kReissue ? 1U : 0U);
    EXPECT_EQ(stage.guests[player].closed, revoked ? TW_CLOSE_REVOKED : TW_CLOSE_SAVED);
    EXPECT_EQ(std::holds_alternative<reply::Applied>(stage.ask(via, order)), applied != nullptr);
  }
  EXPECT_GT(refused, 0);
  EXPECT_LT(refused, 30);
  return last;
}

TEST(LastOrders, ACommandReachesTheGameBeforeItIsOverOrIsRefused) {
  EXPECT_LE(last_confirmed_around_the_end(Kind::kCommand, 0), Tick{kOverAt});
}

TEST(LastOrders, ASilentPlayerIsReplacedBeforeTheGameIsOverOrNotAtAll) {
  EXPECT_LE(last_confirmed_around_the_end(Kind::kReplace, 1), Tick{kOverAt});
}

TEST(LastOrders, OneAboutAnActivePlayerComesBeforeTheEndOrLeavesNoTrace) {
  for (const Kind kind : {Kind::kReplace, Kind::kReissue})
    EXPECT_LE(last_confirmed_around_the_end(kind, 0), Tick{kOverAt});
}

/// The order stops its player's frames, and the fault takes it back.
TEST(WithdrawnOrders, HideNoCorrectionFromThePlayerWhoStays) {
  constexpr std::uint32_t kFailsAt = 240;
  for (Duration before{}; before < 60ms; before += 5ms) {
    Stage stage;
    stage.game_trusted = false;
    const reply::Created created = stage.create(stage.lobby(3, {.fails_at = kFailsAt}));
    const Guest late(stage, created.tickets[0], {}, 100ms);
    std::array<std::map<std::uint32_t, std::uint32_t>, 2> corrections;
    for (std::size_t index = 0; index < corrections.size(); ++index) {
      stage.guests.emplace_back(stage, created.tickets[index + 1]).on_event = [&,
                                                                               index](const tw_event& event) {
        if (event.kind == TW_EVENT_FRAME) corrections[index][event.frame.number] = event.frame.corrected_from;
      };
    }
    ASSERT_TRUE(stage.run_until([&] { return stage.guests[0].head >= kFailsAt - 5; }, 10s));
    stage.run_for(before);
    stage.ask(stage.seat(created.match, 0),
              request::Order{created.match, {.key = {1}, .kind = BackendOrder::Kind::kReissue, .player = 2}});
    stage.run_for(1s);
    const auto& [bystander, ordered] = corrections;
    for (const auto& [number, from] : ordered) {
      const bool comparable =
          ordered.contains(number - 1) && bystander.contains(number - 1) && bystander.contains(number);
      if (comparable) {
        EXPECT_EQ(from, bystander.at(number)) << "frame " << number << ", " << to_ms(before) << " ms";
      }
    }
  }
}

}  // namespace
}  // namespace tw::sim
