// A match that cannot commit stands still, and goes on where it stopped.
#include "tests/base/known_bug.h"
#include "tests/stories/stage.h"

namespace tw::sim {
namespace {

constexpr std::int64_t kOutageTicks = 52;

Layout first_sites(std::size_t count) {
  Layout layout = region();
  layout.sites.resize(count);
  return layout;
}

/// Ends the match, and says how many more ticks it had than the time `played` accounts for.
std::int64_t surplus_ticks(Story& story, Fixture& match, Duration played) {
  story.conclude();
  return match.result().value().final_tick.value - to_ms(played) * story.layout.rules.tick_rate / 1000;
}

/// The match is born, and ended, within this many ticks of being asked.
constexpr std::int64_t kSlackTicks = 45;

TEST(Standstill, APausedAuthorityThatKeepsOfficeSkipsNoPlayAndTimesNobodyOut) {
  Story story(first_sites(2));
  const Instant start = story.timeline.now();
  Fixture& match = story.play(wired(3));
  // Its socket is soon full, so it reads nothing recent as it wakes.
  fault::isolate(story, match.authority(), 8100ms, fault::From::kPlayers);
  fault::pause(story, match.authority(), 8s);
  story.run_for(11s);
  story.expect_smooth_play(*match.players[0]);
  EXPECT_EQ(match.roll().newest().epoch, Epoch{1});
  EXPECT_LE(surplus_ticks(story, match, story.timeline.now() - start - 8s), kOutageTicks + kSlackTicks);
  for (const auto& player : match.result().value().players) EXPECT_EQ(player.figures.disconnects, 0);
}

TEST(Standstill, ACutOfAnyLengthIsPlayedThroughOnlyOnce) {
  for (const Duration cut : {2s, 6s}) {
    Story story(first_sites(2));
    const Instant start = story.timeline.now();
    Fixture& match = story.play(wired(3));
    fault::isolate(story, match.authority(), cut, fault::From::kRelays);
    story.run_for(cut + 3s);
    story.expect_smooth_play(*match.players[0]);
    EXPECT_LE(surplus_ticks(story, match, story.timeline.now() - start - cut), kOutageTicks + kSlackTicks);
  }
}

TEST(Standstill, ASuccessorDoesNotUndoASlip) {
  Story story(first_sites(3));
  Fixture& match = story.play(wired(3));
  for (const auto& machine : story.machines) fault::pause(story, machine->node(), 5s);
  story.run_for(8s);
  ASSERT_EQ(match.roll().newest().epoch, Epoch{1});

  // A clock that jumped ahead would make the next inputs late.
  fault::crash_aloud(story, match.authority(), kForGood);
  const Player::Experience after = story.during(2s, *match.players[0]);
  EXPECT_NEAR(after.verdicts, 120, 3);
  EXPECT_EQ(after.on_tick, after.verdicts);
  EXPECT_LE(after.rewound, 3);
  story.conclude();
}

TEST_OVER_SEEDS(Standstill, F1143AVeryFarPlayerSoonPlaysAgain) {
  const auto applied_after_standstill = [](Duration delay) {
    Stage stage(first_sites(3));
    stage.open(stage.lobby(1), {.access = {.delay = delay}});
    stage.run_for(4s);
    for (const auto& machine : stage.machines) fault::pause(stage, machine->node(), 3s);
    stage.run_for(7s);
    const std::uint32_t before = stage.guests[0].applied;
    stage.run_for(2s);
    return stage.guests[0].applied - before;
  };
  EXPECT_GT(applied_after_standstill(125ms), 110U);
  const auto applied = applied_after_standstill(450ms);
  KNOWN_BUG_ON_SOME_SEED("F1143") EXPECT_GT(applied, 110U);
}

}  // namespace
}  // namespace tw::sim
