// Spectators on long or uneven lines, in slow loops, and at a relay that loses its game's process.
#include "lab/sim/fallible_host.h"
#include "lab/sim/onlooker.h"
#include "spectate/scene_encoder.h"
#include "tests/base/known_bug.h"
#include "tests/match/summing_game.h"
#include "tests/stories/story.h"

namespace tw::sim {
namespace {

TEST(ASpectator, StartsThoughItsRoundTripIsOverASecond) {
  Story story;
  Fixture& match = story.play(wired(2));
  Onlookers near(story, match, {}, {.delay = 200ms});
  Onlookers far(story, match, {}, {.delay = 600ms});
  for (Onlookers* const crowd : {&near, &far}) crowd->add(crowd->ticket());
  story.run_for(15s);
  ASSERT_GT(near.all[0].states, 0U);
  EXPECT_GT(far.all[0].states, 0U);
}

TEST(ASpectator, IsNotFrozenByJitterOnTrunksThatHaveRoom) {
  Duration longest{};
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    Layout layout = region();
    layout.sites.resize(4);
    Story story(layout, seed);
    Fixture& match = story.play(wired(2));
    Onlookers crowd(story, match, {});
    const Onlookers::One& one = crowd.add(crowd.ticket());
    story.run_for(2s);
    for (const bool on : {true, false, true, false}) {
      for (Node from = 0; from < 4; ++from) {
        for (Node to = 0; to < 4; ++to) {
          if (from != to) story.network.degrade(from, to, {.delay = 5ms, .jitter = 55ms}, on);
        }
      }
      story.run_for(4s);
    }
    ASSERT_LT(match.players[0]->experience().longest_gap, 1s);
    longest = std::max({longest, one.longest_wait, story.timeline.now() - one.state_at});
  }
  EXPECT_LT(to_ms(longest), 1000);
}

TEST(ASpectator, F728NorByADelayThatWandersAndKeepsTheirOrder) {
  Layout layout = region();
  layout.sites.resize(3);
  Story story(layout);
  Onlookers crowd(story, story.play(wired(2)), {});
  const Onlookers::One& one = crowd.add(crowd.ticket());
  story.run_for(2s);
  for (int step = 0; step < 2000; ++step, story.run_for(2ms)) {
    for (const Node other : {Node{1}, Node{2}})
      story.network.degrade(0, other, {.delay = 20ms + std::abs(step % 100 - 50) * 1ms}, true);
  }
  EXPECT_LT(to_ms(std::max(one.longest_wait, story.timeline.now() - one.state_at)), 1000);
}

/// The longest wait of any of 24 spectators at four relays, while the trunks' delay wanders for 8 s.
Duration longest_wait_as_delay_wanders(std::uint32_t ballast_bytes) {
  Layout layout = region();
  layout.sites.resize(4);
  layout.rules.ballast_bytes = ballast_bytes;
  Story story(layout);
  Fixture& match = story.play(wired(2));
  std::deque<Onlookers> crowds;
  for (Node relay = 0; relay < 4; ++relay) {
    Onlookers& crowd = crowds.emplace_back(story, match, story.place_of(relay));
    for (int count = 0; count < 6; ++count) crowd.add(crowd.ticket());
  }
  story.run_for(2s);
  const auto degrade = [&](Duration delay, bool on) {
    for (Node from = 0; from < 4; ++from) {
      for (Node to = 0; to < 4; ++to) {
        if (from != to) story.network.degrade(from, to, {.delay = delay}, on);
      }
    }
  };
  for (int step = 0; step < 1600; ++step) {
    const Duration delay = 54ms - std::abs(step % 200 - 100) * 540us;
    degrade(delay, true);
    story.run_for(5ms);
    degrade(delay, false);
  }
  Duration longest{};
  for (const Onlookers& crowd : crowds) {
    for (const Onlookers::One& one : crowd.all)
      longest = std::max({longest, one.longest_wait, story.timeline.now() - one.state_at});
  }
  return longest;
}

TEST(Spectators, F1205AreNotSentFromRelayToRelayByADelayThatWanders) {
  EXPECT_LT(to_ms(longest_wait_as_delay_wanders(200)), 2500);
}

TEST(Spectators, F1210GetEvenLargeViewsWhileADelayWanders) {
  const Duration longest = longest_wait_as_delay_wanders(4000);
  KNOWN_BUG("F1210") EXPECT_LT(to_ms(longest), 2500);
}

TEST(Spectators, StillLeaveTheOneRelayWhoseLinkIsTooNarrowForThem) {
  Layout layout = region();
  layout.rules.ballast_bytes = 200;
  Story story(layout);
  Fixture& match = story.play(wired(2));
  const Node relay = match.authority();
  Onlookers crowd(story, match, story.place_of(relay));
  for (int count = 0; count < 100; ++count) crowd.add(crowd.ticket());
  story.run_for(2s);
  ASSERT_EQ(std::ranges::count(crowd.all, relay, &Onlookers::One::relay), 100);
  story.network.throttle(relay, {600'000, 100ms}, true);
  story.run_for(10s);
  EXPECT_LT(std::ranges::count(crowd.all, relay, &Onlookers::One::relay), 50);
  for (const Onlookers::One& one : crowd.all) EXPECT_LT(to_ms(story.timeline.now() - one.state_at), 2500);
}

TEST(AScene, F759IsMadeAgainOnceTheGameHasAProcess) {
  GameProcesses processes;
  FallibleHost host(processes, [] { return Instant{1h}; });
  spectate::Key key{.teams = {0}, .replica = {Ledger(1, 60), Bytes(sizeof(summing::State))}};
  key.replica.state.run_in({summing::game(), host});
  spectate::SceneEncoder scenes = spectate::SceneEncoder::open(summing::game(), key, {}).value();
  processes.are_starting = true;
  scenes.capture();
  ASSERT_FALSE(key.replica.state.has_view(0, 0));
  EXPECT_FALSE(scenes.failed());
  processes.are_starting = false;
  ASSERT_TRUE(scenes.wants_capture(false));
  scenes.capture();
  EXPECT_TRUE(key.replica.state.has_view(0, 0));
}

}  // namespace
}  // namespace tw::sim
