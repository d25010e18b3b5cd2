// Real relays on the real clock. These assert what must hold however slow the machine is.
#include "lab/trial/trial.h"

#include <gmock/gmock.h>

#include <csignal>
#include <fstream>

#include "api/client.h"
#include "lab/check/check.h"
#include "lab/mesh/child.h"
#include "tests/base/scratch.h"

namespace tw::lab {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

/// A zombie is dead: it only waits for a parent that may never ask.
bool is_alive(int pid) {
  const std::string stat = contents("/proc/" + std::to_string(pid) + "/stat");
  return !stat.empty() && stat.find(") Z ") == std::string::npos;
}

class TrialTest : public testing::Test {
 protected:
  api::Json trial(const std::string& text) {
    api::Json report = run_trial(parse_scenario(text, "s.toml", Geography::modelled()),
                                 {.out = dir, .venue = {.programs = PROGRAMS}, .log = &std::cout});
    EXPECT_THAT(report["violations"], IsEmpty());
    EXPECT_EQ(report["matches"]["lost"], 0);
    EXPECT_GT(report["checked"]["inputs"], 0);
    EXPECT_TRUE(relays_are_gone());
    return report;
  }

  Child lab(std::vector<std::string> arguments) {
    arguments.insert(arguments.begin(), PROGRAMS "/tidewater-lab");
    return {arguments, dir / "log"};
  }

  static std::string ending_of(Child&& child) {
    eventually([&] { return child.ending().has_value(); });
    return child.ending().value_or("still runs");
  }

  api::Json await_relays() {
    EXPECT_TRUE(eventually([&] { return std::filesystem::exists(dir / "relays.json"); }))
        << contents(dir / "log");
    return relays = api::Json::parse(contents(dir / "relays.json"));
  }

  bool relays_are_gone() {
    if (relays.empty()) await_relays();
    return std::ranges::none_of(relays, [](const api::Json& relay) { return is_alive(relay.at("pid")); });
  }

