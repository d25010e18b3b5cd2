#include "lab/bench/bench.h"

#include <fmt/format.h>

#include <cmath>

#include "api/json.h"
#include "game/module.h"
#include "lab/bench/baseline.h"
#include "lab/bench/mesh_contender.h"
#include "lab/bench/scaling.h"
#include "lab/bench/series.h"
#include "lab/mesh/rig.h"
#include "lab/mesh/steal_meter.h"

namespace tw::bench {
namespace {

static_assert(Series::kMatchesMin % kMatchesPerGroup == 0);

/// For one figure in one round, each at a lower load.
constexpr int kAttemptsMax = 4;
constexpr Duration kSizingTime = 3s;
/// With room to spare, for the lab's bots, which cost more than any baseline's players.
constexpr std::size_t kMatchesPerPlayersCore = 70;
/// On each core, when threads are compared: twelve cores' players must fit on the other twenty.
constexpr std::size_t kScalingMatches = 80;

/// The contenders when threads are compared: one thread, many, and as many meshes of one thread side by side.
std::vector<std::string> scaling_names(std::size_t threads) {
  return {"threads_1", fmt::format("threads_{}", threads), fmt::format("meshes_{}", threads)};
}

/// The contenders, in the order of their turns. Tidewater goes first, because the others send datagrams of
/// the sizes that it did.
std::vector<std::string> lineup(const BenchOptions& options) {
  if (options.threads > 1) return scaling_names(options.threads);
  std::vector<std::string> names = BenchOptions{}.contenders;
  std::erase_if(names,
                [&](const std::string& name) { return std::ranges::count(options.contenders, name) == 0; });
  return names;
}

/// Throws if it cannot be loaded, or does not make the traffic that all contenders are compared on.
PlainGame plain_game(const BenchOptions& options) {
  if (options.game.module.empty()) {
    PlainGame brawl = PlainGame::brawl();
    return {brawl.game, options.game.setup.value_or(brawl.setup)};
  }
  const LoadedGame loaded =
      load_game(options.game.module, options.enet_game_options.value_or(options.game.options));
  if (!loaded.game) throw std::runtime_error(loaded.error);
  const tw_game& table = loaded.game->table();
  if (table.tick_rate != kTickRate || table.players_max < kPlayersPerMatch) {
    throw std::runtime_error(
        fmt::format("the benchmark plays {} players at {} Hz, and this game takes up to {} at {} Hz",
                    kPlayersPerMatch, kTickRate, table.players_max, table.tick_rate));
  }
  return {loaded.game, options.game.setup.value_or("")};
}

struct Entry {
  std::string name;
  std::function<Measurement(std::size_t matches, Duration duration)> run;
  Series series;
};

/// Every contender on one medium. They take turns, so that a slow minute of the machine's falls on all.
class Contest {
 public:
  Contest(const std::string& medium, const BenchOptions& options, std::ostream& log)
      : medium_(medium), options_(options), log_(log) {
    if (options.threads > 1) {
      const std::vector<std::string> names = scaling_names(options.threads);
      enter(names[0], {.meshes = 1, .threads = 1});
      enter(names[1], {.meshes = 1, .threads = options.threads});
      enter(names[2], {.meshes = options.threads, .threads = 1});
      return;
    }
    stage_.emplace(kind(), Seating{kServers, {{0}, {1}, {2}}});
    for (const std::string& name : lineup(options)) enter(name);
  }

  void run() {
    const Duration duration = std::chrono::seconds(options_.seconds);
    for (Entry& entry : entries_) {
      while (entry.series.sizing()) run_once(entry, std::min(duration, kSizingTime));
    }
    for (std::size_t round = 0; round < options_.rounds; ++round) {
      for (Entry& entry : entries_) {
        for (int attempt = 0; attempt < kAttemptsMax && !run_once(entry, duration);) ++attempt;
      }
    }
  }

  void write(api::Json& results) const {
    for (const Entry& entry : entries_) {
      const std::optional<double> median = entry.series.median();
      results[medium_][entry.name] = median ? api::Json(std::round(*median * 10) / 10) : api::Json();
      for (const Series::Run& run : entry.series.runs()) {
        results["runs"].push_back({{"medium", medium_},
                                   {"contender", entry.name},
                                   {"matches_per_server", run.matches},
                                   {"matches_per_core", run.measurement.matches_per_core},
                                   {"receive_share", run.measurement.receive_share},
                                   {"held", run.measurement.held},
                                   {"host_steal_pct", run.measurement.host_steal_pct},
                                   {"void", run.measurement.is_void},
                                   {"counts", run.counts},
                                   {"remark", run.measurement.remark}});
      }
    }
    results["datagram_bytes"] = {{"up", sizes_.up_bytes}, {"down", sizes_.down_bytes}};
  }

 private:
  [[nodiscard]] Medium kind() const { return medium_named(medium_); }

