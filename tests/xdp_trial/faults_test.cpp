// Real relays on AF_XDP, each in a network namespace of the test's own.
#include <gmock/gmock.h>

#include "lab/network/veth_network.h"
#include "lab/trial/trial.h"
#include "tests/base/scratch.h"

namespace tw::lab {
namespace {

TEST(XdpTrial, KillsPausesCutsAndDrainsKeepThePromises) {
  if (!NetworkNamespace::can_make()) GTEST_SKIP() << "it needs root, outside a chroot";
  const Scenario scenario = parse_scenario(R"(seed = 3
duration_s = 11
warmup_s = 2
mesh = { sites = ["london", "amsterdam", "paris", "frankfurt"], threads_per_relay = 2 }
matches = { concurrent = 3, length_s = [30, 30], players = 4 }
players = [{ name = "wired", link = { delay_ms = 3, jitter_ms = 2 } }]
faults = [
  { at_s = 1, kind = "kill", target = "busiest", for_s = 0.1 },
  { at_s = 3.5, kind = "pause", target = "busiest", for_s = 1 },
  { at_s = 6, kind = "isolate", target = "busiest", from = "relays", for_s = 1 },
  { at_s = 8.5, kind = "drain", target = "busiest" },
])",
                                           "s.toml", Geography::modelled());
  const VethNetwork network(std::vector(scenario.relays.size(), 2U));
  const ScratchFolder folder;
  TrialOptions options{.out = folder.path, .venue = network.venue()};
  options.venue.programs = PROGRAMS;

  const api::Json report = run_trial(scenario, options);
  EXPECT_THAT(report["violations"], testing::IsEmpty());
  EXPECT_EQ(report["matches"]["lost"], 0);
  EXPECT_GT(report["checked"]["inputs"], 0);
  EXPECT_GE(report["failover"]["takeovers"], 3);
  for (const RelayPlan& relay : scenario.relays) {
    const std::string log = contents(options.out / "relays" / relay.name / "log");
    EXPECT_THAT(log, testing::HasSubstr("io=xdp"));
    EXPECT_THAT(log, testing::Not(testing::HasSubstr("io=sockets"))) << "after a restart";
  }
}

TEST(XdpTrial, ChargesRelaysForTheKernelThreadsThatReceiveForThem) {
  if (!NetworkNamespace::can_make()) GTEST_SKIP() << "it needs root, outside a chroot";
  const Scenario scenario = parse_scenario(R"(seed = 3
duration_s = 1
warmup_s = 1
mesh.sites = ["london", "amsterdam", "paris"]
matches.concurrent = 1
players = [{ name = "wired" }])",
                                           "s.toml", Geography::modelled());
  const VethNetwork network(std::vector(scenario.relays.size(), 1U));
  const ScratchFolder folder;
  TrialOptions options{.out = folder.path, .venue = network.venue()};
  options.venue.programs = PROGRAMS;
  // Naming a thread many times over makes its time far more than the relay's own, on any machine.
  std::vector<pid_t>& threads = options.venue.hosts[0].receive_threads;
  ASSERT_EQ(threads.size(), 1U);
  threads.resize(500, threads[0]);

  const api::Json report = run_trial(scenario, options);
  const auto seconds = [&](int relay) {
    return report["relays"][scenario.relays[relay].name]["cpu_seconds"].get<double>();
  };
  EXPECT_GT(seconds(0), 5 * seconds(1));
  EXPECT_GT(report["cost"]["cpu_seconds"], seconds(0));
}

}  // namespace
}  // namespace tw::lab
