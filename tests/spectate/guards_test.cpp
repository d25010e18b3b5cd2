// What a ticket holder cannot do with a client of its own making, and what the checker would catch.
#include "lab/sim/onlooker.h"
#include "protocol/input_coding.h"
#include "tests/stories/handmade.h"

namespace tw::sim {
namespace {

using testing::Contains;
using testing::HasSubstr;

class Guards : public testing::Test {
 protected:
  Story story_;
  Fixture& match_ = story_.play(wired(2));
  Onlookers crowd_{story_, match_, {}};
};

TEST_F(Guards, AnUnprovenAddressGetsNoMoreThanItSent) {
  Handmade client(story_, match_, crowd_.ticket());
  client.greet(1);
  client.greet(2);
  for (int turn = 0; turn < 20; ++turn) {
    client.speak_from(turn == 0 ? 1 : 3);
    client.watch();
    story_.run_for(200ms);
  }
  EXPECT_GT(client.received[1], client.sent[1]);
  for (const std::uint16_t port : std::array<std::uint16_t, 2>{2, 3}) {
    EXPECT_GT(client.received[port], 0U);
    EXPECT_LE(client.received[port], client.sent[port]);
  }
}

TEST_F(Guards, NothingThatAPlayerMaySayReachesTheMatch) {
  Handmade client(story_, match_, crowd_.ticket(0, {TW_SCOPE_PLAYER, 0}));
  client.greet(1);
  const std::size_t welcomed = client.received[1];
  Bytes run;
  {
    Writer writer(run);
    write_input(writer, {}, {{200}, IfLate::kMove, {1, {1}}});
  }
  for (const up::Message& message : std::initializer_list<up::Message>{
           up::Join{1}, up::Inputs{.primary = true, .run = run}, up::Command{{}, run}, up::Leave{}}) {
    client.say(encode(message));
  }
  story_.expect_smooth_play(*match_.players[0]);
  EXPECT_EQ(client.received[1], welcomed);
  EXPECT_EQ(story_.loads().at(match_.authority()).counters.spectating.dropped, 4U);
  story_.conclude();
}

TEST_F(Guards, OneTicketHasAFewLinksAndEachARate) {
  Handmade client(story_, match_, crowd_.ticket());
  for (std::uint16_t port = 1; port <= 12; ++port) {
    client.greet(port);
    client.watch(port);
  }
  EXPECT_EQ(story_.loads().at(match_.authority()).counters.spectating.spectators, kLinksPerPlayerMax);
  for (int flood = 0; flood < 200; ++flood) client.watch(12);
  EXPECT_GE(story_.loads().at(match_.authority()).counters.spectating.dropped, 170U);
}

TEST_F(Guards, OneTicketsHellosLeaveRoomForAnothers) {
  Handmade flooder(story_, match_, crowd_.ticket());
  Ticket other = crowd_.ticket(1);
  Handmade honest(story_, match_, other);
  story_.machines[match_.authority()]->work_per_reading = 100us;
  for (int turn = 0; turn < 400; ++turn) {
    flooder.flood(50);
    story_.run_for(1ms);
  }
  honest.greet(1);
  story_.run_for(500ms);
  EXPECT_EQ(honest.datagrams_received, 1);
}

TEST(SiteLimit, KeepsTheReplayOffOtherSitesAndTheSpectatorFindsOneThatMay) {
  Layout layout = region();
  for (const double x : {60, 62, 64, 66, 68, 70}) layout.sites.push_back({{x, 0}});
  Story story(layout);
  MatchPlan plan = wired(2);
  plan.sites = {"a", "b", "c"};
  Fixture& match = story.play(plan);
  Onlookers crowd(story, match, {70, 0});
  const Onlookers::One& one = crowd.add(crowd.ticket());
  ASSERT_TRUE(story.run_until([&] { return one.states > 0; }, 3s));
  EXPECT_LT(one.relay(), 3);
  story.conclude();
}

/// What the checker says of a real story, once a spectator's diary has been spoilt.
std::vector<std::string> findings_after(
    const std::function<void(history::Watching&, std::vector<history::Entry>&)>& spoil) {
  Layout layout = region();
  layout.rules.view_scope = TW_SCOPE_TEAM;
  World world(layout, 1);
  world.run_for(1s);
  Fixture& match = world.host(wired(2));
  world.run_for(1s);
  Onlookers crowd(world, match, {});
  Onlookers::One& one = crowd.add(crowd.ticket(0, {TW_SCOPE_TEAM, 0}));
  world.run_for(5s);
  one.frozen = true;

  history::Watching& watching = match.spectators().at(0);
  std::vector<history::Entry> entries;
  std::vector<Instant> times;
  std::exchange(watching.diary, {}).read([&](Instant at, const history::Entry& entry) {
    times.push_back(at);
    entries.push_back(entry);
  });
  spoil(watching, entries);
  for (std::size_t line = 0; line < entries.size(); ++line) watching.diary.write(times[line], entries[line]);
  world.conclude();
  return world.failures.lines();
}

template <class Kind>
history::Entry& first(std::vector<history::Entry>& entries) {
  return *std::ranges::find_if(
      entries, [](const history::Entry& entry) { return std::holds_alternative<Kind>(entry); });
}

TEST(SpectatorCheck, CatchesEachWayOfBeingShownTheWrongThing) {
  using namespace history;
  EXPECT_THAT(findings_after([](auto&, auto&) {}), testing::IsEmpty());
  EXPECT_THAT(
      findings_after([](auto&, auto& entries) { ++std::get<Confirmed>(first<Confirmed>(entries)).view; }),
      Contains(HasSubstr("spectator 0 saw tick")));
  EXPECT_THAT(findings_after([](auto&, auto& entries) { entries.back() = first<Confirmed>(entries); }),
              Contains(HasSubstr("spectator 0 got tick")));
  EXPECT_THAT(findings_after([](auto&, auto& entries) { first<Announced>(entries) = Joined{}; }),
              Contains(HasSubstr("without a gap")));
  EXPECT_THAT(findings_after([](auto&, auto& entries) { entries.back() = first<Announced>(entries); }),
              Contains(HasSubstr("again")));
  EXPECT_THAT(findings_after([](Watching& watching, auto&) { watching.delay_s = 1; }),
              Contains(HasSubstr("has a delay of 1 s")));
  EXPECT_THAT(findings_after([](Watching& watching, auto&) { watching.audience.index = 1; }),
              Contains(HasSubstr("spectator 0 saw tick")));
  EXPECT_THAT(findings_after([](Watching& watching, auto&) { watching.audience = {}; }),
              Contains(HasSubstr("not public")));
}

}  // namespace
}  // namespace tw::sim
