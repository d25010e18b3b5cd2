// What a client has been given by the time that it closes as saved. Concluding a story checks that it has had
// every verdict, and every event or a gap, and that each verdict and the outcome are true.
#include "lab/sim/onlooker.h"
#include "tests/stories/story.h"

namespace tw::sim {
namespace {

constexpr Quirks kTalkative{.events_per_tick = 1};

bool await_close(Story& story, const Player& player, Duration limit) {
  return story.run_until([&] { return player.experience().closed.has_value(); }, limit);
}

TEST(Closing, APlayerWhoseLineIsDarkAcrossTheEndStillGetsAllOfIt) {
  const QuirkyGame game(kTalkative);
  for (const fault::Way way : {fault::Way::kBoth, fault::Way::kInOnly}) {
    for (const Duration dark : {1000ms, 2000ms, 4000ms}) {
      SCOPED_TRACE(to_ms(dark));
      Story story;
      Fixture& match = story.play(wired(2));
      const Player& player = *match.players[1];
      fault::isolate(story, player.node(), dark, fault::From::kAll, way);
      story.run_for(300ms);
      match.end();
      EXPECT_TRUE(await_close(story, player, dark + 2s));
      story.conclude();
      EXPECT_TRUE(player.experience().saw_final);
      EXPECT_EQ(player.experience().gaps, 0U);
      EXPECT_EQ(player.experience().game_events, match.result().value().final_tick.value);
    }
  }
}

TEST(Closing, TheResultGivesTheLastVerdictsAndAGapOnceTheSeatsHaveGone) {
  const QuirkyGame game(kTalkative);
  Story story;
  MatchPlan plan = wired(2);
  plan.entrants[1].habits = {.late_by = 40ms, .move_share = 0.5, .stray_share = 0.3};
  Fixture& match = story.play(plan);
  Player& player = *match.players[1];
  fault::isolate(story, player.node(), 40s, fault::From::kAll, fault::Way::kInOnly);
  story.run_for(50ms);
  player.command(bytes_of("applied"));
  player.command(bytes_of("never sent"));
  story.run_for(400ms);
  match.end();
  const std::uint32_t on_tick = player.experience().on_tick;
  EXPECT_TRUE(await_close(story, player, 45s));
  EXPECT_EQ(player.experience().closed, TW_CLOSE_SAVED);
  EXPECT_FALSE(player.experience().saw_final);
  EXPECT_EQ(player.experience().gaps, 1U);
  EXPECT_GT(player.experience().on_tick, on_tick);
  story.conclude();
}

TEST(Closing, HidesNothingWhenTheAuthorityDiesOnceTheMatchIsSaved) {
  const QuirkyGame game(kTalkative);
  Story story;
  Fixture& match = story.play(wired(2));
  const Player& player = *match.players[1];
  fault::isolate(story, player.node(), 1500ms, fault::From::kAll, fault::Way::kInOnly);
  story.run_for(300ms);
  match.end();
  ASSERT_TRUE(await_close(story, *match.players[0], 1s));
  fault::crash(story, match.authority(), kForGood);
  EXPECT_TRUE(await_close(story, player, 6s));
  EXPECT_EQ(player.experience().closed, TW_CLOSE_SAVED);
  story.conclude();
}

TEST(Closing, APlayerWhoAskedForFewFramesHearsOfTheResultAtOnce) {
  for (const std::uint32_t frames_per_s : {30, 15, 10}) {
    for (Duration after = 0ms; after < 100ms; after += 17ms) {
      Story story;
      Fixture& match = story.play(wired(1));
      story.run_for(after);
      match.players[0]->set_frame_rate(frames_per_s);
      story.run_for(500ms - after);
      match.end();
      EXPECT_TRUE(await_close(story, *match.players[0], 800ms)) << frames_per_s << " " << to_ms(after);
    }
  }
}

TEST(Closing, ASpectatorWhoseShowWasLostWithItsKeepersIsToldOfTheGap) {
  const QuirkyGame game(kTalkative);
  Layout layout = region();
  layout.sites.push_back({{90, 0}});
  Story story(layout);
  Fixture& match = story.play(wired(1));
  Onlookers crowd(story, match, {88, 0});
  const Onlookers::One& one = crowd.add(crowd.ticket(10));
  story.run_for(6s);
  const std::vector<RelayId> seats = match.roll().newest().seats;
  match.end();
  ASSERT_TRUE(story.run_until([&] { return one.states > 10; }, 10s));
  for (const RelayId seat : seats) {
    fault::crash(story, node_of(seat), 100ms);
    story.run_for(700ms);
  }
  const std::uint32_t gaps = one.gaps;
  EXPECT_TRUE(story.run_until([&] { return one.closed.has_value(); }, 20s));
  EXPECT_FALSE(one.saw_final);
  EXPECT_EQ(one.gaps, gaps + 1);
  story.conclude();
}

}  // namespace
}  // namespace tw::sim
