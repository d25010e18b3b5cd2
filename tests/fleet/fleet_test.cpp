// The test is the launcher: it starts the relays and the parts, and causes the fault.
#include "lab/fleet/fleet.h"

#include <gmock/gmock.h>
#include <sys/mman.h>

#include <fstream>
#include <future>

#include "api/client.h"
#include "lab/fleet/doors.h"
#include "lab/fleet/examiner.h"
#include "lab/mesh/child.h"
#include "lab/mesh/port_claims.h"
#include "lab/trial/lab_game.h"
#include "net/clock.h"
#include "tests/base/known_bug.h"
#include "tests/base/scratch.h"

namespace tw::lab::fleet {
namespace {

namespace fs = std::filesystem;
using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;

constexpr std::string_view kScenario = R"(
seed = 3
warmup_s = 1
duration_s = 5
mesh.sites = ["london", "paris", "amsterdam", "frankfurt"]
matches = { concurrent = 5, length_s = [2, 3], players = 4 }
[[players]]
name = "wired"
)";

class FleetTest : public testing::Test {
 protected:
  void list_hosts(std::size_t count) {
    std::ofstream file(dir / "hosts.csv");
    file << "address,api\n";
    while (count-- > 0) file << fmt::format("127.0.0.1:{},127.0.0.1:{}\n", ports.udp(2), ports.tcp());
  }

  [[nodiscard]] PartOptions part(std::size_t index) const {
    return {.mesh = dir / "mesh.toml",
            .out = dir / std::to_string(index),
            .share = {index, 2},
            .beside = index == 0 ? "" : "paris-1",
            .keep_every = index,
            .venue = venue};
  }

  std::deque<Child> start_relays() {
    list_hosts(4);
    write_mesh(scenario, dir / "hosts.csv", venue, dir);
    std::deque<Child> relays;
    for (const RelayPlan& relay : scenario.relays) {
      relays.emplace_back(std::vector<std::string>{venue.programs / "tidewater", "relay", "--mesh",
                                                   dir / "mesh.toml", "--name", relay.name},
                          dir / (relay.name + ".log"));
    }
    return relays;
  }

  fs::path save(const Tally& tally) {
    fs::path path = dir / fmt::format("{}.json", files++);
    save_tally(tally, path);
    return path;
  }