  const ScratchFolder scratch;
  const std::filesystem::path dir = scratch.path;
  api::Json relays;
};

TEST_F(TrialTest, RelaysJoinLeadAndVanish) {
  const api::Json report = trial(R"(seed = 1
duration_s = 6
warmup_s = 1
mesh = { sites = ["london", "amsterdam", "paris"], joined_relays = { london = 2 } }
matches = { concurrent = 6, length_s = [1, 2], players = 2, pin = "london" }
players = [{ name = "wired" }]
faults = [{ at_s = 0, kind = "grow", target = "london", relays = 1, for_s = 4, vanish = true }])");
  EXPECT_GT(report["cost"]["led_by_joined_pct"], 0);
  EXPECT_THAT(contents(dir / "relays/london-joined-3/log"), HasSubstr("started relay=london-joined-3"));
  EXPECT_THAT(contents(dir / "mesh.toml"), testing::Not(HasSubstr("joined-")));
}

TEST_F(TrialTest, PlaySurvivesTheDeathOfTheBusiestRelay) {
  const api::Json report = trial(R"(seed = 1
duration_s = 4
warmup_s = 2
mesh.sites = ["london", "amsterdam", "paris", "frankfurt"]
matches = { concurrent = 2, length_s = [30, 30], players = 4 }
players = [{ name = "wired", link = { delay_ms = 3, jitter_ms = 2 }, clock_drift_ppm = 40 }]
faults = [{ at_s = 1, kind = "kill", target = "busiest" }])");
  EXPECT_EQ(report["matches"]["saved"], 2);
  EXPECT_EQ(report["checked"]["results"], 2);
  EXPECT_GE(report["failover"]["takeovers"], 1);
  EXPECT_GT(report["failover"]["gap_ms"]["max"], 100);
  EXPECT_GT(report["cost"]["matches_per_core"], 0);
  EXPECT_EQ(api::Json::parse(contents(dir / "report.json")), report);
  EXPECT_EQ(check::run_check(dir, std::cout), 0);
}

TEST_F(TrialTest, SpectatorsOutlastTheAuthorityAndTheirOwnRelay) {
  const api::Json report = trial(R"(seed = 3
duration_s = 7
warmup_s = 2
mesh.sites = ["london", "amsterdam", "paris", "frankfurt", "madrid"]
matches = { concurrent = 2, length_s = [30, 30], players = 4, pin = "london" }
players = [{ name = "wired", link = { delay_ms = 3 } }]
spectators = [
  { name = "fans", per_match = 20, cities = { madrid = 1 }, link = { delay_ms = 5, loss_pct = 1 } },
  { name = "coaches", per_match = 2, matches = 2, delay_s = 1, team = 1 },
]
faults = [{ at_s = 1, kind = "kill", target = "london" }, { at_s = 4, kind = "kill", target = "madrid" }])");
  const api::Json& fans = report["spectators"]["fans"];
  EXPECT_EQ(fans["saw_the_end"], 20);
  EXPECT_GT(fans["relay_changes"], 0);
  EXPECT_EQ(report["spectators"]["coaches"]["saw_the_end"], 4);
  EXPECT_GT(report["checked"]["spectator_states"], 0);
  EXPECT_EQ(check::run_check(dir, std::cout), 0);
}

TEST_F(TrialTest, EveryKindOfFaultAndPlayerKeepsThePromises) {
  const api::Json report = trial(R"(seed = 2
duration_s = 14
warmup_s = 1
mesh = { sites = ["london", "amsterdam", "paris", "frankfurt"], extra_relays = { london = 1 } }
matches = { concurrent = 2, length_s = [4, 8], pin = "london", step_cost_us = 5, state_bytes = 4096 }
players = [
  { name = "wired", per_match = 1, link = { delay_ms = 3 }, second_link = { delay_ms = 20 } },
  { name = "late", per_match = 1, late_by_ms = 60 },
  { name = "flaky", per_match = 1, reconnect_every_s = 2, link = { jitter_ms = 30, loss_pct = 2, duplicate_pct = 5 } },
  { name = "leaver", per_match = 1, leave_after_s = [1, 2] },
]
faults = [
  { at_s = 0, kind = "surge", matches = 2, for_s = 2 },
  { at_s = 1, kind = "reconnect", target = "london", share = 0.5, for_s = 0.5 },
  { at_s = 2, kind = "drain", target = "london", for_s = 1 },
  { at_s = 5, kind = "degrade", target = "london", peer = "paris", link = { loss_pct = 20 }, for_s = 1 },
  { at_s = 6, kind = "cut", target = "london", peer = "amsterdam", one_way = true, for_s = 1 },
  { at_s = 8, kind = "isolate", target = "busiest", from = "players", for_s = 1 },
  { at_s = 10, kind = "pause", target = "random", for_s = 0.5 },
  { at_s = 12, kind = "kill", target = "paris", for_s = 0.2, disk = "old" },
])");
  EXPECT_EQ(report["faults"].size(), 8U);
  EXPECT_GE(report["matches"]["created"], 4);
  EXPECT_GT(report["players"]["flaky"]["rejoin_ms"]["max"], 0);
  EXPECT_LT(report["players"]["late"]["lead_ms"]["p50"], 0);
}

TEST_F(TrialTest, CheatsSeeTheirTicksOnlyWithinTheirAllowance) {
  const api::Json report = trial(R"(seed = 3
duration_s = 4
warmup_s = 4
mesh = { sites = ["london", "amsterdam", "paris"] }
matches = { concurrent = 1, length_s = [30, 30], pin = "london" }
lobbies = [{ share = 1, cities = { london = 1 } }]
players = [
  { name = "wired", per_match = 2 },
  { name = "liar", per_match = 1, late_by_ms = 100, hidden_frames = 6 },
  { name = "switch", per_match = 1, lag_switch = { every_s = 1, for_ms = 500, late_ms = 100 } },
])");
  for (const char* const kind : {"liar", "switch"}) {
    EXPECT_EQ(report["players"][kind]["foreseen_pct"], 0) << kind;
    EXPECT_GT(report["players"][kind]["on_tick_pct"], 0) << kind;
  }
}

TEST_F(TrialTest, NarrowLinesAndACrashKeepThePromises) {
  const api::Json report = trial(R"(seed = 4
duration_s = 5
warmup_s = 1
mesh = { sites = ["london", "amsterdam", "paris", "frankfurt"], line = { mbit_s = 10, buffer_ms = 30 } }
matches = { concurrent = 2, length_s = [30, 30], players = 4, pin = "london" }
players = [{ name = "wired", link = { up_kbit_s = 256, down_kbit_s = 1000, buffer_kb = 16, mtu = 1280 } }]
faults = [
  { at_s = 0.5, kind = "throttle", target = "london", mbit_s = 0.05, for_s = 1 },
  { at_s = 3, kind = "crash", target = "busiest", for_s = 0.5, disk = "empty" },
])");
  EXPECT_GT(report["relays"]["london-1"]["line"]["out"]["dropped"], 0);
  EXPECT_GT(report["relays"]["london-1"]["line"]["in"]["dropped"], 0);
  EXPECT_EQ(report["cost"]["peers_per_thread_max"], 3);
  EXPECT_GE(report["failover"]["takeovers"], 1);
}

TEST_F(TrialTest, CommandsReachTheGameOnceAndInOrderThroughRestartsAndATakeover) {
  const api::Json report = trial(R"(seed = 3
duration_s = 4
warmup_s = 1
mesh.sites = ["london", "amsterdam", "paris", "frankfurt"]
players = [
  { name = "chatty", per_match = 3, command_every_s = 0.4, link = { jitter_ms = 30, loss_pct = 5, duplicate_pct = 5 } },
  { name = "flaky", per_match = 1, command_every_s = 0.4, reconnect_every_s = 4 },
]
faults = [{ at_s = 1, kind = "kill", target = "busiest" }]
[matches]
concurrent = 4
game = ")" CHAT_GAME R"(")");
  EXPECT_GE(report["failover"]["takeovers"], 1);
  EXPECT_GT(report["checked"]["commands"], 20);
}

constexpr std::string_view kBrittle = R"(seed = 1
duration_s = 2
warmup_s = 1
players = [{}]
mesh.sites = ["paris"]
matches.concurrent = 1
matches.game = ")" BRITTLE_GAME "\"\n";

TEST_F(TrialTest, AGameThatBreaksMissesTheServiceLevel) {
  const api::Json report = trial(std::string(kBrittle));
  EXPECT_THAT(api::to_text(report["missed"]), HasSubstr("results say game_fault"));
}

TEST_F(TrialTest, F1945AResultThatIsNotReadBackIsNamedWithWhetherItWasCalledSaved) {
  const Scenario scenario = parse_scenario(R"(seed = 1
duration_s = 2
warmup_s = 1
mesh.sites = ["london", "amsterdam", "paris"]
matches = { concurrent = 1, length_s = [30, 30], players = 2 }
players = [{ name = "wired" }]
faults = [{ at_s = 1, kind = "kill", target = "london", for_s = 1 },
          { at_s = 1, kind = "kill", target = "paris", for_s = 1 }])",
                                           "s.toml", Geography::modelled());
  const api::Json report =
      run_trial(scenario, {.out = dir, .venue = {.programs = PROGRAMS}, .log = &std::cout});
  EXPECT_THAT(report["violations"], IsEmpty());
  EXPECT_EQ(report["matches"]["lost"], 1);
  EXPECT_THAT(api::to_text(report["missed"]),
              HasSubstr("1 results that were never called saved were not read back"));
}

