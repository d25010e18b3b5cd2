// A handoff that meets a paused standby on long trunks, where an audit once saw play stop for 1.7 s (K33).
#include "mesh/cells.h"
#include "tests/stories/stage.h"

namespace tw::sim {
namespace {

constexpr Node kBetter = 1;
constexpr Duration kLeadUp = 500ms;

Layout far_apart(std::size_t sites) {
  Layout layout{.sites = {{{0, 0}}, {{98, 0}}, {{0, 98}}, {{98, 98}}, {{49, 126}}},
                .backbone = {.jitter = 1ms}};
  layout.sites.resize(sites);
  layout.game = make_prop_game();
  return layout;
}

/// The match is born at "a" while its players' own site is down, and moves there once that is back.
class Homecoming : public Stage {
 public:
  Homecoming(std::size_t sites, std::uint64_t seed) : Stage(far_apart(sites), seed) {
    fault::crash(*this, kBetter, 6s);
    run_for(2s);
    request::Create wanted = lobby(2);
    for (auto& player : wanted.players) player.rtt_ms = {{"a", 98}, {"b", 5}, {"c", 140}};
    match = open(wanted, {place_of(kBetter)});
  }

  /// A match keeps to its cell, and measured distances decide which of two equally far sites is in that.
  bool can_move() {
    run_for(6s);
    const Relay& born_at = mesh->relays[0];
    return machines[0]->view()->cells->cell_of(match, born_at.id)->has(mesh->relays[kBetter].id);
  }

  MatchId match;
};

TEST(AHandoff, ToABetterSiteCostsUnderASecondWheneverAStandbyIsPaused) {
  for (const std::size_t sites : {3, 5}) {
    std::uint64_t seed = 1;
    while (!Homecoming(sites, seed).can_move()) ASSERT_LT(++seed, 8U);
    Homecoming undisturbed(sites, seed);
    ASSERT_EQ(undisturbed.seat(undisturbed.match, 0), 0);
    ASSERT_TRUE(
        undisturbed.run_until([&] { return undisturbed.seat(undisturbed.match, 0) == kBetter; }, 60s));
    const Instant moved = undisturbed.timeline.now();
    for (const Node paused : {kBetter, Node{2}}) {
      for (Duration before = kLeadUp; before > -kLeadUp; before -= 100ms) {
        Homecoming stage(sites, seed);
        stage.timeline.run_until(moved - before);
        fault::pause(stage, paused, 2s);
        EXPECT_LT(stage.longest_wait_ms(4s), 1000) << sites << " sites, " << to_ms(before) << " ms before";
      }
    }
  }
}

TEST(AHandoff, InADrainCostsUnderASecondWheneverAStandbyIsPaused) {
  for (const std::size_t sites : {3, 5}) {
    for (const std::size_t rank : {1, 2}) {
      for (Duration after = -kLeadUp; after < kLeadUp; after += 100ms) {
        Stage stage(far_apart(sites));
        const Node paused = stage.seat(stage.open(stage.lobby(2)), rank);
        stage.timeline.after(kLeadUp, [&] { stage.machines[0]->drain(); });
        stage.timeline.after(kLeadUp + after, [&] { fault::pause(stage, paused, 2s); });
        EXPECT_LT(stage.longest_wait_ms(4s), 1000) << sites << " sites, " << to_ms(after) << " ms after";
      }
    }
  }
}

}  // namespace
}  // namespace tw::sim
