// A backend that goes on repeating its creation while the match is played.
#include "tests/stories/stage.h"

namespace tw::sim {
namespace {

TEST(RepeatedCreation, GetsTheSameMatchAfterAFailover) {
  Story story;
  MatchPlan plan = wired(2);
  plan.key = 1;
  Fixture& match = story.play(plan);
  const Node first = match.authority();
  fault::crash(story, first, kForGood);
  story.run_for(2s);
  ASSERT_NE(match.authority(), first);
  const std::size_t before = match.repeats_answered;
  EXPECT_TRUE(story.run_until([&] { return match.repeats_answered > before; }, 30s));
  story.conclude();
}

TEST(RepeatedCreation, FinishesOnlyItsOwnMatchWheneverTheRelayThatWasAskedDies) {
  std::size_t spares = 0;
  for (Duration after{}; after < 400ms; after += 20ms) {
    SCOPED_TRACE(to_ms(after));
    Stage stage;
    stage.run_for(3s);
    const std::uint16_t over_at = to_ms(after) % 40 == 0 ? 1 : 300;
    request::Create lobby = stage.lobby(2, {.over_at = over_at});
    lobby.once = request::Create::Once{};
    lobby.empty_timeout_s = 15;
    stage.machines[4]->ask(lobby, [](const Reply& /*lost*/) {});
    stage.run_for(after);
    fault::crash(stage, 4, kForGood);
    stage.run_for(2s);
    const MatchId match = stage.create(lobby).match;
    stage.run_for(20s);

    const std::vector<MatchEnding> endings = stage.endings(0);
    EXPECT_GT(std::ranges::count(endings, match, &MatchEnding::match), 0);
    for (const MatchEnding& ending : endings) {
      EXPECT_EQ(ending.reason, ending.match == match ? EndReason::kFinished : EndReason::kExpired);
      spares += ending.match != match ? 1 : 0;
    }
  }
  EXPECT_GT(spares, 0U);
}

TEST(RepeatedCreation, AGameThatIsOverJustAsItsMatchWouldExpireHasFinished) {
  for (std::uint16_t over_at = 174; over_at <= 180; ++over_at) {
    SCOPED_TRACE(over_at);
    Stage stage;
    stage.run_for(3s);
    request::Create lobby = stage.lobby(2, {.over_at = over_at});
    lobby.once = request::Create::Once{};
    lobby.empty_timeout_s = 3;
    stage.create(lobby);
    stage.run_for(10s);
    EXPECT_EQ(stage.endings(0).at(0).reason, EndReason::kFinished);
  }
}

}  // namespace
}  // namespace tw::sim
