// Measures the control plane at launch scale.
#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "lab/mock_mesh/churn.h"
#include "lab/mock_mesh/elastic.h"
#include "lab/mock_mesh/following.h"
#include "lab/mock_mesh/keeping.h"
#include "lab/mock_mesh/launch.h"
#include "lab/mock_mesh/turnover.h"
#include "lab/mock_mesh/upheaval.h"

namespace tw::lab {
namespace {

void print(const LaunchFigures& got) {
  fmt::print("start    ready after {:.1f} s, caught up after {:.1f} s\n", to_seconds(got.ready_after),
             to_seconds(got.caught_up_after));
  fmt::print("idle     {:.0f} datagrams and {:.0f} bytes sent a second, {:.2f}% of a core\n",
             got.idle_datagrams, got.idle_bytes, 100 * got.idle_cpu_share);
  fmt::print("loaded   {:.2f}% of a core; {} refused, {} spilled; imbalance {:.2f}; busiest {:.0f}%\n",
             100 * got.loaded_cpu_share, got.refused, got.spilled, got.imbalance, 100 * got.demand_before);
  fmt::print(
      "failure  known to all in {:.1f} s; {} heir sites; {} lost; whole in {:.1f} s; busiest {:.0f}%, over "
      "100% for {:.1f} s\n",
      to_seconds(got.noticed_by_all), got.heir_sites, got.lost, to_seconds(got.whole_after),
      100 * got.demand_peak, to_seconds(got.overloaded_for));
  fmt::print("busiest  {}\n", got.peak_story);
  fmt::print("return   {:.1f}% back in 10 s, with {:.2f} handoffs each; busiest {:.0f}%\n",
             100 * got.share_back, got.handoffs_each, 100 * got.demand_peak_on_return);
  for (const auto& [when, bounds] : {std::pair("before", got.bounds_before),
                                     {"without", got.bounds_without},
                                     {"at worst", got.bounds_after}}) {
    fmt::print("{:8} at most {} peers a thread ({}), and {:.2f} times the best spread of standbys ({})\n",
               when, bounds.peers, bounds.most_peers_at, bounds.standbys_ratio, bounds.most_standbys_at);
    fmt::print("         standbys {:.1f} and {:.1f} ms away, {:.2f}% far-flung; mean regret {:.2f} ms\n",
               bounds.nearest_standby_ms, bounds.farthest_standby_ms, 100 * bounds.far_flung_share,
               bounds.regret_ms);
  }
  fmt::print("moved    {} matches outside the cells that were struck\n", got.moved_elsewhere);
}

void print(const TurnoverSample& got) {
  const auto text = [](const TurnoverSample::Players& its) {
    return fmt::format("{} of {} live, {} abroad, {} refused", its.live, its.wanted, its.abroad, its.refused);
  };
  fmt::print("{:3.0f} s  struck region: {}; others: {}; {} orphans; slowest answer {:.1f} s\n",
             to_seconds(got.at), text(got.struck), text(got.others), got.orphans,
             to_seconds(got.slowest_answer));
  static_cast<void>(std::fflush(stdout));
}

void print(const RepairFigures& got) {
  for (const auto& [disk, refill] :
       {std::pair("intact", got.intact), {"behind", got.behind}, {"empty", got.empty}}) {
    fmt::print("{:8} caught up after {:.1f} s and {:.1f} MB\n", disk, to_seconds(refill.took),
               static_cast<double>(refill.bytes) / 1e6);
  }
}

void print(const StoreFigures& got) {
  fmt::print("a second: {:.0f} single puts, {:.0f} grouped puts, {:.0f} gets\n", got.single_puts_per_s,
             got.grouped_puts_per_s, got.gets_per_s);
  fmt::print("{} bytes a result; opens in {:.1f} ms\n", got.bytes_per_result, in_ms(got.reopening));
}

void print(const FollowingFigures& got) {
  fmt::print("{} saved, {} missed, {} repeated; read after {:.2f} s at the median, {:.2f} s at most\n",
             got.saved, got.missed, got.repeated, to_seconds(got.delay_p50), to_seconds(got.delay_max));
  fmt::print("a keeper sends {:.0f} bytes a second, with {:.1f}% of a core\n", got.keeper_bytes_per_s,
             100 * got.keeper_cpu_share);
}

void print(const UpheavalFigures& got) {
  fmt::print("the median relay sends {:.0f} datagrams a second, with {:.2f}% of a core\n", got.datagrams,
             100 * got.cpu_share);
  fmt::print("after 10 s, results on 2, 3, 4 and 5 homes: {}, {}, {} and {}\n", got.held_by[2],
             got.held_by[3], got.held_by[4], got.held_by[5]);
  fmt::print("{} saved, {} lost, {} denied, {} unavailable at first\n", got.saved, got.lost, got.denied,
             got.delayed);
}

/// A single seed is told in full. Returns whether none had a fault.
bool sweep_churn(std::uint64_t first, std::uint64_t seeds, bool keys, bool old_marks) {
  ChurnReport all;
  std::uint64_t failed = 0;
  for (std::uint64_t seed = first; seed < first + seeds; ++seed) {
    const ChurnReport got = run_churn(seed, keys, old_marks);
    if (seeds == 1) fmt::print("{}\n", fmt::join(got.story, "\n"));
    if (!got.faults.empty()) fmt::print("seed {}: {}\n", seed, got.faults.front());
    failed += got.faults.empty() ? 0 : 1;
    all.add_counts(got);
  }
  fmt::print("{} of {} seeds failed; {} drains, {} edits, {} results saved on stand-ins, {} expired\n",
             failed, seeds, all.drains, all.edits, all.saved_on_stand_ins, all.expired);
  if (keys) fmt::print("{} repeated creations got their match\n", all.repeats);
  return failed == 0;
}

void print(const ElasticFigures& got) {
  for (const auto& [who, costs] : {std::pair("joined, at rest", got.joined_at_rest),
                                   {"listed, at rest", got.listed_at_rest},
                                   {"joined, in churn", got.joined_in_churn},
                                   {"listed, in churn", got.listed_in_churn}}) {
    fmt::print("{:17} {:.0f} datagrams a second, {:.2f}% of a core\n", who, costs.datagrams,
               100 * costs.cpu_share);
  }
  fmt::print("a new relay is up for all within {:.1f} s\n", to_seconds(got.known_to_all_after));
}

int run(int argc, char** argv) {
  CLI::App app{"Measures the control plane at launch scale"};
  app.require_subcommand(1)->fallthrough()->option_defaults()->always_capture_default();
  std::string table;
  app.add_option("--rtt-table", table)->check(CLI::ExistingFile);
  const auto geography = [&] { return table.empty() ? Geography::modelled() : Geography::read(table); };

  Launch launch;
  CLI::App& rehearsal =
      *app.add_subcommand("launch", "Fill a mock mesh, kill its busiest site, and bring it back");
  rehearsal.add_option("--relays", launch.relays, "1,000 need about 16 GB")->check(CLI::Range(60, 2000));
  rehearsal.add_option("--matches", launch.matches)->check(CLI::Range(500, 1'000'000));
  rehearsal.add_option("--hot-site-size", launch.hot_site_size, "Its relays, over another site's")
      ->check(CLI::Range(1, 10));
  rehearsal.add_option("--matches-per-thread", launch.matches_per_thread)->check(CLI::Range(10, 10'000));
  rehearsal.add_option("--threads", launch.threads, "Of each relay")->check(CLI::Range(1, 64));
  rehearsal.add_option("--seats", launch.seats)->check(CLI::IsMember({3, 5}));
  rehearsal.add_option("--pinned-share", launch.pinned_share)->check(CLI::Range(0.0, 1.0));
  rehearsal.add_option("--confined-share", launch.confined_share, "Matches that list their sites")
      ->check(CLI::Range(0.0, 1.0));
  rehearsal.add_flag("--joined", launch.joined, "List one relay of each site, and have the rest join");
  rehearsal.add_option("--seed", launch.seed);
  std::string fleet;
  rehearsal.add_option("--fleet", fleet, "A scenario that gives the relays and matches. Its first site dies")
      ->check(CLI::ExistingFile);
  rehearsal.callback([&] {
    if (!fleet.empty()) {
      const Scenario scenario = read_scenario(fleet, geography());
      if (scenario.sites.size() < 2) throw std::runtime_error("--fleet needs two sites or more");
      launch.fleet = fleet_of(scenario);
      launch.hot_site = launch.fleet.front().city;
      launch.matches = scenario.matches.concurrent;
    }
    print(rehearse(launch, geography()));
  });

  Turnover turnover;
  double far_factor = 2;
  double patience_s = to_seconds(turnover.patience);
  CLI::App& turning = *app.add_subcommand(
      "turnover", "Keep asking a fleet for matches, while its first site is dead from 20 s to 35 s");
  turning.add_option("--fleet", fleet, "A scenario that gives the relays")
      ->required()
      ->check(CLI::ExistingFile);
  turning.add_option("--matches", launch.matches)->check(CLI::Range(1, 1'000'000));
  turning.add_option("--matches-per-thread", launch.matches_per_thread)->check(CLI::Range(10, 10'000));
  turning.add_option("--far-factor", far_factor, "What a match costs far from its players, over a local one")
      ->check(CLI::Range(1.0, 10.0));
  turning.add_option("--patience-s", patience_s, "Of the backend")->check(CLI::Range(1.0, 60.0));
  turning.callback([&] {
    MockMesh world(fleet_of(read_scenario(fleet, geography())), launch.seed, geography());
    if (world.mesh().sites.size() < 2) throw std::runtime_error("--fleet needs two sites or more");
    world.shards().match_cost = 1 / launch.matches_per_thread;
    world.shards().standby_cost = 0.25 / launch.matches_per_thread;
    world.shards().far_factor = far_factor;
    world.run_for(12s);
    turnover.matches = launch.matches;
    turnover.patience = from_ms(1000 * patience_s);
    turn_over(world, turnover, [](const TurnoverSample& sample) { print(sample); });
  });

  std::size_t rate = 400;
  CLI::App& feed = *app.add_subcommand("feed", "Follow the feed of endings while its keeper's site fails");
  feed.add_option("--relays", launch.relays)->check(CLI::Range(60, 2000));
  feed.add_option("--rate", rate, "Results a second")->check(CLI::Range(10, 10'000));
  feed.callback([&] { print(follow_feed(plan_for(launch), rate, geography())); });

  CLI::App& upheaval =
      *app.add_subcommand("upheaval", "Save results on bad machines, and lose a site and many disks");
  upheaval.add_option("--relays", launch.relays)->check(CLI::Range(60, 2000));
  upheaval.add_option("--seed", launch.seed);
  upheaval.callback([&] {
    launch.hot_site_size = 1;
    print(go_through_upheaval(plan_for(launch), launch.seed, geography()));
  });

  std::uint64_t seeds = 1;
  bool held = true;
  CLI::App& churn = *app.add_subcommand(
      "churn", "Check answers while relays drain, join and fail, and the retention changes");
  churn.add_option("--seed", launch.seed);
  churn.add_option("--seeds", seeds)->check(CLI::Range(1, 1'000'000));
  bool keys = false;
  churn.add_flag("--keys", keys, "Also repeat creations that have keys");
  bool old_marks = false;
  churn.add_flag("--old-marks", old_marks, "Give disks the marks of 0.5, and one disk wrong ones");
  churn.callback([&] { held = sweep_churn(launch.seed, seeds, keys, old_marks); });

  CLI::App& elastic =
      *app.add_subcommand("elastic", "List one relay at each site, and have the rest come and go");
  elastic.add_option("--relays", launch.relays)->check(CLI::Range(120, 2000));
  elastic.add_option("--threads", launch.threads, "Of each relay")->check(CLI::Range(1, 64));
  elastic.callback([&] {
    launch.joined = true;
    print(measure_elastic(plan_for(launch), geography()));
  });

  std::size_t results = 1'000'000;
  std::size_t missed = 4000;
  CLI::App& repair =
      *app.add_subcommand("repair", "Restart a mock relay with an intact, an old and an empty disk");
  repair.add_option("--results", results, "A million need about 4 GB")->check(CLI::Range(1, 10'000'000));
  repair.add_option("--missed", missed, "By the old disk")->check(CLI::Range(0, 1'000'000));
  repair.callback([&] { print(measure_repair(results, missed, geography())); });

  std::string directory;
  CLI::App& store = *app.add_subcommand("store", "Time the real store");
  store.add_option("directory", directory, "Made, and removed afterwards")->required();
  store.add_option("--results", results)->check(CLI::Range(1, 1'000'000'000));
  store.callback([&] { print(measure_store(results, directory)); });

  std::size_t bytes = kResultBytes;
  CLI::App& plant = *app.add_subcommand("plant", "Make a relay's data directory, full of results");
  plant.add_option("directory", directory)->required();
  plant.add_option("--results", results)->check(CLI::Range(1, 1'000'000'000));
  plant.add_option("--bytes", bytes, "Of each")->check(CLI::Range(200, 10'000));
  plant.callback([&] { plant_results(results, bytes, directory); });

  CLI11_PARSE(app, argc, argv);
  return held ? 0 : 1;
}

}  // namespace
}  // namespace tw::lab

int main(int argc, char** argv) {
  try {
    return tw::lab::run(argc, argv);
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 2;
  }
}