  const ScratchFolder scratch;
  const fs::path dir = scratch.path;
  const Scenario scenario = parse_scenario(kScenario, "s.toml", Geography::modelled());
  const Venue venue{.programs = PROGRAMS};
  PortClaims ports;
  int files = 0;
};

TEST_F(FleetTest, AHostGoesToTheSiteOrRelayThatItsRowNames) {
  const auto ports_of = [&](const char* last_site) {
    std::ofstream(dir / "hosts.csv") << "api;Site;name;address\n127.0.0.1:1;Frankfurt;rack-7;127.0.0.1:40\n"
                                        "127.0.0.1:2;;;127.0.0.1:30\n127.0.0.1:3;;paris-1;127.0.0.1:20\n"
                                     << "127.0.0.1:4;" << last_site << ";;127.0.0.1:10\n";
    write_mesh(scenario, dir / "hosts.csv", venue, dir);
    std::vector<int> first_ports;
    for (const RelayEntry& relay : read_mesh_file(dir / "mesh.toml").relays)
      first_ports.push_back(relay.address.port);
    return first_ports;
  };
  EXPECT_THAT(ports_of("london"), testing::ElementsAre(10, 20, 30, 40));
  EXPECT_THAT([&] { ports_of("paris"); },
              ThrowsMessage<std::runtime_error>(HasSubstr(":5: the scenario has no relay left at paris")));
}

TEST_F(FleetTest, TwoPartsPlayThroughTheLossOfARelay) {
  std::deque<Child> relays = start_relays();
  auto first = std::async(std::launch::async, [&] { return run_part(scenario, part(0)); });
  auto second = std::async(std::launch::async, [&] { return run_part(scenario, part(1)); });
  net::sleep_until(net::now() + 4s);
  std::ofstream(dir / "faults.csv") << fmt::format("kind,target,unix_s\nkill,london,{:.3f}\n",
                                                   to_seconds(net::now().time_since_epoch() + unix_offset()));
  relays.front().kill();
  const std::uint64_t created = first.get().totals.created + second.get().totals.created;

  const api::Json report =
      merge(scenario, {dir / "0/part.json", dir / "1/part.json"}, dir / "faults.csv", dir, std::cout);
  EXPECT_THAT(report.at("violations"), IsEmpty());
  EXPECT_THAT(report.at("unsaved"), IsEmpty());
  EXPECT_GE(created, 5);
  EXPECT_EQ(report.at("matches").at("saved"), created);
  EXPECT_EQ(report.at("checked").at("results"), created);
  EXPECT_GT(report.at("players").at("wired").at("inputs"), 0);
  EXPECT_GT(report.at("cost").at("cpu_seconds"), 0);
  EXPECT_GE(report.at("relays").at("paris-1").at("most_led"), 2);
  EXPECT_TRUE(std::ranges::any_of(report.at("seconds"),
                                  [](const api::Json& pulse) { return pulse.at("ticks") > 0; }));
  EXPECT_GT(report.at("frames").at("ticks"), 0);
  EXPECT_EQ(report.at("faults").at(0).at("relays").at(0), "london-1");
  EXPECT_EQ(report.at("placement").at("remote_players_pct"), 0);
  EXPECT_GT(fs::file_size(dir / "report.html"), 0);
  const auto kept = [&](const char* history) {
    return std::distance(fs::directory_iterator(dir / history), {}) - 1;
  };
  EXPECT_EQ(kept("0/history"), 0);
  EXPECT_GE(kept("1/history"), 2);
}

TEST_F(FleetTest, ASummarySaysWhyAMatchWasHandedOff) {
  std::deque<Child> relays = start_relays();
  Scenario longer = scenario;
  longer.matches.length = {60s, 60s};
  auto only = std::async(std::launch::async, [&] { return run_part(longer, part(1)); });
  const MeshFile mesh = read_mesh_file(dir / "mesh.toml");
  api::Client paris({mesh.relays[1].api_url(), mesh.token});
  const auto leads = [&] {
    const api::Answer status = paris.status();
    return status.ok() && status.body.at("leading") == 2;
  };
  while (!leads() && only.wait_for(100ms) != std::future_status::ready) {
  }
  std::ignore = paris.drain();
  std::vector<std::string> causes;
  for (const auto& [match, departures] : only.get().course.departures)
    causes.push_back(departures.back().why);
  EXPECT_THAT(causes, Contains("drain"));
}

TEST_F(FleetTest, AMatchThatIsNeverSavedIsDescribed) {
  std::deque<Child> relays = start_relays();
  Scenario longer = scenario;
  longer.matches.length = {60s, 60s};
  auto only = std::async(std::launch::async, [&] { return run_part(longer, part(0)); });
  const MeshFile mesh = read_mesh_file(dir / "mesh.toml");
  api::Client london({mesh.relays[0].api_url(), mesh.token});
  const auto led = [&] {
    std::size_t held = 0;
    for (const api::Json& peer : london.status().body.value("peers", api::Json::array()))
      held += peer.value("leading", 0U);
    return held;
  };
  while (led() < 3 && only.wait_for(100ms) != std::future_status::ready) {
  }
  for (std::size_t relay = 1; relay < relays.size(); ++relay) relays[relay].kill();
  const Tally tally = only.get();

  const api::Json unsaved = merge(scenario, {dir / "0/part.json"}, {}, dir, std::cout).at("unsaved");
  ASSERT_GE(unsaved.size(), 1);
  EXPECT_EQ(unsaved.size(), tally.totals.created - tally.totals.saved);
  const api::Json& first = unsaved.at(0);
  EXPECT_THAT(first.at("homes"),
              testing::UnorderedElementsAre("london-1", "paris-1", "amsterdam-1", "frankfurt-1"));
  EXPECT_EQ(first.at("last_seats").size(), 3);
  EXPECT_THAT(first.at("answers").at("london-1").at("result").get<std::string>(),
              testing::AnyOf(HasSubstr("unavailable: "), HasSubstr("not_finished: ")));
  EXPECT_TRUE(fs::exists(dir / "0/history" / (first.at("match").get<std::string>() + ".match")));
}

TEST_F(FleetTest, ARelayWhoseCallFailedIsPassedOverUnlessAllHave) {
  list_hosts(4);
  write_mesh(scenario, dir / "hosts.csv", venue, dir);
  const MeshFile mesh = read_mesh_file(dir / "mesh.toml");
  Backend backend(mesh);
  const Doors doors(scenario, mesh, backend, {0, 1});
  const auto call_in_vain = [&](RelayNumber relay) {
    bool answered = false;
    backend.call(
        Backend::Queue::kReads, relay, [](api::Client& client) { return client.status(); },
        [&](const api::Answer& /*answer*/) { answered = true; });
    while (!answered) {
      net::sleep_until(net::now() + 1ms);
      backend.poll();
    }
  };
  call_in_vain(0);
  EXPECT_THAT(doors.healthy(), testing::ElementsAre(1, 2, 3));
  for (RelayNumber relay = 1; relay < 4; ++relay) call_in_vain(relay);
  EXPECT_THAT(doors.healthy(), testing::ElementsAre(0, 1, 2, 3));
}

// F346: a part has gigabytes of history by the time that it restarts a relay.
TEST_F(FleetTest, ARelaysPeakMemoryIsNotItsLaunchers) {
  constexpr std::size_t kBallastMib = 1024;
  void* const ballast = mmap(nullptr, kBallastMib << 20, PROT_READ | PROT_WRITE,
                             MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0);
  ASSERT_EQ(munmap(ballast, kBallastMib << 20), 0);
  const std::deque<Child> relays = start_relays();
  const MeshFile mesh = read_mesh_file(dir / "mesh.toml");
  const Backend backend(mesh);
  Doors doors(scenario, mesh, backend, {0, 1});
  Tally tally{.totals = {.relays = std::vector<RelayFigures>(4)}};
  for (const Instant deadline = net::now() + 1min; tally.totals.relays[0].peak_rss_mib == 0;) {
    ASSERT_LT(net::now(), deadline);
    net::sleep_until(net::now() + 10ms);
    doors.poll({kLongAgo, kNever}, tally);
  }
  EXPECT_LT(tally.totals.relays[0].peak_rss_mib, kBallastMib);
}

TEST_F(FleetTest, SharesAddUp) {
  for (const std::size_t total : {0, 1, 6, 7, 1000}) {
    std::size_t sum = 0;
    for (std::size_t index = 0; index < 7; ++index) sum += PartShare{index, 7}.of(total);
    EXPECT_EQ(sum, total);
  }
}

TEST_F(FleetTest, AHostListMustFitTheScenario) {
  list_hosts(3);
  EXPECT_THAT([&] { write_mesh(scenario, dir / "hosts.csv", venue, dir); },
              ThrowsMessage<std::runtime_error>(HasSubstr("3 addresses, but the scenario has 4 relays")));
}

TEST_F(FleetTest, MergingKeepsViolationsAndStallsAndNamesAMissingPart) {
  Tally tally{.seed = 3, .part_count = 3, .parts = {0}};
  tally.add(Stall{.ms = 400, .unix_s = 10.2});
  const fs::path first = save(tally);
  tally.parts = {2};
  tally.add(Stall{.ms = 1500, .unix_s = 10.9});
  tally.add(check::Findings{.violations = {{.evidence = "twice"}}});

  const api::Json report = merge(scenario, {first, save(tally)}, {}, dir, std::cout);
  EXPECT_EQ(report.at("violations").at(0).at("evidence"), "twice");
  EXPECT_EQ(report.at("stalls").at("worst").at(0).at("ms"), 1500);
  EXPECT_EQ(report.at("stalls").at("by_second").at(0).at("matches"), 3);
  EXPECT_THAT(report.at("missed"), Contains("1 of 3 parts are missing"));
}

TEST_F(FleetTest, TheLaunchersFaultsTellWhatWasProvoked) {
  constexpr Instant kStart{1'800'000'000s};
  const std::string first = to_string(MatchId{{1}});
  const std::string second = to_string(MatchId{{2}});
  Tally tally{.seed = 3, .part_count = 1, .parts = {0}, .totals = {.tick_rate = 60}};
  Course& course = tally.course;
  course.timed = {kStart, kStart + 20s};
  course.successions = {
      {first, 2, kStart + 5200ms, 0}, {second, 2, kStart + 5200ms, 1}, {first, 3, kStart + 9s, 2, true}};
  course.changeovers = {{first, 2, kStart + 5220ms, 0, 230ms}, {first, 3, kStart + 9s, 0, 40ms}};
  course.ticks = {{{0, period_of(kStart + 5500ms)}, {100, 50, 50}},
                  {{1, period_of(kStart + 5500ms)}, {100, 2, 1}}};
  course.service = {{{0, period_of(kStart + 10s)}, {100, 2s}}, {{0, period_of(kStart + 12s)}, {120, 2s}}};
  course.remote = {1, 4};
  const auto merged = [&](const char* unix_s) {
    std::ofstream(dir / "faults.csv") << "kind,target,unix_s,for_s\npause,london-1," << unix_s << ",2\n";
    return merge(scenario, {save(tally)}, dir / "faults.csv", dir, std::cout).flatten();
  };
  api::Json report = merged("1800000005");
  EXPECT_EQ(report["/failover/takeovers"], 2);
  EXPECT_EQ(report["/failover/unprovoked"], 1);
  EXPECT_EQ(report["/failover/gap_ms/max"], 230);
  EXPECT_EQ(report["/failover/handoff_gap_ms/max"], 40);
  EXPECT_EQ(report["/failover/recovery_ms/max"], 3000);
  EXPECT_EQ(report["/frames/own_late_pct"], 1);
  EXPECT_EQ(report["/placement/remote_players_pct"], 25);
  EXPECT_THAT([&] { merged("5"); }, ThrowsMessage<std::runtime_error>(HasSubstr("were timed from")));
}

TEST_F(FleetTest, AWaitOfOverASecondAfterALoneFailureIsAViolation) {
  constexpr Instant kStart{1'800'000'000s};
  const auto violations = [&](Duration gap, const std::string& other_faults, bool far_flung = false) {
    const std::string match = to_string(MatchId{{1}});
    Tally tally{.seed = 3, .part_count = 1, .parts = {0}, .totals = {.tick_rate = 60}};
    tally.course.timed = {kStart, kStart + 20s};
    tally.course.successions = {{match, 2, kStart + 10s + gap, 0}};
    tally.course.changeovers = {
        {.match = match, .epoch = 2, .at = kStart + 10s + gap, .gap = gap, .far_flung = far_flung}};
    std::ofstream(dir / "faults.csv") << "kind,target,unix_s,for_s\nkill,london-1,1800000010,2\n"
                                      << other_faults;
    return merge(scenario, {save(tally)}, dir / "faults.csv", dir, std::cout).at("violations").size();
  };
  EXPECT_EQ(violations(1000ms, ""), 0);
  EXPECT_EQ(violations(1001ms, ""), 1);
  EXPECT_EQ(violations(1001ms, "pause,paris-1,1800000005,2\nkill,paris-1,1800000007,\n"), 1);
  EXPECT_EQ(violations(1001ms, "pause,paris-1,1800000009,2\n"), 0);
  EXPECT_EQ(violations(1001ms, "", true), 0);
}

/// One player's ticks stop when london-1 is paused, and no other relay takes its match over.
class StoppedMatch : public FleetTest {
 protected:
  static constexpr Duration kToUnixTime = 1'800'000'000s;
  static constexpr Instant kStart{};
  static constexpr Instant kStruck = kStart + 10s;

  StoppedMatch() {
    record.lineup.players = {{.kind = &kind}};
    record.readings = {{kStart, {0, 1, 2}}};
    tally.course.timed = {kStart + kToUnixTime, kStart + kToUnixTime + 20s};
  }

  /// The player stops 5 s after the fault.
  std::size_t violations(std::optional<Duration> wait, Epoch epoch = {1}) {
    Session& session = record.sessions.emplace_back(Session{history::Diary(0), kStart, kStruck + 5s});
    session.diary.write(kStart, history::Joined{});
    Tick tick;
    for (Instant at = kStart; at < session.ended; at += at == kStruck ? wait.value_or(1h) : 100ms) {
      session.diary.write(at, history::Provisional{epoch, ++tick});
      session.diary.write(at, history::Confirmed{tick});
    }
    Tally all = tally;
    all.course.add(record, wired_players_of(record, scenario), {kStart, kStart + 20s}, kToUnixTime);
    record.sessions.clear();
    std::ofstream(dir / "faults.csv") << "kind,target,unix_s,for_s\npause,london-1,1800000010,2\n";
    return merge(scenario, {save(all)}, dir / "faults.csv", dir, std::cout).at("violations").size();
  }

  PlayerKind kind{.name = "wired"};
  MatchRecord record{.match = {{1}}};
  Tally tally{.seed = 3, .part_count = 1, .parts = {0}, .totals = {.tick_rate = 60}};
};

TEST_F(StoppedMatch, IsAViolationIfItWaitsForItsAuthorityOrForGood) {
  EXPECT_EQ(violations(1000ms), 0);
  EXPECT_EQ(violations(1001ms), 1);
  EXPECT_EQ(violations(std::nullopt), 1);
}

TEST_F(StoppedMatch, IsJudgedByTheRelayThatLedItThen) {
  tally.course.successions = {{.match = to_string(record.match), .epoch = 2, .successor = 1}};
  EXPECT_EQ(violations(2s, {2}), 0);
  tally.course.successions.front().successor = 0;
  EXPECT_EQ(violations(2s, {2}), 1);
}

TEST_F(StoppedMatch, IsExcusedIfItWasNotPromisedTheSecond) {
  record.far_flung = true;
  EXPECT_EQ(violations(2s), 0);
  record.far_flung = false;
  record.readings.front().seats.pop_back();
  EXPECT_EQ(violations(2s), 0);
}

TEST_F(StoppedMatch, IsAViolationWhateverItsPlayersLines) {
  kind.name = "wifi";
  const std::size_t found = violations(std::nullopt);
  KNOWN_BUG("W3") EXPECT_EQ(found, 1);
}

TEST(BotsLapse, ShortensItsWaitForAVerdictButNotForAConfirmedTick) {
  const Instant start{};
  Session session{history::Diary(0), start, start + 2s};
  session.diary.write(start, history::Joined{});
  session.lapses = {{start + 500ms, start + 3s}};
  EXPECT_EQ(Experience(session, std::nullopt).gap_less_lapses({start, start + 1s}), 2s);
  for (Tick tick{1}; tick < Tick{20}; ++tick)
    session.diary.write(start + 100ms * tick.value, history::Confirmed{tick});
  EXPECT_EQ(Experience(session, std::nullopt).gap_less_lapses({start, start + 1s}), 500ms);
}

TEST_F(FleetTest, MergingRefusesWhatDoesNotBelong) {
  const fs::path part = save({.seed = 3, .part_count = 2, .parts = {0}});
  const auto refuses = [&](const fs::path& other, const char* cause) {
    EXPECT_THAT(
        [&] {
          merge(scenario, {part, other}, {}, dir, std::cout);
        },
        ThrowsMessage<std::runtime_error>(HasSubstr(cause)));
  };
  refuses(part, "is part 0 again");
  refuses(save({.seed = 4, .part_count = 2, .parts = {1}}), "another trial");
  list_hosts(1);
  refuses(dir / "hosts.csv", "is not a part's file");
}

TEST_F(FleetTest, AResultThatChangesOrVanishesIsAViolation) {
  using Answer = history::ResultAnswer;
  const LabGame game(scenario, venue);
  const Circumstances around{scenario};
  const PartOptions options = part(0);
  Tally tally;
  Examiner examiner(around, *game.game, {}, options, tally);
  const Answer saved{.final_tick = {9}, .outcome = "1"};
  examiner.remember({}, {saved});

  examiner.amend({}, {{.status = Answer::Status::kUnavailable}, saved});
  EXPECT_THAT(tally.violations, IsEmpty());
  examiner.amend({}, {{.final_tick = {9}, .outcome = "2"}});
  examiner.amend({}, {{.status = Answer::Status::kNoSuchResult}});
  EXPECT_EQ(tally.violations.size(), 2);
}

}  // namespace
}  // namespace tw::lab::fleet
