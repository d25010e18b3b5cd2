#include "lab/bench/compare.h"

#include <fmt/format.h>

#include <future>
#include <latch>

#include "lab/bench/mesh_contender.h"
#include "lab/mesh/rig.h"

namespace tw::bench {
namespace {

constexpr std::array<const char*, 2> kBuilds{"old", "new"};
constexpr std::array<const char*, 5> kParts{"total", "shard", "child", "kernel", "other"};
/// A mesh that refuses matches spreads its fixed costs over fewer.
constexpr double kLiveShareMin = 0.98;

api::Json run_build(const CompareOptions& options, std::size_t build, std::size_t place, std::latch& ready,
                    const std::filesystem::path& out) {
  bool arrived = false;
  const auto on_ready = [&] {
    arrived = true;
    ready.arrive_and_wait();
  };
  try {
    // Sharing cores cools each other's caches, and makes a round three times as noisy.
    const bool apart = lab::core_count() >= 4 * kServers;
    const std::size_t first = apart ? place * kServers : 0;
    const Stage stage(medium_named(options.medium),
                      {(apart ? 2 : 1) * kServers, {{first}, {first + 1}, {first + 2}}},
                      lab::Venue::io_named(options.io[build]));
    const MeshLoad load{options.matches * kServers, false, options.game, options.relays[build], on_ready};
    const MeshMeasurement run = run_tidewater(stage, load, std::chrono::seconds(options.seconds), out);
    const double live = run.report.at("matches").at("mean_live");
    return {{"tick_us", run.report.at("cost").at("tick_us")},
            {"full", live >= kLiveShareMin * static_cast<double>(load.matches)},
            {"held", run.measurement.held},
            {"void", run.measurement.is_void},
            {"host_steal_pct", run.measurement.host_steal_pct},
            {"remark", run.measurement.remark}};
  } catch (...) {
    if (!arrived) ready.count_down();
    throw;
  }
}

/// The builds take turns to start first, and to have the first cores.
api::Json run_round(const CompareOptions& options, std::size_t round) {
  const std::filesystem::path folder = fresh_run_folder(options.json);
  std::latch ready(2);
  std::array<std::future<api::Json>, 2> runs;
  for (std::size_t place = 0; place < runs.size(); ++place) {
    const std::size_t build = (place + round) % runs.size();
    runs[build] = std::async(std::launch::async, run_build, std::cref(options), build, place, std::ref(ready),
                             folder / kBuilds[build]);
  }
  api::Json both;
  for (std::size_t build = 0; build < runs.size(); ++build) both[kBuilds[build]] = runs[build].get();
  tidy_run_folder(folder);
  return both;
}

/// Why the round does not count, if it does not.
std::string_view flaw_of(const api::Json& round) {
  if (round.at("old").at("void") == true || round.at("new").at("void") == true) return "VOID";
  return round.at("old").at("full") == true && round.at("new").at("full") == true ? "" : "NOT FULL";
}

double total_of(const api::Json& run) {
  return run.at("tick_us").at("total");
}

std::string row_of(const std::string& name, const api::Json& run) {
  std::string row = fmt::format("{:10}", name);
  for (const char* part : kParts) row += fmt::format("{:8.1f}", run.at("tick_us").at(part).get<double>());
  return row;
}

}  // namespace

api::Json sum_up(const api::Json& rounds) {
  std::vector<api::Json> fair;
  std::ranges::copy_if(rounds, std::back_inserter(fair),
                       [](const api::Json& one) { return flaw_of(one).empty(); });
  if (fair.empty()) return nullptr;
  api::Json sum{{"rounds", fair.size()}};
  for (const char* build : kBuilds) {
    for (const char* part : kParts) {
      double all = 0;
      for (const api::Json& round : fair) all += round.at(build).at("tick_us").at(part).get<double>();
      sum[build]["tick_us"][part] = all / static_cast<double>(fair.size());
    }
  }
  std::vector<double> ratios;
  for (const api::Json& round : fair) ratios.push_back(total_of(round.at("new")) / total_of(round.at("old")));
  sum["ratio"] = total_of(sum.at("new")) / total_of(sum.at("old"));
  sum["ratio_min"] = std::ranges::min(ratios);
  sum["ratio_max"] = std::ranges::max(ratios);
  return sum;
}

bool run_compare(const CompareOptions& options, std::ostream& log) {
  if (options.medium != "veth" && options.io != CompareOptions{}.io)
    throw std::runtime_error("--io needs --medium veth");
  api::Json rounds = api::Json::array();
  const auto save = [&] {
    const api::Json results{{"old", options.relays[0].string()},
                            {"new", options.relays[1].string()},
                            {"medium", options.medium},
                            {"io", options.io},
                            {"mean", sum_up(rounds)},
                            {"rounds", rounds}};
    lab::write_whole_file(options.json, api::to_text(results, 2) + "\n");
  };
  save();  // So that a bad path fails at once.
  log << fmt::format("us a tick {:>8}\n", fmt::join(kParts, "")) << std::flush;
  while (rounds.size() < options.rounds) {
    const api::Json& round = rounds.emplace_back(run_round(options, rounds.size()));
    save();
    log << row_of("old", round.at("old")) << '\n'
        << row_of("new", round.at("new"))
        << fmt::format("  x{:.3f} {}\n", total_of(round.at("new")) / total_of(round.at("old")),
                       flaw_of(round))
        << std::flush;
  }
  const api::Json mean = sum_up(rounds);
  if (mean.is_null()) {
    log << "No round counts: the machine's host took too much, or a mesh had no room for its matches.\n";
    return false;
  }
  for (const std::string build : kBuilds) log << row_of("mean " + build, mean.at(build)) << '\n';
  log << fmt::format(
      "A tick of the new build costs {:.3f} of the old one's ({:.3f} to {:.3f}), in {} of {} rounds.\n",
      mean.at("ratio").get<double>(), mean.at("ratio_min").get<double>(), mean.at("ratio_max").get<double>(),
      mean.at("rounds").get<int>(), rounds.size());
  return true;
}

}  // namespace tw::bench
