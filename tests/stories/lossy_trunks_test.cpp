// Every trunk loses a large share of its datagrams.
#include "tests/stories/stage.h"

namespace tw::sim {
namespace {

void spoil_all_trunks(Stage& stage, double loss_pct) {
  for (const auto& from : stage.machines) {
    for (const auto& to : stage.machines) {
      if (from != to) stage.network.degrade(from->node(), to->node(), {.loss_pct = loss_pct}, true);
    }
  }
}

TEST(LossyTrunks, DoNotSendAMatchRoundAndRound) {
  Stage stage(prop_region({}, 3));
  stage.open(stage.lobby(2));
  spoil_all_trunks(stage, 30);
  EXPECT_LT(stage.longest_wait_ms(20s), 2000);
  EXPECT_LT(stage.guests[0].epoch, 30U);
}

TEST(LossyTrunks, AtTheLimitsATakeoverBetweenFarSitesTakesUnderASecond) {
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    Layout layout = prop_region({.tick_rate = TW_TICK_RATE_MAX}, 3);
    layout.sites = far_flung().sites;
    Stage stage(layout, seed);
    const MatchId match = stage.open(stage.lobby(TW_PLAYERS_MAX));
    for (Guest& guest : stage.guests) guest.input_bytes = TW_INPUT_BYTES_MAX;
    spoil_all_trunks(stage, 2);
    stage.run_for(1s);
    fault::crash(stage, stage.seat(match, 0), kForGood);
    stage.run_for(1s);
    for (const Guest& guest : stage.guests) ASSERT_GT(guest.epoch, 1U) << "seed " << seed;
  }
}

}  // namespace
}  // namespace tw::sim