  void enter(const std::string& name) {
    const std::size_t playable = stage_->cores().players.size() * kMatchesPerPlayersCore / kServers;
    Entry entry{
        .name = name,
        .series = options_.matches != 0
                      ? Series::at(options_.matches)
                      : Series(options_.matches_max != 0 ? options_.matches_max : playable,
                               options_.game.module.empty() ? Series::kFirstMatches : Series::kMatchesMin)};
    if (name == "tidewater") {
      entry.run = [this](std::size_t matches, Duration duration) {
        const MeshMeasurement mesh = run_tidewater(
            *stage_, {matches * kServers, false, options_.game, options_.relay}, duration, fresh_folder());
        sizes_ = mesh.sizes;
        return mesh.measurement;
      };
    } else {
      entry.run = [this, baseline = name == "enet"
                                        ? enet_contender(plain_game(options_))
                                        : floor_contender()](std::size_t matches, Duration duration) {
        return run_baseline(baseline, *stage_, {matches, sizes_}, duration);
      };
    }
    entries_.push_back(std::move(entry));
  }

  void enter(const std::string& name, Spread spread) {
    entries_.push_back({name,
                        [this, spread](std::size_t matches, Duration duration) {
                          return run_spread(kind(), spread, matches, options_.game, options_.relay, duration,
                                            fresh_folder());
                        },
                        Series::at(options_.matches != 0 ? options_.matches : kScalingMatches)});
  }

  const std::filesystem::path& fresh_folder() { return folder_ = fresh_run_folder(options_.json); }

  bool run_once(Entry& entry, Duration duration) {
    const std::size_t matches = entry.series.matches();
    const Measurement measurement = entry.run(matches, duration);
    tidy_run_folder(folder_);
    const char* const outcome = measurement.held ? "held" : "MISSED";
    const char* const verdict = entry.series.sizing() ? "sizing" : measurement.is_void ? "VOID" : outcome;
    log_ << fmt::format("{:8} {:10} at {:3} matches {:6.0f} a core  {:6}  {}\n", medium_, entry.name, matches,
                        measurement.matches_per_core, verdict, measurement.remark)
         << std::flush;
    return entry.series.add(measurement);
  }

  std::string medium_;
  const BenchOptions& options_;
  std::ostream& log_;
  std::optional<Stage> stage_;    ///< The one that all contenders share, unless they differ in threads.
  std::filesystem::path folder_;  ///< Of the latest trial.
  DatagramSizes sizes_;
  std::vector<Entry> entries_;
};

bool summarize(const std::string& medium, const api::Json& figures, const BenchOptions& options,
               std::ostream& log) {
  if (std::ranges::any_of(figures, [](const api::Json& figure) { return figure.is_null(); })) {
    log << medium << ": not every contender has a figure: " << figures.dump() << '\n';
    return false;
  }
  const auto figure = [&](const std::string& name) { return figures.at(name).get<double>(); };
  const auto has = [&](const char* name) { return figures.contains("tidewater") && figures.contains(name); };
  std::vector<std::string> parts;
  for (const std::string& name : lineup(options))
    parts.push_back(fmt::format("{} {:.0f}", name, figure(name)));
  log << fmt::format("{}: {} matches a core", medium, fmt::join(parts, ", "));
  if (has("floor")) log << fmt::format("; {:.0f}% of the floor", 100 * figure("tidewater") / figure("floor"));
  if (has("enet")) log << fmt::format("; {:.2f} times ENet", figure("tidewater") / figure("enet"));
  if (options.threads > 1) {
    const std::vector<std::string> names = scaling_names(options.threads);
    log << fmt::format(
        "; with {} threads a core does {:.0f}% of what it does with one, and {:.0f}% of what it "
        "does with one on a machine as busy",
        options.threads, 100 * figure(names[1]) / figure(names[0]),
        100 * figure(names[1]) / figure(names[2]));
  }
  log << '\n';
  return true;
}

}  // namespace

bool run_bench(const BenchOptions& options, std::ostream& log) {
  const PlainMatch rehearsal(plain_game(options), 1);  // So that a bad module or setup fails at once.
  api::Json results;
  for (const std::string& medium : options.media) {
    for (const std::string& name : lineup(options)) results[medium][name] = nullptr;
  }
  // Now, so that a bad path fails at once, and after each medium, in case the next cannot run here.
  const auto save = [&] { lab::write_whole_file(options.json, api::to_text(results, 2) + "\n"); };
  save();
  for (const std::string& medium : options.media) {
    Contest contest(medium, options, log);
    contest.run();
    contest.write(results);
    save();
  }
  const api::Json& runs = results["runs"];
  const auto is_void = [](const api::Json& run) { return run.at("void") == true; };
  log << fmt::format("{} of {} runs were void: the machine's host took over {}% of their cores.\n",
                     std::ranges::count_if(runs, is_void), runs.size(), lab::kHostStealPctMax);
  bool complete = true;
  for (const std::string& medium : options.media)
    complete &= summarize(medium, results[medium], options, log);
  return complete;
}

}  // namespace tw::bench
