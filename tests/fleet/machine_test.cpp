#include "lab/fleet/machine.h"

#include <gmock/gmock.h>

#include <fstream>
#include <future>

#include "crypto/keys.h"
#include "lab/fleet/busy_sign.h"
#include "lab/fleet/rehearsal.h"
#include "lab/network/namespace.h"
#include "lab/shaping/dice.h"
#include "net/clock.h"
#include "tests/base/scratch.h"

namespace tw::lab::fleet {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;

constexpr std::string_view kFiveMachines = R"(
seed = 3
warmup_s = 3
duration_s = 6
matches = { concurrent = 5, length_s = [2, 3], players = 2 }
players = [{ name = "wired" }]
faults = [{ at_s = 2, kind = "kill", target = "frankfurt", for_s = 2, disk = "empty" }]
[mesh]
sites = ["frankfurt", "london", "paris", "amsterdam"]
joined_relays = { frankfurt = 1 }
entry_relays_per_site = 1
joined_entry_relays = true
)";

class Machines : public testing::Test {
 protected:
  [[nodiscard]] std::vector<std::string> names(const std::vector<RelayNumber>& relays) const {
    std::vector<std::string> found;
    found.reserve(relays.size());
    for (const RelayNumber relay : relays) found.push_back(scenario.relays[relay].name);
    return found;
  }

  const ScratchFolder scratch;
  const std::filesystem::path dir = scratch.path;
  Scenario scenario = parse_scenario(kFiveMachines, "s.toml", Geography::modelled());
};

TEST_F(Machines, EachHasARelayAndAnEntryRelayWhichOnlyWiresSpare) {
  const Layout wired(scenario, 5);
  EXPECT_THAT(names(wired.relays_of(1)), ElementsAre("frankfurt-joined-1", "frankfurt-joined-entry-1"));
  EXPECT_THAT(names(wired.relays_of(2)), ElementsAre("london-1", "london-entry-1"));
  EXPECT_THAT(names(wired.targets_of(scenario.faults[0], 0)), ElementsAre("frankfurt-1"));
  EXPECT_THAT(wired.targets_of(scenario.faults[0], 2), IsEmpty());
  EXPECT_THAT(names(Layout(scenario, 6).targets_of(scenario.faults[0], 0)),
              ElementsAre("frankfurt-1", "frankfurt-entry-1"));
}

TEST_F(Machines, AFaultCanNameOneRelay) {
  std::string text(kFiveMachines);
  text.insert(text.find("\", for_s"), "-joined-1");
  scenario = parse_scenario(text, "s.toml", Geography::modelled());
  const Layout layout(scenario, 5);
  EXPECT_THAT(layout.targets_of(scenario.faults[0], 0), IsEmpty());
  EXPECT_THAT(names(layout.targets_of(scenario.faults[0], 1)), ElementsAre("frankfurt-joined-1"));
}

TEST_F(Machines, HostsBeyondTheRelaysShareAllTheMatches) {
  std::vector<std::size_t> shares(7);
  for (std::size_t index = 0; index < shares.size(); ++index)
    shares[index] = PartShare{index, 7, Layout(scenario, 7).first_playing()}.of(9);
  EXPECT_THAT(shares, ElementsAre(0, 0, 0, 0, 0, 5, 4));
}

TEST_F(Machines, WhatWouldSpoilARunIsRefusedBeforeAnythingStarts) {
  const auto refuses = [&](std::size_t hosts, const char* cause) {
    const MachineOptions options{
        .hosts = std::vector<std::string>(hosts, "127.0.0.1"), .start_unix_s = 1, .out = dir};
    EXPECT_THAT([&] { run_machine(scenario, options); }, ThrowsMessage<std::runtime_error>(HasSubstr(cause)));
  };
  refuses(4, "need 5 hosts");
  refuses(5, "--start-at has passed");
  scenario.faults[0].target = {Target::Kind::kBusiest};
  refuses(5, "can cause only");
  scenario.relays.pop_back();
  refuses(5, "frankfurt-joined-1 would be alone");
}

TEST_F(Machines, NoneStopsWhileAnotherIsBusy) {
  if (!NetworkNamespace::can_make()) GTEST_SKIP() << "it needs root";
  const NetworkNamespace network = NetworkNamespace::make();
  network.run("ip link set lo up");
  network.inside([] {
    const std::vector hosts{Address::from_v4({127, 0, 0, 1}, 0), Address::from_v4({127, 0, 0, 2}, 0)};
    BusySign early(hosts[0]);
    BusySign late(hosts[1]);
    auto waiting = std::async(std::launch::async, [&] { return early.await_all(hosts, kNever); });
    EXPECT_EQ(waiting.wait_for(300ms), std::future_status::timeout);
    EXPECT_TRUE(late.await_all(hosts, kNever));
    EXPECT_TRUE(waiting.get());
  });
}

TEST_F(Machines, ARehearsalKillsItsOwnSiteAndReadsEveryResultBack) {
  if (!NetworkNamespace::can_make() || !std::fstream("/dev/net/tun"))
    GTEST_SKIP() << "it needs root and tunnels";
  std::ofstream(dir / "s.toml") << kFiveMachines;
  const api::Json report =
      rehearse(scenario, {.scenario_file = dir / "s.toml", .out = dir, .venue = {.programs = PROGRAMS}});
  // How soon play resumed depends on the machine.
  for (const api::Json& violation : report.at("violations"))
    EXPECT_THAT(violation.at("evidence").get<std::string>(), HasSubstr("a wired player waited"));
  EXPECT_GT(report.at("matches").at("saved"), 0);
  EXPECT_EQ(report.at("matches").at("lost"), 0);
  EXPECT_THAT(report.at("faults").at(0).at("relays"), ElementsAre("frankfurt-1", "frankfurt-joined-1"));
  EXPECT_GT(report.at("bill").at("players_datagrams").at("on_machine"), 0);
  EXPECT_EQ(report.at("bill").at("players_datagrams").at("over_network"), 0);
  EXPECT_GT(report.at("bill").at("per_second").at("packets_out").at("fleet"), 0);
}

