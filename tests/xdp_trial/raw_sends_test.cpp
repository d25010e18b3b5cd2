// Real relays with `io = "auto"` and only CAP_NET_RAW, each in a network namespace of the test's own.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "lab/network/veth_network.h"
#include "lab/trial/trial.h"
#include "tests/base/scratch.h"

namespace tw::lab {
namespace {

class RawSendsTrial : public testing::Test {
 protected:
  void SetUp() override {
    if (!NetworkNamespace::can_make()) GTEST_SKIP() << "it needs root, outside a chroot";
    network.emplace(std::vector(3, 1U));
    options.venue = network->venue();
    options.venue.programs = PROGRAMS;
    options.venue.io = Venue::Io::kRawSends;
  }

  api::Json play(const std::string& faults) {
    const std::string scenario = R"(seed = 3
duration_s = 8
warmup_s = 2
mesh.sites = ["london", "amsterdam", "paris"]
matches = { concurrent = 3, length_s = [30, 30], players = 4, pin = "london" }
players = [{ name = "wired", link = { delay_ms = 3, jitter_ms = 2 } }]
)";
    api::Json report = run_trial(parse_scenario(scenario + faults, "s.toml", Geography::modelled()), options);
    EXPECT_THAT(report["violations"], testing::IsEmpty());
    EXPECT_EQ(report["matches"]["lost"], 0);
    EXPECT_GT(report["checked"]["inputs"], 0);
    return report;
  }

  /// Once play is under way, every host drops what it sends to `prefix` round the IP stack.
  void expect_play_despite_dropping(const std::string& prefix) {
    try {
      network->players().run("nft list tables");
    } catch (const std::runtime_error&) {
      GTEST_SKIP() << "it needs nftables";
    }
    options.on_timing = [this, prefix](bool starting) {
      if (!starting) return;
      for (const VethNetwork::Host& host : network->hosts()) {
        host.space.run(fmt::format(R"(nft '
        add table ip t; add chain ip t c {{ type filter hook output priority 0; }}; add rule ip t c mark set 1
        add table netdev t; add chain netdev t c {{ type filter hook egress device {} priority 0; }}
        add rule netdev t c ip daddr {} ip protocol udp mark 0 drop')",
                                   host.interface, prefix));
      }
    };
    EXPECT_GT(play("")["players"]["wired"]["frames_per_s"], 20);
    EXPECT_THAT(log_of("london-1"), testing::HasSubstr("xdp_failed"));
  }

  std::string log_of(const std::string& relay) const {
    return contents(options.out / "relays" / relay / "log");
  }

  std::optional<VethNetwork> network;
  ScratchFolder folder;
  TrialOptions options{.out = folder.path};
};

TEST_F(RawSendsTrial, AKillKeepsThePromises) {
  const api::Json report = play(R"(faults = [{ at_s = 1, kind = "kill", target = "busiest", for_s = 0.1 }])");
  EXPECT_GE(report["failover"]["takeovers"], 3);
  for (const char* const relay : {"london-1", "amsterdam-1", "paris-1"}) {
    EXPECT_THAT(log_of(relay), testing::HasSubstr("using=raw-sends"));
    EXPECT_THAT(log_of(relay), testing::HasSubstr("xdp_proved"));
    EXPECT_THAT(log_of(relay), testing::Not(testing::HasSubstr("xdp_failed")));
  }
}

TEST_F(RawSendsTrial, PlayGoesOnBySocketsWhenEveryRelaysPathBreaks) {
  expect_play_despite_dropping("0.0.0.0/0");
}

TEST_F(RawSendsTrial, AndWhenOnlyPlayersMissIt) {
  expect_play_despite_dropping("10.78.0.0/16");
}

}  // namespace
}  // namespace tw::lab
