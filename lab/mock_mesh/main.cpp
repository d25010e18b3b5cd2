// Rehearses the control plane at launch scale, and prints what it measured.
#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "lab/mock_mesh/launch.h"

int main(int argc, char** argv) {
  using namespace tw::lab;
  Launch launch;
  std::string table;
  CLI::App app{"Real control planes, mock matches: fills a mesh, kills its busiest site, and brings it back"};
  app.option_defaults()->always_capture_default();
  app.add_option("--relays", launch.relays, "About 4 MB each at 1,000")->check(CLI::Range(60, 2000));
  app.add_option("--matches", launch.matches)->check(CLI::Range(500, 1'000'000));
  app.add_option("--hot-site-size", launch.hot_site_size, "Its relays, over another site's")
      ->check(CLI::Range(1, 10));
  app.add_option("--matches-per-thread", launch.matches_per_thread)->check(CLI::Range(10, 10'000));
  app.add_option("--seed", launch.seed);
  app.add_option("--rtt-table", table)->check(CLI::ExistingFile);
  CLI11_PARSE(app, argc, argv);

  try {
    const LaunchFigures got =
        rehearse(launch, table.empty() ? Geography::modelled() : Geography::read(table));
    fmt::print("start    ready after {:.1f} s, caught up after {:.1f} s\n", in_seconds(got.ready_after),
               in_seconds(got.caught_up_after));
    fmt::print("idle     {:.0f} datagrams and {:.0f} bytes sent a second, {:.2f}% of a core\n",
               got.idle_datagrams, got.idle_bytes, 100 * got.idle_cpu_share);
    fmt::print("loaded   {:.2f}% of a core; {} refused, {} spilled; imbalance {:.2f}; busiest {:.0f}%\n",
               100 * got.loaded_cpu_share, got.refused, got.spilled, got.imbalance, 100 * got.demand_before);
    fmt::print(
        "failure  known to all in {:.1f} s; {} heir sites; {} lost; whole in {:.1f} s; busiest {:.0f}%\n",
        in_seconds(got.noticed_by_all), got.heir_sites, got.lost, in_seconds(got.whole_after),
        100 * got.demand_peak);
    fmt::print("return   {:.1f}% back in 10 s, with {:.2f} handoffs each; busiest {:.0f}%\n",
               100 * got.share_back, got.handoffs_each, 100 * got.demand_peak_on_return);
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 2;
  }
}
