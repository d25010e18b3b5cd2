#include "lab/bench/scaling.h"

#include <future>
#include <numeric>

#include "lab/bench/mesh_contender.h"

namespace tw::bench {

Measurement run_spread(Medium medium, Spread spread, std::size_t matches, const GameChoice& game,
                       const std::filesystem::path& relay, Duration duration,
                       const std::filesystem::path& out) {
  std::vector<std::future<Measurement>> runs;
  for (std::size_t mesh = 0; mesh < spread.meshes; ++mesh) {
    runs.push_back(std::async(std::launch::async, [=] {
      std::vector<std::size_t> cores(spread.threads);
      std::iota(cores.begin(), cores.end(), mesh * spread.threads);
      const Stage stage(medium, {spread.meshes * spread.threads, std::vector(kServers, cores)});
      return run_tidewater(stage, {matches * spread.threads, true, game, relay}, duration,
                           out / std::to_string(mesh))
          .measurement;
    }));
  }
  const auto count = static_cast<double>(spread.meshes);
  Measurement mean{.held = true};
  for (std::future<Measurement>& run : runs) {
    const Measurement one = run.get();
    mean.matches_per_core += one.matches_per_core / count;
    mean.receive_share += one.receive_share / count;
    mean.host_steal_pct += one.host_steal_pct / count;
    mean.is_void = mean.is_void || one.is_void;
    if (mean.held) mean.remark = one.remark;
    mean.held = mean.held && one.held;
  }
  return mean;
}

}  // namespace tw::bench
