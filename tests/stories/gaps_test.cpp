// How long players wait when the authority's line is bad, and when it hands off.
#include "tests/base/known_bug.h"
#include "tests/stories/story.h"

namespace tw::sim {
namespace {

/// At 30 Hz, with seats 45 to 75 ms apart.
Layout wide() {
  Layout layout{.sites = {{{0, 0}}, {{-31, 32}}, {{-18, -41}}}};
  layout.rules.tick_rate = 30;
  return layout;
}

TEST(BadLine, ThatLosesAFifthInBurstsCostsNobodyASecond) {
  for (std::uint64_t seed = 1; seed <= 120; ++seed) {
    Story story(wide(), seed);
    Fixture& match = story.play(wired(3));
    const lab::Link line{.delay = 8ms, .jitter = 16ms, .loss_pct = 20, .loss_burst = 5, .reorder_pct = 10};
    fault::degrade(story, match.authority(), line, 3s);
    story.run_for(3s);
    for (const auto& player : match.players)
      EXPECT_LT(player->experience().longest_gap, 1s) << "seed " << seed;
  }
}

TEST(BadLine, F1831NorDoesItBesideStandbysThatAreFullOrJitter) {
  Duration longest{};
  for (std::uint64_t seed = 1; seed <= 60; ++seed) {
    Story story(wide(), seed);
    Fixture& match = story.play(wired(3));
    for (const auto& machine : story.machines) {
      if (machine->node() == match.authority()) continue;
      if (seed % 2 == 0)
        machine->crowding = 0.9;
      else
        fault::degrade(story, machine->node(), {.jitter = 40ms, .loss_pct = 1}, 10s);
    }
    story.run_for(3s);
    const lab::Link line{.delay = 8ms, .jitter = 16ms, .loss_pct = 20, .loss_burst = 5, .reorder_pct = 10};
    fault::degrade(story, match.authority(), line, 6s);
    story.excuse_fault();  // Or the watchdog would fail the story for what the mark expects.
    story.run_for(6s);
    for (const auto& player : match.players) longest = std::max(longest, player->experience().longest_gap);
  }
  EXPECT_LT(to_ms(longest), 1200);
  KNOWN_BUG("F1831") EXPECT_LT(to_ms(longest), 1000);
}

lab::Link lossy_and_stalling(Duration stall) {
  return {.delay = 8ms,
          .jitter = 16ms,
          .loss_pct = 19.9,
          .loss_burst = 5,
          .reorder_pct = 10,
          .stall_every = 1s,
          .stall = stall};
}

TEST(BadLine, ThatAlsoStallsCostsNobodyASecond) {
  for (std::uint64_t seed = 1; seed <= 120; ++seed) {
    Story story(wide(), seed);
    Fixture& match = story.play(wired(3));
    const lab::Link line = lossy_and_stalling(story.dice.between(50ms, 600ms));
    fault::degrade(story, match.authority(), line, 3s);
    story.run_for(3s);
    for (const auto& player : match.players)
      EXPECT_LT(player->experience().longest_gap, 1s) << "seed " << seed;
  }
}

/// About one seed in a hundred fails, and any change of traffic draws them again.
TEST(BadLine, NorBetweenFarSeats) {
  Layout layout = far_flung();
  layout.rules.tick_rate = 30;
  Duration longest{};
  for (std::uint64_t seed = 1; seed <= 2000 && longest < 1s; ++seed) {
    World world(layout, seed, nullptr);
    world.run_for(1s);
    const Fixture& match = world.host(wired(3));
    world.run_for(3s);
    fault::degrade(world, match.authority(), lossy_and_stalling(600ms), 3s);
    world.run_for(3s);
    for (const auto& player : match.players) longest = std::max(longest, player->experience().longest_gap);
    // The watchdog sees the same wait.
    EXPECT_THAT(world.failures.lines(), testing::Each(testing::HasSubstr("did not play for"))) << seed;
  }
  KNOWN_BUG("F366") EXPECT_LT(to_ms(longest), 1000);
}

TEST(BadLine, ThatStallsOneTrunkAndOnePlayerIsLeftByTheOtherTrunk) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    Layout layout = region();
    layout.sites.resize(3);
    Story story(layout, seed);
    Fixture& match = story.play(wired(2));
    const Node player = match.players[0]->node();
    fault::cut(story, 0, 1, 600ms);
    fault::isolate(story, player, 600ms);
    EXPECT_TRUE(story.run_until([&] { return match.authority() == 2; }, 600ms)) << "seed " << seed;
  }
}

TEST(BadLine, IsLeftForAnHeirWhoseCoresAreBusy) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    Story story(region(), seed);
    Fixture& match = story.play(wired(3));
    const Node limping = match.authority();
    for (const auto& machine : story.machines) fault::crowd(story, machine->node(), 10s);
    story.run_for(2s);
    ASSERT_EQ(match.authority(), limping);
    fault::degrade(story, limping, {.loss_pct = 35}, 3s);
    EXPECT_TRUE(story.run_until([&] { return match.authority() != limping; }, 2s)) << "seed " << seed;
  }
}

