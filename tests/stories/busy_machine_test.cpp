// On a machine that is short of cores, the network stack is late now and then. That is no bad line.
#include "tests/stories/story.h"

namespace tw::sim {
namespace {

void stall_now_and_then(Story& story, Node relay) {
  story.excuse_fault();
  const Duration stood = story.dice.between(20ms, 70ms);
  story.machines[relay]->pause(stood);
  story.timeline.after(stood + story.dice.between(200ms, 400ms),
                       [&story, relay] { stall_now_and_then(story, relay); });
}

TEST_OVER_SEEDS(ABusyMachine, F1615KeepsMostMatchesThroughASecondOfLatePackets) {
  Story story;
  MatchPlan plan = wired(2);
  plan.entrants.push_back({{-2, -2}, {.delay = 8ms, .jitter = 150ms, .loss_pct = 1}});
  for (int match = 0; match < 12; ++match) story.host(plan);
  story.run_for(3s);
  int fled = 0;
  story.on_report = [&](Node /*relay*/, const Report& report) {
    const auto* const activity = std::get_if<report::Activity>(&report);
    fled += activity != nullptr && activity->why == report::Activity::Why::kLine ? 1 : 0;
  };
  stall_now_and_then(story, 0);
  story.run_for(500ms);
  fault::degrade(story, 0, {.delay = 35ms, .jitter = 35ms, .loss_pct = 2}, 1s);
  story.excuse_fault();
  story.run_for(2s);
  story.on_report = nullptr;
  MISSES_AT_MOST(2) EXPECT_LT(fled, 6);
  for (const auto& match : story.fixtures) EXPECT_LT(match->players[0]->experience().longest_gap, 1s);
}

}  // namespace
}  // namespace tw::sim
