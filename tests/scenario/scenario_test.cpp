#include <gmock/gmock.h>

#include <fstream>

#include "config/toml_reader.h"
#include "lab/scenario/lineup.h"
#include "lab/scenario/trace_file.h"
#include "tests/base/scratch.h"

namespace tw::lab {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr std::string_view kLeast = R"(seed = 1
duration_s = 10
mesh.sites = ["london", "paris"]
matches.concurrent = 2
[[players]]
)";

Scenario parse(const std::string& more) {
  return parse_scenario(std::string(kLeast) + more, "s.toml", Geography::modelled());
}

class ScratchFile {
 public:
  explicit ScratchFile(std::string_view text) { std::ofstream(path, std::ios::binary) << text; }

  const ScratchFolder folder;
  const std::filesystem::path path = folder.path / "table.csv";
};

TEST(Scenario, FiveKeysAreEnough) {
  const Scenario scenario = parse("");
  EXPECT_EQ(scenario.warmup, 5s);
  EXPECT_EQ(scenario.relays.size(), 2U);
  const Lineup lineup = draw_lineup(scenario, players_per_match(scenario, 10), 0);
  ASSERT_EQ(lineup.players.size(), 10U);
  EXPECT_THAT(scenario.sites, testing::Contains(lineup.players[0].city));
  for (const Entrant& player : lineup.players) EXPECT_EQ(player.city, lineup.players[0].city);
}

TEST(Scenario, EveryShippedFileReads) {
  int files = 0;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(SCENARIOS_DIR)) {
    if (entry.path().extension() != ".toml") continue;
    EXPECT_NO_THROW(read_scenario(entry.path(), Geography::modelled())) << entry.path();
    ++files;
  }
  EXPECT_GE(files, 10);
}

TEST(Scenario, TimesMayBeFractionsAndFaultsAreSorted) {
  const Scenario scenario = parse(R"(link = { delay_ms = 2.5 }
[[faults]]
at_s = 3
kind = "surge"
matches = 5
[[faults]]
at_s = 0.25
kind = "degrade"
target = "busiest"
peer = "paris"
for_s = 0.1
link = { loss_pct = 12.5 })");
  EXPECT_EQ(scenario.players[0].links[0].delay, 2500us);
  const Fault& first = scenario.faults[0];
  EXPECT_EQ(first.at, 250ms);
  EXPECT_EQ(first.length, 100ms);
  EXPECT_EQ(first.peer.site, 1U);
  EXPECT_EQ(first.link.loss_pct, 12.5);
  EXPECT_EQ(scenario.faults[1].length, std::nullopt);
}

