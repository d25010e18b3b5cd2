#include "lab/bench/bench.h"

#include <fmt/format.h>
#include <unistd.h>

#include <cmath>

#include "api/json.h"
#include "lab/bench/baseline.h"
#include "lab/bench/mesh_contender.h"
#include "lab/bench/series.h"
#include "lab/mesh/rig.h"

namespace tw::bench {
namespace {

static_assert(Series::kMatchesMin % kMatchesPerGroup == 0);

/// For one figure in one round, each at a lower load.
constexpr int kAttemptsMax = 4;
constexpr Duration kSizingTime = 3s;
/// With room to spare, for the lab's bots, which cost more than any baseline's players.
constexpr std::size_t kMatchesPerPlayersCore = 70;

struct Entry {
  std::string name;
  std::function<Measurement(std::size_t matches, Duration duration)> run;
  Series series;
};

/// Every contender on one medium. They take turns, so that a slow minute of the machine's falls on all.
class Contest {
 public:
  Contest(const std::string& medium, const BenchOptions& options, std::ostream& log)
      : medium_(medium),
        options_(options),
        log_(log),
        stage_(medium == "veth" ? Medium::kVeth : Medium::kLoopback, kServers) {
    const std::size_t matches_max = options.matches_max != 0
                                        ? options.matches_max
                                        : stage_.cores().players.size() * kMatchesPerPlayersCore / kServers;
    // Tidewater goes first, because the others send datagrams of the sizes that it did.
    entries_.push_back({"tidewater",
                        [this](std::size_t matches, Duration duration) {
                          const MeshMeasurement mesh = run_tidewater(stage_, matches, duration, scratch_);
                          std::filesystem::remove_all(scratch_);
                          sizes_ = mesh.sizes;
                          return mesh.measurement;
                        },
                        Series(matches_max)});
    for (const auto& [name, contender] :
         {std::pair{"enet", enet_contender()}, {"floor", floor_contender()}}) {
      entries_.push_back({name,
                          [this, baseline = contender](std::size_t matches, Duration duration) {
                            return run_baseline(baseline, stage_, {matches, sizes_}, duration);
                          },
                          Series(matches_max)});
    }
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
                                   {"counts", run.counts},
                                   {"remark", run.measurement.remark}});
      }
    }
    results["datagram_bytes"] = {{"up", sizes_.up_bytes}, {"down", sizes_.down_bytes}};
  }

 private:
  bool run_once(Entry& entry, Duration duration) {
    const std::size_t matches = entry.series.matches();
    const Measurement measurement = entry.run(matches, duration);
    const char* const verdict = entry.series.sizing() ? "sizing" : measurement.held ? "held" : "MISSED";
    log_ << fmt::format("{:8} {:9} {} x {:3} matches {:6.0f} a core  {:6}  {}\n", medium_, entry.name,
                        kServers, matches, measurement.matches_per_core, verdict, measurement.remark)
         << std::flush;
    return entry.series.add(measurement);
  }

  std::string medium_;
  const BenchOptions& options_;
  std::ostream& log_;
  Stage stage_;
  std::filesystem::path scratch_ =
      std::filesystem::temp_directory_path() / fmt::format("tidewater-bench-{}", getpid());
  DatagramSizes sizes_;
  std::vector<Entry> entries_;
};

bool summarize(const std::string& medium, const api::Json& figures, std::ostream& log) {
  if (std::ranges::any_of(figures, [](const api::Json& figure) { return figure.is_null(); })) {
    log << medium << ": not every contender has a figure: " << figures.dump() << '\n';
    return false;
  }
  const auto figure = [&](const char* name) { return figures.at(name).get<double>(); };
  log << fmt::format(
      "{}: floor {:.0f}, ENet {:.0f}, Tidewater {:.0f} matches a core: {:.0f}% of the floor, {:.2f} times "
      "ENet\n",
      medium, figure("floor"), figure("enet"), figure("tidewater"),
      100 * figure("tidewater") / figure("floor"), figure("tidewater") / figure("enet"));
  return true;
}

}  // namespace

bool run_bench(const BenchOptions& options, std::ostream& log) {
  api::Json results;
  for (const std::string& medium : options.media) {
    results[medium] = {{"floor", nullptr}, {"enet", nullptr}, {"tidewater", nullptr}};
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
  bool complete = true;
  for (const std::string& medium : options.media) complete &= summarize(medium, results[medium], log);
  return complete;
}

}  // namespace tw::bench
