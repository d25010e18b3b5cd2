// A game with slow steps holds its thread for a step or two at a time, and no longer.
#include "tests/stories/stage.h"

namespace tw::sim {
namespace {

constexpr Duration kStep = 10us;

class SlowGame : public Stage {
 public:
  SlowGame() : Stage(prop_region({}, 3)) {
    for (const auto& machine : machines) machine->step_cost = kStep;
  }

  void open_at(const std::string& site) {
    request::Create pinned = lobby(1);
    pinned.pin = site;
    open(pinned);
  }

  reply::Created create_slow(Duration step) {
    request::Create slow =
        lobby(2, {.slow_from = 60, .slow_until = 6000, .slowness = static_cast<std::uint32_t>(step / kStep)});
    slow.pin = "a";
    return create(slow);
  }
};

TEST(SlowGames, RewindInPieces) {
  SlowGame stage;
  stage.open_at("a");
  const reply::Created slow = stage.create_slow(12ms);
  Guest late(stage, slow.tickets[0], {}, 130ms);
  const Guest prompt(stage, slow.tickets[1]);
  stage.run_for(900ms);
  late.submits = false;
  stage.run_for(2s);
  for (int round = 0; round < 5; ++round) {
    late.submits = true;
    EXPECT_LT(stage.longest_wait_ms(500ms), 80);
    late.submits = false;
    stage.run_for(2s);
  }
  EXPECT_GT(late.applied, late.submitted / 2);
  EXPECT_LT(prompt.longest_wait(), 1s);
}

TEST(SlowGames, AreTakenOverInPieces) {
  SlowGame stage;
  for (const char* const site : {"b", "c"}) stage.open_at(site);
  const reply::Created slow = stage.create_slow(25ms);
  Guest silent(stage, slow.tickets[0]);
  silent.submits = false;
  const Guest prompt(stage, slow.tickets[1]);
  stage.run_for(3s);
  fault::crash(stage, 0, kForGood);
  EXPECT_LT(stage.longest_wait_ms(4s), 150);
  EXPECT_GT(prompt.epoch, 1U);
}

}  // namespace
}  // namespace tw::sim
