// What lets one lab judge two releases.
#include <gmock/gmock.h>

#include <regex>

#include "lab/mesh/failed_runs.h"
#include "lab/mesh/rig.h"
#include "lab/mesh/steal_meter.h"
#include "tests/base/scratch.h"

namespace tw::lab {
namespace {

namespace fs = std::filesystem;

Scenario with_every_kind_of_relay() {
  return parse_scenario(R"(seed = 1
duration_s = 1
mesh = { sites = ["london", "paris", "milan"], entry_relays_per_site = 1, joined_relays_per_site = 1 }
matches = { concurrent = 1, step_cost_us = 5 }
[[players]])",
                        "s.toml", Geography::modelled());
}

TEST(AnotherRelease, BringsItsOwnGamesEvenThroughALink) {
  const ScratchFolder dir;
  fs::create_directories(dir.path / "old/bin");
  write_whole_file(dir.path / "old/bin/tidewater", "");
  fs::create_symlink(dir.path / "old/bin/tidewater", dir.path / "link");
  EXPECT_EQ(game_for(with_every_kind_of_relay(), {.other_relay = dir.path / "link"}, StepCost::kBurned).path,
            fs::canonical(dir.path) / "old/lib/heavy_brawl.so");
}

TEST(AnotherRelease, IsGivenOnlyKeysThatRelease070Knows) {
  const ScratchFolder dir;
  const Scenario scenario = with_every_kind_of_relay();
  const Venue::Host host{.xdp_interface = "eth0", .cpus = {0}};
  const LocalMesh mesh(scenario, {.hosts = std::vector(scenario.relays.size(), host)}, dir.path);
  const std::string text = contents(dir.path / "mesh.toml");
  EXPECT_THAT(text, testing::HasSubstr("\nversion = 1\n"));
  const std::regex known(
      R"(|#.*|\[\[(games|sites|relays)\]\]|(version|secret|token|seats|path|options|name|latitude|longitude|id|)"
      R"(site|threads|cpus|entry|address|trunk_address|api|api_plain_http|data|io|interface) = .*)");
  std::istringstream lines(text);
  for (std::string line; std::getline(lines, line);) EXPECT_TRUE(std::regex_match(line, known)) << line;
}

TEST(FailedRuns, AreSetAsideByTheNextAndOthersAreReplaced) {
  const ScratchFolder dir;
  const Scenario scenario = with_every_kind_of_relay();
  const auto run = [&](const std::string& log, const char* file, const char* text) {
    const LocalMesh mesh(scenario, {}, dir.path);
    write_whole_file(mesh.log_of(0), log);
    write_whole_file(dir.path / file, text);
  };
  run("held", "report.json", R"({"held": true})");
  run("missed", "report.json", R"({"held": false})");
  run("died", kUnfinishedMark, "");
  run("held", "report.json", R"({"held": true})");
  run("held", "report.json", R"({"held": true})");
  const fs::path log = fs::path("relays") / scenario.relays[0].name / "log";
  EXPECT_EQ(contents(dir.path / "failed/1" / log), "missed");
  EXPECT_EQ(contents(dir.path / "failed/1/report.json"), R"({"held": false})");
  EXPECT_EQ(contents(dir.path / "failed/2" / log), "died");
  EXPECT_FALSE(fs::exists(dir.path / "failed/3"));
}

TEST(StolenTime, IsSummedOverTheCoresInUse) {
  std::istringstream stat(R"(cpu  9 9 9 9 9 9 9 999 9 9
cpu0 1 2 3 4 5 6 7 100 9 10
cpu1 1 2 3 4 5 6 7 800 9 10
cpu10 1 2 3 4 5 6 7 50 9 10
intr 1 2 3 4 5 6 7 8 9
)");
  EXPECT_EQ(stolen_from(stat, {0, 10}), 1500ms);
}

}  // namespace
}  // namespace tw::lab
