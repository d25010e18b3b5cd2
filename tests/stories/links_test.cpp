// A relay on a link that fills: it finds the limit, gives things up in order, and takes them all back.

#include "lab/sim/lines.h"
#include "tests/stories/story.h"

namespace tw::sim {
namespace {

constexpr std::size_t kMatches = 12;
constexpr std::size_t kPlayers = 6;

/// Every match is pinned to site "a", so none moves away.
class FullRelay : public Story {
 public:
  explicit FullRelay(const lab::Bottleneck& own_line = {}) {
    network.set_line(0, own_line);
    MatchPlan plan = wired(kPlayers);
    plan.pin = "a";
    for (std::size_t count = 1; count < kMatches; ++count) host(plan);
    play(plan);
    run_for(1s);
    usual = Service::during(*this, 1s);
  }

  /// A line that carries this share of what "a" usually sends.
  [[nodiscard]] lab::Bottleneck line(double share, Duration buffer = 100ms) const {
    return {8 * share * usual.bytes_per_s[0], buffer};
  }

  Service usual;
};

TEST(Links, AProbeFindsTheLimitBeforeItIsReachedAndFindsItLifted) {
  const lab::Bottleneck line = [] {
    FullRelay unlimited;
    unlimited.conclude();
    return unlimited.line(1.5);
  }();
  FullRelay story(line);
  story.run_for(2s);
  EXPECT_NEAR(story.loads().at(0).link_share, 1 / 1.5, 0.15);
  story.expect_smooth_play(*story.fixtures[0]->players[0]);

  story.network.set_line(0, {});
  story.run_for(10s);
  EXPECT_EQ(story.loads().at(0).link_share, 0);
  story.conclude();
}

TEST(Links, ASteadyRelayOnARoomyLinkSendsNoPadding) {
  FullRelay story;
  for (int look = 0; look < 20; ++look)
    EXPECT_LT(Service::during(story, 250ms).bytes_per_s[0], 1.15 * story.usual.bytes_per_s[0]);
  story.conclude();
}

TEST(Links, ANarrowedLinkCostsFramesAndNobodyAVerdict) {
  FullRelay story;
  fault::throttle(story, 0, story.line(0.8), 3s);
  story.run_for(1s);
  const Player& player = *story.fixtures[0]->players[0];
  const Player::Experience before = player.experience();
  const Service narrowed = Service::during(story, 1300ms);
  EXPECT_LT(narrowed.bytes_per_s[0], 0.85 * story.usual.bytes_per_s[0]);
  EXPECT_GT(std::ranges::min(narrowed.frames_per_s), 9);
  EXPECT_EQ(player.experience().on_tick - before.on_tick, player.experience().verdicts - before.verdicts);

  story.run_for(2s);
  story.expect_smooth_play(player);
  EXPECT_EQ(story.tally.takeovers, 0);
  story.conclude();
}

}  // namespace
}  // namespace tw::sim
