// Matches that were born on two seats, at relays 0 and 1, while the third site was out of reach.
#include "tests/base/known_bug.h"
#include "tests/stories/stage.h"

namespace tw::sim {
namespace {

void cut_apart(World& world, Node one, Node other, bool cut) {
  world.network.cut(one, other, cut);
  world.network.cut(other, one, cut);
}

void cut_third_site(World& world, bool cut) {
  for (const Node relay : {Node{0}, Node{1}}) cut_apart(world, 2, relay, cut);
}

Layout three_sites() {
  Layout layout = region();
  layout.sites.resize(3);
  return layout;
}

struct Pair : Stage {
  explicit Pair(Layout mesh_layout = prop_region({}, 3)) : Stage(std::move(mesh_layout)) {
    run_for(2s);
    cut_third_site(*this, true);
    run_for(2s);
    match = open(lobby(1));
    EXPECT_EQ(roll(match).newest().seats.size(), 2);
    EXPECT_EQ(seat(match, 0), 0);
  }

  /// After a stall, support lasts so long that a seat which has just died still seems sound.
  void lengthen_support() {
    fault::pause(*this, 0, 150ms);
    run_for(1s);
  }

  MatchId match;
};

TEST(APairOfSeats, OutlivesItsStandbyIfAThirdSiteIsInReach) {
  Pair pair;
  cut_third_site(pair, false);
  fault::crash(pair, 1, 300ms);
  EXPECT_LT(pair.longest_wait_ms(8s), 5000);
}

TEST(APairOfSeats, IsNotHandedInADrainToAStandbyThatHasJustDied) {
  for (const Duration after : {0ms, 20ms}) {
    Pair pair;
    pair.lengthen_support();
    cut_third_site(pair, false);
    fault::crash(pair, 1, kForGood);
    pair.run_for(after);
    pair.machines[0]->drain();
    EXPECT_LT(pair.longest_wait_ms(8s), 5000) << to_ms(after);
  }
}

TEST(APairOfSeats, IsHandedOverInADrain) {
  for (const bool diverges : {false, true}) {
    Pair pair(three_sites());
    if (diverges) fault::diverge(pair);
    pair.run_for(2s);
    pair.machines[0]->drain();
    EXPECT_LT(pair.longest_wait_ms(2s), diverges ? 1000 : 100);
    EXPECT_EQ(pair.seat(pair.match, 0), 1);
    pair.heal();
  }
}

TEST(APairOfSeats, OutlivesTheSilentDeathOfItsAuthority) {
  Pair pair;
  cut_third_site(pair, false);
  fault::crash(pair, 0, 300ms);
  const std::int64_t wait_ms = pair.longest_wait_ms(8s);
  KNOWN_BUG("F201") EXPECT_LT(wait_ms, 5000);
}

}  // namespace
}  // namespace tw::sim
