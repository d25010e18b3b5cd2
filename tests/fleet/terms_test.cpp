#include <gmock/gmock.h>

#include <sstream>

#include "lab/fleet/machine.h"
#include "lab/fleet/summary.h"
#include "lab/shaping/dice.h"
#include "tests/base/scratch.h"

namespace tw::lab::fleet {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr std::string_view kFourSites = R"(
seed = 3
warmup_s = 20
duration_s = 300
matches = { concurrent = 610 }
players = [{ name = "wired" }]
faults = [{ at_s = 50, kind = "slow", target = "paris-1", for_s = 30 },
          { at_s = 200, kind = "kill", target = "frankfurt", for_s = 40 }]
[mesh]
sites = ["frankfurt", "london", "paris", "amsterdam"]
entry_relays_per_site = 1
)";

/// Four machines that meet every term. Frankfurt's relay is dead from 200 to 240 s.
class Terms : public testing::Test {
 protected:
  static constexpr std::int64_t kZero = 1'800'000'000;
  static constexpr Instant kT0{kZero * 1s};
  static constexpr RelayNumber kFrankfurt = 0;
  static constexpr RelayNumber kLondon = 1;
  static constexpr RelayNumber kParis = 2;
  static constexpr RelayNumber kAmsterdam = 3;

  Terms() {
    for (std::size_t number = 0; number < 4; ++number) {
      Tally& part = parts.emplace_back(Tally{.seed = 3, .part_count = 4, .parts = {number}});
      part.totals.tick_rate = 60;
      part.course.timed = {kT0, kT0 + 300s};
      part.figures.match_time = 150 * 300s;
      part.course.ticks = {{{number, period_of(kT0 + 60s)}, {10'000, 50, 9}}};
      part.hosts[number] = {.name = scenario.relays[number].name,
                            .wired = true,
                            .seconds = {{"packets_out", std::vector<std::int64_t>(300, 10'000)}}};
      for (std::int64_t second = kZero; second < kZero + 300; ++second) {
        part.pulses[second] = {.relays = 2, .leading = 150, .standing_by = 270};
        part.course.own_led[second] = 120;
      }
    }
    host(kFrankfurt).faults = {{1, kFrankfurt, {kT0 + 200s, kT0 + 240s}}};
  }

  HostRecord& host(std::size_t number) { return parts[number].hosts[number]; }

  void stall(std::size_t number, Duration at, Duration length = 50ms) {
    host(number).stalls.push_back({kT0 + at, kT0 + at + length});
  }

  /// A takeover, if there is no `why`.
  void move(Duration at, RelayNumber from, RelayNumber to, const std::string& why = "") {
    const std::uint32_t epoch = ++moves + 1;
    parts[to].course.successions.push_back({"m", epoch, kT0 + at, from, !why.empty(), to});
    if (!why.empty()) parts[from].course.departures["m"].push_back({from, epoch - 1, why});
  }

  api::Json missed() {
    std::vector<std::filesystem::path> paths;
    for (const Tally& part : parts) {
      paths.push_back(scratch.path / fmt::format("{}.zst", paths.size()));
      save_summary(part, scenario, paths.back(), summary_bytes);
    }
    report = merge(scenario, paths, {}, scratch.path, printed);
    EXPECT_EQ(at("/terms/held"), at("/terms/missed").empty());
    return at("/terms/missed");
  }

  [[nodiscard]] api::Json at(const std::string& path) const {
    return report.at(api::Json::json_pointer(path));
  }

  const ScratchFolder scratch;
  Scenario scenario = parse_scenario(kFourSites, "s.toml", Geography::modelled());
  std::vector<Tally> parts;
  std::uint32_t moves = 0;
  std::size_t summary_bytes = kSummaryBytesMax;
  api::Json report;
  std::ostringstream printed;
};

TEST_F(Terms, NoMachineIsExcusedAPromiseOrAResult) {
  stall(kParis, 10s);
  EXPECT_THAT(missed(), IsEmpty());
  EXPECT_EQ(at("/terms/live/full_size"), false);
  parts[kParis].totals.created = 1;
  parts[kParis].add(check::Findings{.violations = {{check::Promise::kSavedAndResumed, {}, "lost"}}});
  EXPECT_THAT(missed(), ElementsAre("broken promises: 1", "results not read back: 1"));
  parts.pop_back();
  EXPECT_THAT(missed(), testing::Contains("1 of 4 parts are missing"));
}

TEST_F(Terms, SixtyOfSixtyOneMatchesMustBeLive) {
  EXPECT_THAT(missed(), IsEmpty());
  parts[0].figures.match_time -= 300s;
  EXPECT_THAT(missed(), ElementsAre("live matches: 599.0 of 600.0"));
}

TEST_F(Terms, AMachineIsGrayFromAStallOrAFifthStolenUntilTenSecondsLater) {
  stall(kLondon, 10s, 49ms);
  for (std::int64_t second = 20; second < 25; ++second) host(kParis).stolen_ms[kZero + second] = 199;
  host(kAmsterdam).stolen_ms = {{kZero + 20, 500}, {kZero + 25, 500}};
  missed();
  EXPECT_THAT(at("/terms/gray/listed"), IsEmpty());
  stall(kLondon, 12s);
  for (auto& [second, ms] : host(kParis).stolen_ms) ms = 200;
  missed();
  ASSERT_EQ(at("/terms/gray/listed").size(), 2);
  EXPECT_EQ(at("/terms/gray/listed/0/from_s"), 12);
  EXPECT_DOUBLE_EQ(at("/terms/gray/listed/0/until_s"), 22.05);
  EXPECT_EQ(at("/terms/gray/listed/1/from_s"), 20);
  EXPECT_EQ(at("/terms/gray/listed/1/until_s"), 35);
}

TEST_F(Terms, ARunWithOverATwentiethGrayCannotHold) {
  for (int nth = 0; nth < 5; ++nth) stall(kParis, nth * 20s);
  EXPECT_THAT(missed(), IsEmpty());
  stall(kParis, 100s);
  EXPECT_THAT(missed(), ElementsAre(HasSubstr("machine-seconds that were gray: 5.0")));
}

TEST_F(Terms, OnlyThePlayersOwnGrayMachineExcusesAWait) {
  parts[kLondon].add(Stall{.ms = 999.9, .unix_s = kZero + 100});
  parts[kLondon].add(Stall{.ms = 3000, .unix_s = kZero + 12, .first_seats = {"paris-1"}});
  stall(kParis, 10s, 5s);
  EXPECT_THAT(missed(), ElementsAre("waits of a second on sound machines: 1"));
  stall(kLondon, 3s);
  EXPECT_THAT(missed(), ElementsAre("waits of a second on sound machines: 1"));
  stall(kLondon, 5s);
  EXPECT_THAT(missed(), IsEmpty());
  EXPECT_EQ(at("/terms/waits/on_gray"), 1);
  parts[kFrankfurt].add(Stall{.ms = 1000, .unix_s = kZero + 200});
  EXPECT_THAT(missed(), ElementsAre("waits of a second on sound machines: 1"));
}

TEST_F(Terms, AMatchMayLeaveAGrayMachineAndGoHomeWhichTheOldVerdictForbids) {
  parts[0].course.origins["m"] = {kLondon, scenario.city_of(kLondon)};
  stall(kLondon, 10s);
  move(10100ms, kLondon, kParis);
  move(40s, kParis, kLondon, "placement");
  EXPECT_THAT(missed(), IsEmpty());
  EXPECT_EQ(at("/terms/moves/by_cause"),
            api::Json::parse(R"({"from_unsound": {"takeover": 1}, "home": {"placement": 1}})"));
  EXPECT_THAT(printed.str(), HasSubstr("allows for no gray machine, it did not hold"));
  EXPECT_THAT(printed.str(), HasSubstr("By the launch's terms, it held"));
}

TEST_F(Terms, AMatchThatWasBornElsewhereMayGoToTheRelayThatItPrefers) {
  parts[0].course.origins["m"] = {kLondon, scenario.city_of(kLondon)};
  move(10s, kLondon, kParis, "placement");
  EXPECT_THAT(missed(), ElementsAre("moves between sound machines but to go home: 1"));
  parts[0].course.origins["m"].preferred = kParis;
  EXPECT_THAT(missed(), IsEmpty());
}

TEST_F(Terms, F1925AMatchThatLeavesTheRelayThatItPrefersIsNotGoingHome) {
  parts[0].course.origins["m"] = {kLondon, scenario.city_of(kLondon), kParis};
  move(10s, kLondon, kParis, "placement");
  move(20s, kParis, kLondon, "placement");
  EXPECT_THAT(missed(), ElementsAre("moves between sound machines but to go home: 1"));
}

TEST_F(Terms, ASummaryThatIsCutToFitKeepsEveryCount) {
  Dice dice(1);
  Tally& part = parts[kLondon];
  for (Duration at = 0s; at < 300s; at += 40s) stall(kLondon, at, 3s);
  for (int nth = 0; nth < 6000; ++nth) {
    const Instant at = kT0 + dice.between(0s, 300s);
    const Duration wait = dice.between(1001ms, 5s);
    const std::size_t match = dice.below(40);
    part.add(Stall{in_ms(wait), to_seconds(at.time_since_epoch()), std::to_string(match)});
    part.course.standstills.push_back({std::to_string(match), 1, {at, at + wait}, match % 4});
    if (nth < 500) part.add(check::Findings{.violations = {{.evidence = std::to_string(dice.next())}}});
  }
  const auto counts = [&] {
    return api::Json::array({missed(), at("/launch/missed"), at("/terms/waits/on_gray"),
                             at("/terms/waits/longest_on_gray_ms"), at("/launch/long_waits/explained")});
  };
  const api::Json whole = counts();
  ASSERT_GT(at("/violations").size(), 600);
  EXPECT_THAT(at("/cut"), IsEmpty());

  summary_bytes = 20'000;
  EXPECT_EQ(counts(), whole);
  EXPECT_LE(std::filesystem::file_size(scratch.path / "1.zst"), summary_bytes);
  EXPECT_THAT(printed.str(), HasSubstr("To fit, 1 summaries have only examples"));
}

TEST_F(Terms, ASummaryThatCannotListItsMovesDoesNotHold) {
  Dice dice(1);
  stall(kLondon, 10s);
  for (int nth = 0; nth < 2000; ++nth)
    parts[kParis].course.successions.push_back(
        {std::to_string(dice.next()), 2, kT0 + 11s, kLondon, false, kParis});
  EXPECT_THAT(missed(), IsEmpty());
  summary_bytes = 10'000;
  EXPECT_THAT(missed(), ElementsAre(HasSubstr("part 2 could not list all its 2000 moves")));
  EXPECT_LE(std::filesystem::file_size(scratch.path / "2.zst"), summary_bytes);
}

TEST_F(Terms, NoOtherMoveBetweenSoundMachinesHolds) {
  parts[0].course.origins["m"] = {kLondon, scenario.city_of(kLondon)};
  move(10s, kLondon, kParis, "placement");
  move(20s, kParis, kLondon, "players");
  stall(kLondon, 30s);
  move(41s, kLondon, kAmsterdam);
  move(241s, kAmsterdam, kFrankfurt, "placement");
  move(243s, kFrankfurt, kParis, "line");
  EXPECT_THAT(missed(), testing::Contains("moves between sound machines but to go home: 5"));
  EXPECT_EQ(at("/terms/moves/by_cause/needless"),
            api::Json::parse(R"({"line": 1, "placement": 2, "players": 1, "takeover": 1})"));
}

TEST_F(Terms, AMatchMayMoveTwiceForEachFault) {
  parts[0].course.origins["m"] = {kFrankfurt, scenario.city_of(kFrankfurt)};
  stall(kFrankfurt, 10s);
  move(11s, kFrankfurt, kParis);
  move(30s, kParis, kFrankfurt, "placement");
  move(200200ms, kFrankfurt, kParis);
  move(241s, kParis, kFrankfurt, "placement");
  EXPECT_THAT(missed(), IsEmpty());
  move(241500ms, kFrankfurt, kParis, "line");
  EXPECT_THAT(missed(), ElementsAre("matches that moved more than twice for one fault: 1"));
}

TEST_F(Terms, PacketsMayRiseByAFifthAndByWhatMovedMatchesNeed) {
  std::vector<std::int64_t>& sent = host(kLondon).seconds["packets_out"];
  std::fill(&sent[200], &sent[210], 90'000);
  std::fill(&sent[210], &sent[240], 18'000);
  EXPECT_THAT(missed(), IsEmpty());
  std::fill(&sent[210], &sent[240], 25'400);
  EXPECT_THAT(missed(), ElementsAre(HasSubstr("packets after the fault at 200 s: 1.3")));
  for (std::int64_t second = 200; second < 240; ++second)
    parts[kFrankfurt].pulses[kZero + second] = {.relays = 1};
  EXPECT_THAT(missed(), IsEmpty());
  std::fill(&sent[250], &sent[260], 18'400);
  EXPECT_THAT(missed(), ElementsAre("packets after the fault at 240 s: 1.21 times those of health"));
  for (std::size_t number = 0; number < 4; ++number) host(number).seconds.clear();
  EXPECT_THAT(missed(), testing::Contains("packets after the fault at 200 s: not measured"));
}

TEST_F(Terms, AMachineThatStaysGrayMustLoseOthersSeats) {
  const auto misses = ElementsAre("machines that stayed gray and kept others' seats: 1");
  host(kParis).faults = {{0, kParis, {kT0 + 50s, kT0 + 80s}}};
  EXPECT_THAT(missed(), misses);
  for (std::int64_t second = 70; second < 90; ++second)
    parts[kParis].pulses[kZero + second] = {.relays = 2, .leading = 125, .standing_by = 24};
  EXPECT_THAT(missed(), IsEmpty());
  parts[kParis].pulses[kZero + 70].leading = 126;
  EXPECT_THAT(missed(), misses);
  for (std::int64_t second = 70; second < 90; ++second) parts[kParis].pulses[kZero + second] = {.relays = 1};
  EXPECT_THAT(missed(), misses) << "its silence proves nothing";
}

TEST_F(Terms, LateTicksCountOnlyOnSoundMachines) {
  parts[kParis].course.ticks.begin()->second.own_late = 13;
  EXPECT_THAT(missed(), ElementsAre("ticks late of sound relays' own doing: 0.1%"));
  stall(kLondon, 55s);
  EXPECT_THAT(missed(), ElementsAre(HasSubstr("ticks late")));
  stall(kParis, 55s);
  EXPECT_THAT(missed(), IsEmpty());
}

TEST_F(Terms, APhaseSaysWhenItsMachinesWereDoneAndWhyTheLastWereLast) {
  for (std::size_t number = 0; number < 4; ++number) {
    parts[number].stints["ending"] = {kT0 + 300s, kT0 + 301s + 1s * static_cast<int>(number), 150};
    host(number).core_ms = {{kZero + 299, {0, 0, 1000, 0, 0}}, {kZero + 300, {500, 200, 0, 0, 300}}};
  }
  stall(kAmsterdam, 299s);
  parts[kParis].stints["ending"].matches = 200;
  parts[kLondon].course.successions = {{"m", 2, kT0 + 200200ms, kFrankfurt, false, kLondon}};
  parts[kFrankfurt].course.changeovers = {{"m", 2, kT0 + 200250ms}};
  const auto tell = [&](Activity::Kind kind, std::uint8_t match, RelayNumber other, Duration after) {
    Activity event{.relay = kLondon, .kind = kind, .other = other};
    event.match.bytes[0] = match;
    parts[kLondon].course.add(event, kT0 + 200s + after, 0);
  };
  tell(Activity::Kind::kSeatLost, 1, kFrankfurt, 300ms);
  tell(Activity::Kind::kSeatLost, 2, kParis, 300ms);
  tell(Activity::Kind::kWhole, 1, kFrankfurt, 3500ms);
  tell(Activity::Kind::kWhole, 2, kParis, 9s);
  for (std::int64_t second = 200; second < 244; ++second)
    parts[kFrankfurt].pulses[kZero + second].leading = 0;
  missed();
  std::map<std::string, double> lasts;
  for (const api::Json& phase : at("/phases")) lasts[phase.at("phase")] = phase.at("last_s");
  EXPECT_EQ(lasts, (std::map<std::string, double>{{"resumption after the kill", 0.25},
                                                  {"regrouping after the kill", 3.5},
                                                  {"return after the kill", 4.5},
                                                  {"ending", 4}}));
  EXPECT_EQ(at("/phases/3/half_s"), 2);
  EXPECT_EQ(at("/phases/3/time_pct/computing"), 50);
  EXPECT_EQ(at("/phases/3/last/0/why"), "gray");
  EXPECT_EQ(at("/phases/3/last/1/why"), "more work");
  EXPECT_EQ(at("/phases/3/last/2/why"), "waiting for others");
}

TEST_F(Terms, ASlowFaultStrikesAWholeMachineThatHasNoOther) {
  EXPECT_THAT(Layout(scenario, 4).targets_of(scenario.faults[0], kParis), ElementsAre(kParis, 4 + kParis));
  scenario.faults[1].target = scenario.faults[0].target;
  EXPECT_NO_THROW(Layout(scenario, 4));
  scenario.faults[1].at = 60s;
  EXPECT_THAT([&] { Layout(scenario, 4); },
              testing::ThrowsMessage<std::runtime_error>(HasSubstr("while it is slow")));
}

}  // namespace
}  // namespace tw::lab::fleet
