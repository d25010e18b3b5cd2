// Joins, orders and commands that meet each other, or the end of a match.
#include "tests/stories/stage.h"

namespace tw::sim {
namespace {

const Visitor::Line kDistant{.access = {.delay = 250ms}};

TEST(Rejoining, AClientThatLostTheAnswerToItsJoinDoesNotOustItsSuccessor) {
  Stage stage;
  const reply::Created created = stage.create(stage.lobby(2));
  Guest onlooker(stage, created.tickets[1]);
  stage.run_for(1s);
  bool joined = false;
  onlooker.on_event = [&](const tw_event& event) {
    joined |= event.kind == TW_EVENT_MATCH && event.match.kind == TW_MATCH_PLAYER_JOINED;
  };
  // The others hear of its join while the answer is still on its way.
  Guest older(stage, created.tickets[0], kDistant);
  ASSERT_TRUE(stage.run_until([&] { return joined; }, 5s));
  older.runs = false;
  ASSERT_EQ(older.frames + older.submitted, 0U);
  const Guest newer(stage, created.tickets[0]);
  stage.run_for(2s);
  ASSERT_GT(newer.applied, 0U);
  older.runs = true;
  stage.run_for(5s);
  EXPECT_EQ(newer.closed, std::nullopt);
  EXPECT_EQ(older.closed, TW_CLOSE_REPLACED);
}

TEST(Leaving, WhileStillJoiningIsToldToTheMatch) {
  Stage stage;
  const reply::Created created = stage.create(stage.lobby(2));
  Guest onlooker(stage, created.tickets[1]);
  stage.run_for(1s);
  std::vector<int> news;
  onlooker.on_event = [&](const tw_event& event) {
    if (event.kind == TW_EVENT_MATCH) news.push_back(event.match.kind);
  };
  const Guest guest(stage, created.tickets[0], kDistant);
  ASSERT_TRUE(stage.run_until([&] { return !news.empty(); }, 5s));
  ASSERT_EQ(guest.frames + guest.submitted, 0U);
  tw_client_leave(guest.client());
  stage.run_for(8s);
  ASSERT_EQ(guest.closed, TW_CLOSE_LEFT);
  EXPECT_THAT(news, testing::ElementsAre(TW_MATCH_PLAYER_JOINED, TW_MATCH_PLAYER_LEFT));
}

TEST(Leaving, WhileStillJoiningIsToldThoughTheGameStallsBeforeOrAfter) {
  for (const bool stalls_first : {true, false}) {
    SCOPED_TRACE(stalls_first);
    Stage stage;
    const reply::Created created = stage.create(stage.lobby(2));
    Guest onlooker(stage, created.tickets[1]);
    stage.run_for(1s);
    std::vector<int> news;
    onlooker.on_event = [&](const tw_event& event) {
      if (event.kind == TW_EVENT_MATCH) news.push_back(event.match.kind);
    };
    Guest guest(stage, created.tickets[0], kDistant);
    ASSERT_TRUE(stage.run_until([&] { return !news.empty(); }, 5s));
    guest.runs = false;
    ASSERT_EQ(guest.frames + guest.submitted, 0U);
    if (!stalls_first) tw_client_leave(guest.client());
    stage.run_for(2500ms);
    if (stalls_first) tw_client_leave(guest.client());
    guest.runs = true;
    stage.run_for(8s);
    EXPECT_EQ(guest.closed, TW_CLOSE_LEFT);
    EXPECT_THAT(news, testing::ElementsAre(TW_MATCH_PLAYER_JOINED, TW_MATCH_PLAYER_LEFT));
  }
}

TEST(LaterSpectators, StartAtOnceThoughTheFirstHadAShorterDelay) {
  Stage stage;
  const MatchId match = stage.open(stage.lobby(1));
  const Viewer live(stage, match);
  stage.run_for(20s);
  ASSERT_GT(live.states, 0U);
  const Viewer delayed(stage, match, {}, 15);
  stage.run_for(2s);
  EXPECT_GT(delayed.states, 0U);
  stage.run_for(15s);
  EXPECT_GT(delayed.states, 0U);
}

TEST(QueuedCommands, AreAllAnsweredThoughTheMatchEnds) {
  Stage stage;
  const reply::Created created = stage.create(stage.lobby(1));
  Guest guest(stage, created.tickets[0], kDistant);
  ASSERT_TRUE(stage.run_until([&] { return guest.states > 0; }, 10s));
  int answered = 0;
  guest.on_event = [&](const tw_event& event) { answered += event.kind == TW_EVENT_COMMAND ? 1 : 0; };
  for (int count = 0; count < TW_OPEN_COMMANDS_MAX; ++count)
    ASSERT_EQ(tw_client_command(guest.client(), "buy", 3, nullptr), TW_SUBMITTED);
  ASSERT_TRUE(stage.saves(0, created.match));
  stage.run_for(15s);
  ASSERT_EQ(guest.closed, TW_CLOSE_SAVED);
  EXPECT_EQ(answered, TW_OPEN_COMMANDS_MAX);
}

}  // namespace
}  // namespace tw::sim