/// Frankfurt's listed relay shares matches with London's and Paris's, and is killed 10 s in.
class Launch : public Machines {
 protected:
  static constexpr Instant kStart{1'800'000'000s};

  Launch() {
    tally.course.timed = {kStart, kStart + 20s};
    tally.figures.match_time = 100s;
    tally.course.ticks = {{{1, period_of(kStart)}, {10'000, 50, 9}}};
    tally.course.first_together = {{{0, 1}, kStart}, {{0, 2}, kStart}, {{0, 3}, kStart + 15s}};
    tally.hosts[0] = {.name = "frankfurt-1", .faults = {{0, 0, {kStart + 10s, kStart + 12s}}}};
  }

  api::Json missed() {
    save_tally(tally, dir / kSummaryName);
    launch = merge(scenario, {dir / kSummaryName}, {}, dir, std::cout).at("launch");
    return launch.at("missed");
  }

  api::Json launch;
  Tally tally{.seed = 3, .part_count = 1, .parts = {0}, .totals = {.tick_rate = 60}};
};

TEST_F(Launch, MissesByLateTicksLostResultsOrTooFewMatches) {
  EXPECT_THAT(missed(), IsEmpty());
  tally.course.ticks.begin()->second.own_late = 11;
  tally.totals.created = 1;
  tally.figures.match_time = 80s;
  EXPECT_THAT(missed(), ElementsAre("results not read back: 1", "ticks late of the relays' own doing: 0.11%",
                                    "live matches: 4 of 5"));
}

TEST_F(Launch, AHostsStallExcusesOnlyAsMuchOfAWaitAsItCovers) {
  tally.add(Stall{.ms = 1500, .unix_s = 1'800'000'003});
  tally.hosts[0].stalls = {{kStart + 2s, kStart + 3400ms}};
  EXPECT_THAT(missed(), ElementsAre("waits of a second that no host's stall explains: 1"));
  tally.hosts[0].stalls = {{kStart + 2s, kStart + 3600ms}};
  EXPECT_THAT(missed(), IsEmpty());
}

TEST_F(Launch, TimeThatAHostTookInSmallSlicesExcusesNoWait) {
  tally.add(Stall{.ms = 1100, .unix_s = 1'800'000'003});
  tally.hosts[0].stolen_ms = {{1'800'000'003, 800}};
  for (Instant from = kStart + 3s; from < kStart + 4s; from += 60ms)
    tally.hosts[0].stalls.push_back({from, from + 49ms});
  EXPECT_THAT(missed(), ElementsAre("waits of a second that no host's stall explains: 1"));
}

TEST_F(Launch, EveryWaitCountsEvenInTheWarmUp) {
  for (int count = 0; count < 300; ++count) tally.add(Stall{.ms = 1500, .unix_s = 1'799'999'990});
  EXPECT_THAT(missed(), ElementsAre("waits of a second that no host's stall explains: 300"));
  tally.hosts[0].stalls = {{kStart - 10s, kStart - 9s}};
  EXPECT_THAT(missed(), IsEmpty());
}

TEST_F(Launch, ABotsOwnStallIsListedApartAndStillMisses) {
  tally.add(Stall{.ms = 1500, .unix_s = 1'800'000'003, .bots_ms = 400});
  tally.add(Stall{.ms = 1500, .unix_s = 1'800'000'003, .bots_ms = 600});
  EXPECT_THAT(missed(), ElementsAre("waits of a second that no host's stall explains: 2"));
  EXPECT_EQ(launch.at("long_waits").at("by_bots_stalls").size(), 1);
}

TEST_F(Launch, AMoveAfterAHostsStallIsListedApartAndStillMisses) {
  tally.hosts[0].stalls = {{kStart + 2s, kStart + 2110ms}};
  tally.course.successions = {{.at = kStart + 2100ms, .predecessor = 0, .successor = 1},
                              {.at = kStart + 2100ms, .predecessor = 1, .successor = 2},
                              {.at = kStart + 5s, .predecessor = 0, .successor = 1}};
  EXPECT_THAT(missed(), ElementsAre("takeovers outside the struck cells: 3"));
  EXPECT_EQ(launch.at("outside_struck_cells").at("after_host_stalls").at("takeovers"), 1);
}

TEST_F(Launch, OnlyTheCellsThatWereStruckMayStir) {
  tally.course.successions = {{.at = kStart + 11s, .predecessor = 0, .successor = 1}};
  EXPECT_THAT(missed(), IsEmpty());
  tally.course.successions = {{.at = kStart + 11s, .predecessor = 0, .successor = 3},
                              {.at = kStart + 5s, .predecessor = 1, .handoff = true, .successor = 2}};
  tally.course.dealings = {{{3, period_of(kStart + 11s)}, 2}};
  EXPECT_THAT(missed(),
              ElementsAre("takeovers outside the struck cells: 1", "handoffs outside the struck cells: 1",
                          "partings outside the struck cells: 1"));
}

}  // namespace
}  // namespace tw::lab::fleet
