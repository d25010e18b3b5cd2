#include "lab/bench/mesh_contender.h"

#include <fmt/format.h>

#include <cmath>
#include <sstream>

#include "lab/bench/plain_match.h"
#include "lab/report/report.h"
#include "lab/trial/trial.h"

namespace tw::bench {
namespace {

/// The links, players and match lengths of scenarios/failover.toml, without its faults. The ramp is long
/// because a relay takes matches for dearer than they are until it has measured some.
constexpr std::string_view kScenario = R"(
seed = 13
duration_s = 1
warmup_s = 10

[mesh]
sites = ["london", "amsterdam", "paris"]
backbone = { jitter_ms = 1, loss_pct = 0.05 }

[matches]
concurrent = 1
length_s = [15, 60]

[[players]]
name = "wired"
share = 0.5
link = { delay_ms = 3, jitter_ms = 2, loss_pct = 0.05 }
clock_drift_ppm = 40

[[players]]
name = "wifi"
share = 0.42
link = { delay_ms = 6, jitter_ms = 12, loss_pct = 0.5, loss_burst = 2, reorder_pct = 0.2, stall_every_s = 45, stall_ms = 110 }
clock_drift_ppm = 80

[[players]]
name = "mobile"
share = 0.08
link = { delay_ms = 18, jitter_ms = 35, loss_pct = 1.5, loss_burst = 4, duplicate_pct = 1, stall_every_s = 12, stall_ms = 220 }
clock_drift_ppm = 150
)";

std::size_t mean_bytes(const lab::Scenario& scenario, const api::Json& report, const char* rate) {
  double bytes_per_s = 0;
  for (const lab::PlayerKind& kind : scenario.players) {
    bytes_per_s += kind.share * report.at("players").at(kind.name).at(rate).get<double>();
  }
  return static_cast<std::size_t>(std::lround(bytes_per_s / report.at("tick_rate").get<double>()));
}

/// Of the datagrams that relays sent to players.
double exchanged_pct(const api::Json& report) {
  double exchanged = 0;
  double sent = 0;
  for (const api::Json& relay : report.at("relays")) {
    exchanged += relay.at("counters").value("exchanged_datagrams", 0.0);
    sent += relay.at("counters").value("player_datagrams_out", 0.0);
  }
  return sent > 0 ? 100 * exchanged / sent : 0;
}

}  // namespace

std::filesystem::path fresh_run_folder(const std::filesystem::path& results) {
  const std::filesystem::path runs = std::filesystem::path(results) += ".runs";
  int number = 1;
  while (!std::filesystem::create_directories(runs / std::to_string(number))) ++number;
  return runs / std::to_string(number);
}

void tidy_run_folder(const std::filesystem::path& folder) {
  std::error_code holds_a_record;
  std::filesystem::remove(folder, holds_a_record);
  std::filesystem::remove(folder.parent_path(), holds_a_record);
}

MeshMeasurement run_tidewater(const Stage& stage, const MeshLoad& load, Duration duration,
                              const std::filesystem::path& out) {
  lab::Scenario scenario = lab::parse_scenario(kScenario, "the benchmark", lab::Geography::modelled());
  scenario.matches.concurrent = load.matches;
  scenario.matches.players = kPlayersPerMatch;
  scenario.matches.game = load.game.module;
  scenario.matches.game_options = load.game.options;
  scenario.matches.setup = load.game.setup;
  if (load.one_leader) {
    scenario.matches.pin = lab::SiteNumber{};
    scenario.lobbies = {{.cities = {{scenario.sites.front()}}}};
  }
  scenario.threads_per_relay = stage.venue().hosts.front().cpus.size();
  scenario.duration = duration;

  std::ostringstream log;
  Duration receive_cpu{};
  const auto on_timing = [&](bool starting) {
    receive_cpu = starting ? stage.receive_cpu_time() : stage.receive_cpu_time() - receive_cpu;
  };
  lab::Venue venue = stage.venue();
  venue.other_relay = load.relay;
  const api::Json report = lab::run_trial(scenario, {out, venue, &log, on_timing, false, load.on_ready});
  if (!report.at("violations").empty()) {
    std::ostringstream evidence;
    lab::print_summary(report, evidence);
    throw std::runtime_error(
        fmt::format("a promise was broken: see {}\n{}", (out / "report.json").string(), evidence.str()));
  }

  const double receive_seconds = std::chrono::duration<double>(receive_cpu).count();
  const double cpu_seconds = report.at("cost").at("cpu_seconds").get<double>();
  const api::Json& frames = report.at("frames");
  const auto missed = report.at("missed").get<std::vector<std::string>>();
  std::string remark = fmt::format("{:.3f}% on time, {:.0f}% by exchange, {:.1f} standby steps a tick",
                                   frames.at("on_time_pct").get<double>(), exchanged_pct(report),
                                   frames.at("standby_steps_per_tick").get<double>());
  const api::Json& dropped = report.at("lab").at("link_dropped");
  if (dropped.at("up") != 0 || dropped.at("down") != 0) remark += "; the links dropped " + dropped.dump();
  for (const std::string& miss : missed) remark += "; " + miss;
  if (missed.empty()) {
    std::filesystem::remove_all(out);
  } else {
    remark += "; see " + out.string();
  }
  return {{.matches_per_core = report.at("cost").at("match_seconds").get<double>() / cpu_seconds,
           .receive_share = receive_seconds / cpu_seconds,
           .held = missed.empty(),
           .remark = remark,
           .host_steal_pct = report.at("cost").at("host_steal_pct"),
           .is_void = report.at("void")},
          {mean_bytes(scenario, report, "up_bytes_per_s"), mean_bytes(scenario, report, "down_bytes_per_s")},
          report};
}

}  // namespace tw::bench
