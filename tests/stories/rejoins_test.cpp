// What a player cannot gain by coming and going, and what an entry relay tells whom.
#include "protocol/down.h"
#include "tests/stories/handmade.h"
#include "tests/stories/stage.h"

namespace tw::sim {
namespace {

TEST(Rejoins, FromEverNewConnectionsMakeFewEventsForTheOthers) {
  Stage stage;
  const reply::Created created = stage.create(stage.lobby(2));
  Guest opponent(stage, created.tickets[1]);
  stage.run_for(1s);
  int joins = 0;
  opponent.on_event = [&](const tw_event& event) {
    joins += event.kind == TW_EVENT_MATCH && event.match.kind == TW_MATCH_PLAYER_JOINED ? 1 : 0;
  };

  std::uint32_t generation = 0;
  std::deque<Handmade> clients;
  const Instant end = stage.timeline.now() + 5s;
  for (std::uint64_t connection = 1; stage.timeline.now() < end; ++connection) {
    Handmade& client = clients.emplace_back(stage, Hello{created.match, 0, ConnectionId{connection}},
                                            created.tickets[0].key, stage.seat(created.match, 0));
    client.on_message = [&](const down::Message& message) {
      if (const auto* const told = std::get_if<down::Standing>(&message)) generation = told->generation;
    };
    client.greet(1);
    client.say(encode(up::Message{up::Join{generation}}));
    stage.run_for(50ms);
  }
  EXPECT_GE(joins, 8);
  EXPECT_LE(joins, 8 + 2 * 5);

  // The limit only delays a client that means to stay.
  const Guest last(stage, created.tickets[0]);
  EXPECT_TRUE(stage.run_until([&] { return last.applied > 0; }, 1s));
}

/// The result may have refused inputs of an earlier client that no relay heard, under the same numbers.
TEST(Rejoins, AfterTheEndAreGivenNoTickToStamp) {
  Stage stage;
  const reply::Created created = stage.create(stage.lobby(2));
  const Guest opponent(stage, created.tickets[1]);
  stage.run_for(1s);
  fault::isolate(stage, opponent.node(), 10s, fault::From::kAll);  // The authority stays for it.
  ASSERT_TRUE(stage.saves(0, created.match));

  std::optional<down::Standing> standing;
  Handmade client(stage, Hello{created.match, 0, ConnectionId{7}}, created.tickets[0].key,
                  stage.seat(created.match, 0));
  client.on_message = [&](const down::Message& message) {
    if (const auto* const told = std::get_if<down::Standing>(&message)) standing = *told;
  };
  client.greet(1);
  client.say(encode(up::Message{up::Join{}}));
  ASSERT_TRUE(stage.run_until([&] { return standing.has_value(); }, 1s));
  EXPECT_GT(standing->first_tick, standing->due + 3600);
}

TEST(Rejoins, AJoinThatItsLeaveHasOvertakenIsNotTaken) {
  Stage stage;
  const reply::Created created = stage.create(stage.lobby(2));
  Guest opponent(stage, created.tickets[1]);
  stage.run_for(1s);
  int news = 0;
  opponent.on_event = [&](const tw_event& event) { news += event.kind == TW_EVENT_MATCH ? 1 : 0; };
  Handmade client(stage, Hello{created.match, 0, ConnectionId{7}}, created.tickets[0].key,
                  stage.seat(created.match, 0));
  client.greet(1);
  client.say(encode(up::Message{up::Leave{}}));
  stage.run_for(20ms);
  client.say(encode(up::Message{up::Join{}}));
  stage.run_for(1s);
  EXPECT_EQ(news, 0);
}

/// A relay of its ticket may have become an entry relay since. Every release takes the seats of a Route that
/// names an authority, if there are any.
TEST(AnEntryRelay, GivesAClientThatGoesDirectNothingToTakeForSeats) {
  Layout layout = region();
  layout.sites[0] = {layout.sites[0].place, 2, 1, 1};
  Story story(layout);
  Fixture& match = story.play(wired(1));
  ASSERT_TRUE(story.machines[1]->relay().entry);
  Handmade client(story, match, 0, 1);
  int routes = 0;
  client.on_message = [&](const down::Message& message) {
    const auto* const route = std::get_if<down::Route>(&message);
    if (route == nullptr || route->authority == kNoRelay) return;
    ++routes;
    EXPECT_THAT(route->seats, testing::IsEmpty());
  };
  client.greet(1);
  client.say(encode(up::Message{up::Where{}}));
  story.run_for(1s);
  EXPECT_GT(routes, 0);
}

}  // namespace
}  // namespace tw::sim
