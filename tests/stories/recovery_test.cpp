// What kept frames or traffic from returning to normal once every fault had ended.
#include "tests/stories/stage.h"

namespace tw::sim {
namespace {

// It answers probes by itself, so for a while the way through it seems the shortest to its successor.
TEST(Recovery, PlayersDoNotGoByWayOfADeposedAuthority) {
  Story story({.sites = {{{0, 0}}, {{30, 0}}, {{30, 4}}}, .backbone = {.jitter = 200us}});
  MatchPlan plan = wired(2);
  plan.entrants[0].place = {0, 0};
  plan.entrants[1].place = {27, 0};
  Fixture& match = story.play(plan);
  const Node deposed = match.authority();
  fault::isolate(story, deposed, 2s, fault::From::kRelays);
  story.run_for(3s);
  ASSERT_NE(match.authority(), deposed);
  const tw_client_stats stats = match.players[0]->stats();
  EXPECT_EQ(stats.via_relay, stats.authority);
}

// Each frame is two datagrams, and so 4% of them should be lost.
TEST(Recovery, PlayersBehindOneEntryDoNotLoseTheirFramesTogether) {
  Layout layout{.sites = {{{0, 0}, 2, 1, 1}, {{0, 10}}, {{8, 8}}}, .backbone = {.loss_pct = 2}};
  layout.rules = {.tick_rate = 30, .view_scope = TW_SCOPE_PLAYER, .ballast_bytes = 2500};
  layout.rules.players_max = 16;
  Story story(layout);
  MatchPlan plan = wired(16);
  plan.entries = {"a"};
  plan.entrants[1].habits.late_by = 135ms;
  const Player& player = *story.play(plan).players[0];
  EXPECT_GE(story.during(5s, player).frames, 120U);
}

// The match moves meanwhile, so what was known of the way through that entry no longer counts.
TEST(Recovery, APlayerReturnsToItsNearestEntry) {
  constexpr Node kNearestEntry = 1;
  Story story({.sites = {{{0, 0}, 2, 1, 1}, {{100, 0}, 2, 1, 1}, {{0, 10}}, {{8, 8}}}});
  MatchPlan plan = wired(1);
  plan.entries = {"a"};
  Fixture& match = story.play(plan);
  fault::crash(story, kNearestEntry, 3s);
  fault::crash(story, match.authority(), kForGood);
  story.run_for(10s);
  EXPECT_EQ(node_of(static_cast<RelayId>(match.players[0]->stats().via_relay)), kNearestEntry);
}

}  // namespace
}  // namespace tw::sim