TEST(Scenario, SitesMayDifferInThreadsAndLinesMayLimitOnlyDatagrams) {
  const auto with = [](const std::string& keys) {
    return parse_scenario(keys + "\n" + std::string(kLeast), "s.toml", Geography::modelled());
  };
  const Scenario scenario = with(R"(mesh.threads_per_relay = 2
mesh.extra_relays = { paris = 1 }
mesh.entry_relays_per_site = 1
mesh.threads = { paris = 3 }
mesh.line = { datagrams_s = 20000, buffer_ms = 0 })");
  std::vector<int> threads;
  std::ranges::transform(scenario.relays, std::back_inserter(threads), &RelayPlan::threads);
  EXPECT_THAT(threads, testing::ElementsAre(2, 3, 3, 2, 2));
  EXPECT_EQ(scenario.line.datagrams_s, 20'000);
  EXPECT_EQ(scenario.line.buffer, 0ms);
  EXPECT_FALSE(scenario.line.limits());
  EXPECT_THAT([&] { with("mesh.threads = { milan = 2 }"); }, ThrowsMessage<ConfigError>(HasSubstr("milan")));
  EXPECT_THAT([&] { with("mesh.line.datagrams_s = 0"); },
              ThrowsMessage<ConfigError>(HasSubstr("datagrams_s")));
}

TEST(Scenario, AMistakeIsNamed) {
  const std::string fault = "[[faults]]\nat_s = 1\n";
  const std::vector<std::pair<std::string, std::string>> cases{
      {"link = { delay = 3 }", "delay"},
      {"link = { stall_ms = 3 }", "stall_every_s"},
      {"link = { trace = \"nowhere.csv\" }", "nowhere.csv"},
      {"link = { buffer_kb = 3 }", "up_kbit_s"},
      {fault + "kind = \"throttle\"\ntarget = \"paris\"", "mbit_s"},
      {"share = 1\nper_match = 1", "per_match"},
      {"leave_after_s = [9, 2]", "leave_after_s"},
      {"[[lobbies]]\ncities = { atlantis = 1 }", "atlantis"},
      {fault + "kind = \"kill\"", "target"},
      {fault + "kind = \"kill\"\ntarget = \"milan\"", "milan"},
      {fault + "kind = \"pause\"\ntarget = \"paris\"\ndisk = \"old\"", "disk"},
      {fault + "kind = \"cut\"\ntarget = \"paris\"", "peer"},
      {fault + "kind = \"explode\"", "kind"}};
  for (const auto& mistake : cases) {
    EXPECT_THAT([&] { parse(mistake.first); }, ThrowsMessage<ConfigError>(HasSubstr(mistake.second)));
  }
}

TEST(Lineup, HasExactlyItsPerMatchPlayersAndDrawsTheRestByShare) {
  const Scenario scenario = parse("share = 3\n[[players]]\nshare = 1\n[[players]]\nper_match = 2");
  std::ptrdiff_t first_kind = 0;
  for (std::uint64_t number = 0; number < 1000; ++number) {
    const Lineup lineup = draw_lineup(scenario, 10, number);
    ASSERT_EQ(std::ranges::count(lineup.players, &scenario.players[2], &Entrant::kind), 2);
    first_kind += std::ranges::count(lineup.players, scenario.players.data(), &Entrant::kind);
  }
  EXPECT_NEAR(static_cast<double>(first_kind), 6000, 150);
  EXPECT_THROW(players_per_match(scenario, 1), ConfigError);
  EXPECT_EQ(players_per_match(parse("per_match = 4"), 10), 4U);
}

TEST(Geography, TheModelGrowsWithDistance) {
  const Geography world = Geography::modelled();
  const auto from_london = [&](const char* city) {
    return in_ms(world.round_trip(world.find("london").value(), world.find(city).value()));
  };
  EXPECT_EQ(from_london("london"), 0);
  EXPECT_NEAR(from_london("paris"), 11, 1);
  EXPECT_NEAR(from_london("sydney"), 300, 20);
}

TEST(Geography, ReadsATableHoweverItWasSaved) {
  for (const char* text : {"\xef\xbb\xbfname,\"A\",New York,\r\n\r\nnew-york, 7.5 ,0,\r\na,0,7.5,\r\n,,,\r\n",
                           "name,a,new-york\na,0,7.5\nnew-york,0,0", "name,a,new-york\na,-\nnew-york,7.5,",
                           "name,a,new-york\na,0,7\nnew-york,8,0", "name;a;new-york\na;0;7,5\nnew-york;7,5;0",
                           "\ta\tnew-york\na\t\t7.5\nnew-york\t7.5\t",
                           "Round trips, July\n\nnew-york,country,name,a\n7.5,fr,a,0\n0,us,new-york,7.5"}) {
    const ScratchFile file(text);
    const Geography table = Geography::read(file.path);
    EXPECT_EQ(table.round_trip(table.find("a").value(), table.find("new-york").value()), 7500us) << text;
  }
}

TEST(Geography, NamesWhatIsWrongWithATable) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"name a b\na 0 1\nb 1 0", "commas"},
      {"name,a,b\na,0,1\nb,far,0", ":3: a must be"},
      {"name,a,b\na,0\nb,,0", "no round trip between a and b"},
      {"name;a;b\na;0;1,250\nb;1,250;0", "thousands"},
      {"name;a;b\na;0;1.250\nb;2,5;0", "12,5"},
      {"from,to,ms\na,b,1", "square"},
      {"name,a,a\na,0,1", "two columns"},
      {"name,a\na,0\na,0", "second row"}};
  for (const auto& mistake : cases) {
    const ScratchFile file(mistake.first);
    EXPECT_THAT([&] { Geography::read(file.path); }, ThrowsMessage<ConfigError>(HasSubstr(mistake.second)));
  }
}

TEST(TraceFile, AnEmptyRoundTripIsALoss) {
  const ScratchFile file("RTT ms;seq;time_ms\n20;1;0\n;2;10\n40;3;20\n30;4;30\n");
  const Trace trace = read_trace(file.path);
  EXPECT_TRUE(trace.at(15ms).lost);
  EXPECT_EQ(trace.median_round_trip(), 30ms);
}

}  // namespace
}  // namespace tw::lab
