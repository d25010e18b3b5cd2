// The parts of `cost.tick_us`. A slow machine can only make them larger.
#include <gmock/gmock.h>

#include "lab/trial/trial.h"
#include "tests/base/scratch.h"

namespace tw::lab {
namespace {

TEST(TickCost, HasTheGamesProcessAndTheKernelAndAddsUpThroughARestart) {
  const Scenario scenario = parse_scenario(R"(seed = 3
duration_s = 4
warmup_s = 1
mesh.sites = ["london", "amsterdam", "paris"]
matches = { concurrent = 3, step_cost_us = 500 }
players = [{ name = "wired" }]
faults = [{ at_s = 2, kind = "kill", target = "busiest", for_s = 0.5 }])",
                                           "s.toml", Geography::modelled());
  const ScratchFolder folder;
  const api::Json cost = run_trial(scenario, {.out = folder.path, .venue = {.programs = PROGRAMS}})["cost"];
  const api::Json& us = cost["tick_us"];
  EXPECT_GT(us["child"], 500) << "each of the three seats burns that much";
  double sum = 0;
  for (const char* part : {"shard", "child", "kernel", "other"}) {
    EXPECT_GT(us[part], 0) << part;
    sum += us[part].get<double>();
  }
  EXPECT_NEAR(sum * 60 * cost["match_seconds"].get<double>() / 1e6, cost["cpu_seconds"], 1e-3);
}

}  // namespace
}  // namespace tw::lab