TEST_F(TrialTest, ABotThatCrashesEndsTheTrialWithTwoAndIsNamed) {
  std::ofstream(dir / "s.toml") << kBrittle << "matches.game_options = \"bot\"\n";
  EXPECT_EQ(ending_of(lab({"trial", dir / "s.toml", "--out", dir})), "exited with status 2");
  EXPECT_THAT(contents(dir / "log"), testing::ContainsRegex("the game broke at tick .*bot"));
  EXPECT_TRUE(relays_are_gone());
}

TEST_F(TrialTest, UpServesUntilItIsStopped) {
  Child up = lab({"up", "--out", dir});
  const api::Json first = await_relays().at(0);
  api::Client client({.url = first.at("api"), .token = contents(dir / "token")});
  EXPECT_EQ(client.status().body.at("relay"), first.at("name"));
  up.signal(SIGTERM);
  EXPECT_EQ(ending_of(std::move(up)), "exited with status 0");
  EXPECT_TRUE(relays_are_gone());
}

TEST_F(TrialTest, NoRelayOutlivesALabThatIsKilledNotEvenAPausedOne) {
  Child up = lab({"up", "--out", dir});
  ASSERT_EQ(kill(await_relays().at(0).at("pid"), SIGSTOP), 0);
  up.kill();
  EXPECT_TRUE(eventually([&] { return relays_are_gone(); }));
}

TEST_F(TrialTest, WhatCannotRunExitsWithTwoAndSaysWhy) {
  const std::string start =
      "seed = 1\nduration_s = 1\nplayers = [{}]\nmesh.sites = [\"paris\"]\nmatches.concurrent = 1\n";
  for (const auto& [line, cause] : {std::pair{"matches.speed = 2", "speed"},
                                    {"matches.game = \"absent.so\"", "absent.so"},
                                    {"matches.setup = \"gravity=3\"", "could not be created"}}) {
    std::ofstream(dir / "s.toml") << start << line;
    EXPECT_EQ(ending_of(lab({"trial", dir / "s.toml", "--out", dir})), "exited with status 2");
    EXPECT_THAT(contents(dir / "log"), HasSubstr(cause));
  }
  EXPECT_EQ(ending_of(lab({"trial"})), "exited with status 2");
  EXPECT_EQ(ending_of(lab({"check", dir / "nowhere"})), "exited with status 2");
}

}  // namespace
}  // namespace tw::lab
