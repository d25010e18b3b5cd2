// Matches whose homes are away, or never heard of them.
#include "control/results/homes.h"
#include "tests/stories/story.h"

namespace tw::sim {
namespace {

/// A match's seat and its home on a site may be different relays.
Layout three_pairs() {
  Layout layout = region();
  layout.sites.resize(3);
  for (Layout::Site& site : layout.sites) site.relays = 2;
  return layout;
}

/// Asks one relay, and waits for its reply.
Reply ask(Story& story, Node relay, Request request) {
  const auto reply = std::make_shared<std::optional<Reply>>();
  story.machines[relay]->ask(std::move(request), [reply](const Reply& given) { *reply = given; });
  EXPECT_TRUE(story.run_until([&] { return reply->has_value(); }, 5s));
  return reply->value_or(reply::Unavailable{});
}

bool is_reported_lost(Story& story, const MatchId& match) {
  const Reply reply = ask(story, 0, request::Endings{});
  return std::ranges::any_of(std::get<reply::Endings>(reply).endings, [&](const MatchEnding& ending) {
    return ending.match == match && ending.presumed_lost;
  });
}

TEST(Drain, EndsWithItsMatchThoughTheHomesHaveLeft) {
  for (std::uint64_t seed = 1; seed <= 24; ++seed) {
    SCOPED_TRACE(seed);
    Story story(three_pairs(), seed);
    Fixture& match = story.play(wired(2));
    const auto spared_site = static_cast<SiteIndex>(seed % 3);
    for (const auto& machine : story.machines) {
      if (machine->relay().site != spared_site) fault::drain(story, machine->node(), kForGood);
    }
    story.run_for(4s);
    match.end();
    EXPECT_TRUE(
        story.run_until([&] { return std::ranges::none_of(story.machines, &Machine::is_draining); }, 12s));
    EXPECT_GE(story.sites_that_stored(match.id()), 2);
    story.conclude();
    EXPECT_TRUE(match.result());
  }
}

TEST(Result, ThatNoHomeTookOutlivesEverySeat) {
  int homeless = 0;
  for (std::uint64_t seed = 1; seed <= 24; ++seed) {
    SCOPED_TRACE(seed);
    Story story(three_pairs(), seed);
    Fixture& match = story.play(wired(2));
    const std::vector<RelayId> seats = match.roll().newest().seats;
    const Homes homes(*story.mesh);
    if (std::ranges::any_of(seats, [&](RelayId seat) { return homes.includes(slot_of(match.id()), seat); }))
      continue;
    ++homeless;
    ask(story, match.authority(), request::End{match.id()});
    for (const RelayId home : homes.of(match.id())) fault::crash(story, node_of(home), kForGood);
    story.run_for(9s);
    for (const RelayId seat : seats) fault::crash(story, node_of(seat), kForGood);
    story.heal();
    story.run_for(3s);
    EXPECT_TRUE(std::holds_alternative<reply::Saved>(ask(story, 0, request::ReadResult{match.id()})));
    story.run_for(30s);
    for (const RelayId seat : seats)
      EXPECT_THAT(story.machines[node_of(seat)]->disk.copies(), testing::IsEmpty());
    story.conclude();
  }
  EXPECT_GT(homeless, 0);
}

TEST(Feed, ReportsALostMatchThatOnlyAnOrphanKnowsOf) {
  int unknown = 0;
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    SCOPED_TRACE(seed);
    Story story(three_pairs(), seed);
    const MatchId id = story.play(wired(2)).id();
    const Node orphan = node_of(story.roll(id).newest().seats[1]);
    if (Homes(*story.mesh).includes(slot_of(id), story.machines[orphan]->relay().id)) continue;
    ++unknown;
    for (const auto& machine : story.machines) {
      if (machine->node() != orphan) fault::crash(story, machine->node(), 1s, fault::Disk::kEmpty);
    }
    story.run_for(22s);
    EXPECT_TRUE(is_reported_lost(story, id));
  }
  EXPECT_GT(unknown, 0);
}

TEST(Feed, ReportsALostMatchThatWasBornInAPartition) {
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    SCOPED_TRACE(seed);
    Story story(three_pairs(), seed);
    const NodeSet firsts = 0b010101;
    fault::partition(story, firsts, kForGood);
    story.run_for(1s);
    const MatchId id = story.play(wired(2)).id();
    const auto knows = [&](const auto& machine) { return machine->disk.unfinished().contains(id); };
    EXPECT_GE(std::ranges::count_if(story.machines, knows), 2);
    for (const auto& machine : story.machines) fault::crash(story, machine->node(), 1s);
    story.heal();
    story.run_for(20s);
    EXPECT_TRUE(is_reported_lost(story, id));
  }
}

TEST(Result, IsNotCalledRunningByAnAuthorityThatSleptThroughItsEnd) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(seed);
    Story story(region(), seed);
    Fixture& match = story.play(wired(2));
    const Node sleeper = match.authority();
    fault::pause_inside(story, sleeper, 5s, false);
    if (seed % 2 == 0) {
      story.distrust_lease(sleeper, 4800ms);
      story.timeline.after(100ms,
                           [&] { story.machines[sleeper]->clock.stand_still(story.timeline.now(), 4700ms); });
    }
    story.timeline.after(100ms, [&] { fault::isolate(story, sleeper, kForGood); });
    story.timeline.after(1s, [&] { match.end(); });
    std::optional<Reply> reply;
    story.timeline.after(4900ms, [&] {
      EXPECT_TRUE(match.result());
      story.machines[sleeper]->ask(request::ReadResult{match.id()},
                                   [&](const Reply& given) { reply = given; });
    });
    story.run_for(9s);
    EXPECT_TRUE(reply && std::holds_alternative<reply::Unavailable>(*reply));
    story.conclude();
  }
}

}  // namespace
}  // namespace tw::sim
