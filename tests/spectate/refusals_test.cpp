// The relays nearest to a spectator may be unable to show the match.
#include "lab/sim/onlooker.h"
#include "spectate/tickets.h"
#include "tests/stories/handmade.h"

namespace tw::sim {
namespace {

/// The sites after the region's are far from it. Node 1 is an entry relay at site "a".
Layout with_far_sites(int count) {
  Layout layout = region();
  layout.sites.resize(3);
  layout.sites[0] = {layout.sites[0].place, 2, 1, 1};
  for (int site = 0; site < count; ++site) layout.sites.push_back({{60.0 + site, 0}});
  return layout;
}

MatchPlan limited_to_the_region() {
  MatchPlan plan = wired(1);
  plan.sites = {"a", "b", "c"};
  return plan;
}

TEST(Refusals, ASpectatorGetsPastAnyNumberWithNoSeatToTurnTo) {
  for (const int refusing : {3, 18}) {
    SCOPED_TRACE(refusing);
    Story story(with_far_sites(refusing));
    Fixture& match = story.play(limited_to_the_region());
    Onlookers crowd(story, match, {70, 0});
    const auto file = std::make_shared<Mesh>(*story.mesh);
    const std::vector<RelayId> seats = match.roll().newest().seats;
    for (Relay& relay : file->relays) relay.is_private = std::ranges::count(seats, relay.id) != 0;
    for (const auto& machine : story.machines) machine->reload(file);
    const Ticket ticket = spectate::issue_ticket(*file, match.id(), {}, seats);
    const Onlookers::One& one = crowd.add(ticket);
    EXPECT_TRUE(story.run_until([&] { return one.states > 0; }, 2s + refusing * 1s));
    EXPECT_EQ(one.relay(), 1);
    story.conclude();
  }
}

/// The libraries up to 0.4 would choose it again and again, for being the nearest.
TEST(Refusals, ARelayOutsideTheSitesStaysOutOfThatTicketsSearchForAWhile) {
  constexpr Node kOutside = 4;
  Story story(with_far_sites(1));
  Fixture& match = story.play(limited_to_the_region());
  const Onlookers crowd(story, match, {});
  const Ticket ticket = crowd.ticket();
  const Ticket other = crowd.ticket(1);
  Handmade watcher(story, {ticket.match, kSpectatorPlayer, ticket.pass}, ticket.key, kOutside);
  Handmade scout(story, {ticket.match, kScoutPlayer, ticket.pass}, ticket.key, kOutside);
  Handmade other_scout(story, {other.match, kScoutPlayer, other.pass}, other.key, kOutside);
  const auto is_answered = [&](Handmade& client) {
    client.datagrams_received = 0;
    client.greet(1);
    story.run_for(200ms);
    return client.datagrams_received > 0;
  };
  EXPECT_TRUE(is_answered(scout));
  ASSERT_TRUE(is_answered(watcher));
  for (int turn = 0; turn < 5; ++turn) {
    watcher.say(encode(watch::Message{watch::Watch{.sources = ticket.sources}}));
    story.run_for(watch::kWatchPeriod);
  }
  EXPECT_FALSE(is_answered(scout));
  EXPECT_TRUE(is_answered(other_scout));
  story.run_for(kLinkIdleMax + 2s);
  EXPECT_TRUE(is_answered(scout));
}

TEST(Refusals, ASpectatorSoonGetsPastEveryRelayOfASiteThatIsCutOff) {
  constexpr Place kFar{60, 0};
  constexpr Node kFirstThere = 3;
  Layout layout = region();
  layout.sites.resize(3);
  layout.sites.push_back({kFar, 4, 1, 1});
  Story story(layout);
  Fixture& match = story.play(wired(1));
  Onlookers crowd(story, match, kFar);
  const Onlookers::One& one = crowd.add(crowd.ticket());
  story.run_for(20s);
  ASSERT_GE(one.relay(), kFirstThere);
  fault::partition(story, NodeSet{0b1111} << kFirstThere, 20s);
  story.run_for(1s);
  const Onlookers::One& newcomer = crowd.add(crowd.ticket());
  EXPECT_TRUE(story.run_until([&] { return newcomer.states > 0; }, 3s));
  story.run_for(15s);
  EXPECT_LT(one.relay(), kFirstThere);
  EXPECT_LT(to_ms(one.longest_wait), 4000);
  story.conclude();
}

TEST(Refusals, ASpectatorSoonGetsPastTwoSitesThatAreCutOffTogether) {
  constexpr Place kFar{60, 0};
  constexpr Node kFirstThere = 3;
  Layout layout = region();
  layout.sites.resize(3);
  layout.sites.push_back({kFar, 2});
  layout.sites.push_back({{62, 0}, 2});
  Story story(layout);
  Fixture& match = story.play(wired(1));
  Onlookers crowd(story, match, kFar);
  const Onlookers::One& one = crowd.add(crowd.ticket());
  story.run_for(5s);
  ASSERT_GE(one.relay(), kFirstThere);
  fault::partition(story, NodeSet{0b1111} << kFirstThere, 15s);
  story.run_for(12s);
  EXPECT_LT(one.relay(), kFirstThere);
  EXPECT_LT(to_ms(one.longest_wait), 6000);
  story.conclude();
}

TEST(Refusals, ASpectatorSoonLeavesAnAuthorityWhoseTrunksAreCut) {
  Story story;
  Fixture& match = story.play(wired(1));
  const Node authority = match.authority();
  Onlookers crowd(story, match, story.place_of(authority));
  const Onlookers::One& one = crowd.add(crowd.ticket());
  story.run_for(2s);
  ASSERT_EQ(one.relay(), authority);
  fault::isolate(story, authority, 15s, fault::From::kRelays);
  story.run_for(10s);
  EXPECT_NE(one.relay(), authority);
  EXPECT_LT(to_ms(one.longest_wait), 3000);
  story.conclude();
}

}  // namespace
}  // namespace tw::sim
