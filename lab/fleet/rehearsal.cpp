#include "lab/fleet/rehearsal.h"

#include <deque>

#include "crypto/keys.h"
#include "lab/fleet/backbone.h"
#include "lab/mesh/confinement.h"
#include "lab/mesh/rig.h"

namespace tw::lab::fleet {
namespace {

/// A machine watches every core that it has for stalls, which would take them all if each had all.
std::vector<int> cores_for(std::size_t machine, std::size_t machines) {
  constexpr std::size_t kMachinesOnACore = 8;
  const std::vector<int> cores = own_cores();
  std::vector<int> share(std::max<std::size_t>(2, kMachinesOnACore * cores.size() / machines));
  for (std::size_t nth = 0; nth < share.size(); ++nth)
    share[nth] = cores[(machine * share.size() + nth) % cores.size()];
  return share;
}

/// All of a machine's command but its number and folder.
std::vector<std::string> common_command(const RehearsalOptions& options, std::size_t machines) {
  const Duration to_get_ready = 12s + 2s * static_cast<int>(machines) / static_cast<int>(core_count());
  const Instant start = net::now() + unix_offset() + to_get_ready;
  std::vector<std::string> words{options.venue.programs_folder() / "tidewater-lab",
                                 "fleet",
                                 "run",
                                 options.scenario_file,
                                 fmt::format("--start-at={:.3f}", to_seconds(start.time_since_epoch())),
                                 "--secret-file=" + (options.out / "secret").string(),
                                 fmt::format("--away-share={}", options.away_share)};
  if (!options.rtt_table.empty()) words.push_back("--rtt-table=" + options.rtt_table.string());
  for (std::size_t machine = 0; machine < machines; ++machine)
    words.push_back("--hosts=" + Backbone::address_of(machine));
  return words;
}

}  // namespace

api::Json rehearse(const Scenario& scenario, const RehearsalOptions& options) {
  std::vector<std::optional<City>> cities;
  for (const std::vector<RelayNumber>& relays : relays_by_machine(scenario))
    cities.emplace_back(scenario.city_of(relays.front()));
  cities.resize(cities.size() + options.players_machines);
  const Layout layout(scenario, cities.size());
  allow_many_files();
  Backbone backbone(scenario, cities);
  std::filesystem::create_directories(options.out);
  write_whole_file(options.out / "secret", to_hex(fresh_secret()), std::filesystem::perms{0600});

  const std::vector<std::string> common = common_command(options, cities.size());
  std::deque<Child> machines;
  std::vector<std::filesystem::path> summaries;
  for (std::size_t machine = 0; machine < cities.size(); ++machine) {
    const std::filesystem::path folder = options.out / std::to_string(machine);
    std::filesystem::create_directories(folder);
    std::filesystem::remove(folder / "log");
    std::filesystem::remove(summaries.emplace_back(folder / kSummaryName));
    std::vector<std::string> command = common;
    command.insert(command.end(), {fmt::format("--machine={}", machine), "--out=" + folder.string()});
    const Confinement confinement(cores_for(machine, cities.size()));
    machines.emplace_back(command, folder / "log", backbone.network_of(machine).descriptor());
  }
  *options.log << fmt::format("{} machines have started, with the players {}.\n", machines.size(),
                              layout.is_wired() ? "on wires" : "across the network")
               << std::flush;

  for (std::size_t running = machines.size(); running > 0; net::sleep_until(net::now() + 100ms)) {
    running = 0;
    for (std::size_t machine = 0; machine < machines.size(); ++machine) {
      const std::optional<std::string>& ending = machines[machine].ending();
      if (!ending) ++running;
      if (!ending || std::filesystem::exists(summaries[machine])) continue;
      throw std::runtime_error(fmt::format("machine {} {}; see {}/log", machine, *ending,
                                           summaries[machine].parent_path().string()));
    }
  }
  const CarrierFigures carried = backbone.stop();
  *options.log << fmt::format(
      "The backbone was {} ms late at p99, and dropped {} packets of its own accord.\n",
      carried.late_ms.quantile(0.99), carried.dropped);
  return merge(scenario, summaries, {}, options.out, *options.log);
}

}  // namespace tw::lab::fleet