TEST(Handoff, AddsNothingToTheWaitForAStalledPlayer) {
  const auto longest_wait = [](Duration stall_after, bool drains) {
    Story story;
    Fixture& match = story.play(wired(2));
    story.run_for(stall_after);
    fault::isolate(story, match.players[1]->node(), 130ms);
    story.run_for(40ms);
    if (drains) fault::drain(story, match.authority(), kForGood);
    story.run_for(1s);
    EXPECT_EQ(story.tally.handoffs, drains ? 1 : 0);
    return match.players[0]->experience().longest_gap;
  };
  // An authority looks at its duties five times a second, so some of these stalls meet its first chance to
  // go.
  for (Duration after = 0ms; after < 200ms; after += 25ms) {
    const Duration undisturbed = longest_wait(after, false);
    EXPECT_GT(undisturbed, 100ms);
    EXPECT_LE(longest_wait(after, true), undisturbed + 2ms) << to_ms(after);
  }
}

TEST(Handoff, TheHeirsFirstFrameHasANewHead) {
  for (int distance_ms = 2; distance_ms <= 20; ++distance_ms) {
    Story story({.sites = {{{0, 0}}, {{1.0 * distance_ms, 0}}, {{0, 1.0 * distance_ms}}}});
    Fixture& match = story.play(wired(1));
    fault::drain(story, match.authority(), kForGood);
    story.run_for(500ms);
    ASSERT_EQ(story.tally.handoffs, 1);
    Tick head;
    match.players[0]->diaries().back().read([&](Instant /*at*/, const history::Entry& entry) {
      const auto* const frame = std::get_if<history::Provisional>(&entry);
      if (frame == nullptr) return;
      EXPECT_GT(frame->head, std::exchange(head, frame->head)) << distance_ms << " ms";
    });
  }
}

TEST(Handoff, BackToARelayThatWasPausedWaitsForThePlayersToLinkToItAgain) {
  for (std::uint64_t seed = 1; seed <= 60; ++seed) {
    Story story(
        {.sites = {{{0, 0}}, {{10, 0}}, {{5, 9}}, {{6, -7}}, {{-5, 16}}}, .backbone = {.jitter = 1ms}}, seed);
    MatchPlan plan{.entrants = {5, Entrant{{}, {.delay = 3ms, .jitter = 2ms}}}, .pin = "a"};
    for (Entrant& entrant : plan.entrants)
      entrant.place = {40 * story.dice.unit() - 25, 40 * story.dice.unit() - 20};
    Fixture& match = story.play(plan);
    // It wakes with links that the players have dropped, and that are not yet old.
    fault::pause(story, 0, 2s);
    story.run_for(1500ms);
    const Instant settled = story.timeline.now();
    ASSERT_TRUE(story.run_until([&] { return match.authority() == 0; }, 12s));
    story.run_for(500ms);
    Duration longest{};
    for (const auto& player : match.players) {
      Instant last = kNever;
      player->diaries().back().read([&](Instant at, const history::Entry& entry) {
        if (at > settled && std::holds_alternative<history::Provisional>(entry))
          longest = std::max(longest, at - std::exchange(last, at));
      });
    }
    EXPECT_LT(to_ms(longest), 40) << "seed " << seed;
  }
}

TEST(Gate, HoldsNoFrameForASilentPlayerIfAStandbyIsWithinATick) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    Story story({.sites = {{{0, 0}}, {{15.5, 0}}, {{0, 25}}}}, seed);
    Fixture& match = story.play(wired(2));
    match.players[1]->stop();
    story.run_for(500ms);
    std::uint32_t ticks = 0;
    std::uint32_t gated = 0;
    story.on_report = [&](Node /*relay*/, const Report& report) {
      const auto* const activity = std::get_if<report::Activity>(&report);
      if (activity == nullptr) return;
      ticks += activity->ticks;
      gated += activity->gated_ticks;
    };
    story.run_for(4s);
    story.on_report = nullptr;
    EXPECT_GT(ticks, 120U);
    EXPECT_EQ(gated, 0U) << "seed " << seed;
  }
}

TEST(Handoff, TheFirstFrameToArriveConfirmsATickThoughEarlierOnesWereLost) {
  Story story;
  Fixture& match = story.play(wired(1));
  const Player& player = *match.players[0];
  std::optional<Instant> inherited;
  story.on_report = [&](Node /*relay*/, const Report& report) {
    const auto* const activity = std::get_if<report::Activity>(&report);
    if (activity == nullptr || activity->kind != report::Activity::Kind::kInherited) return;
    inherited = story.timeline.now();
    fault::isolate(story, player.node(), 20ms, fault::From::kAll, fault::Way::kInOnly);
  };
  fault::drain(story, match.authority(), kForGood);
  ASSERT_TRUE(story.run_until([&] { return inherited.has_value(); }, 1s));
  story.on_report = nullptr;
  const std::uint32_t frames = player.experience().frames;
  for (int ms = 0; ms < 200 && player.experience().frames == frames; ++ms) story.run_for(1ms);
  EXPECT_GT(player.experience().last_confirmation, inherited);
}

}  // namespace
}  // namespace tw::sim
