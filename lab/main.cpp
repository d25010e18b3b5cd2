// tidewater-lab. docs/lab.md describes its commands.
#include <CLI/CLI.hpp>

#include "lab/bench/bench.h"
#include "lab/bench/compare.h"
#include "lab/check/check.h"
#include "lab/fleet/fleet.h"
#include "lab/fleet/machine.h"
#include "lab/fleet/rehearsal.h"
#include "lab/house/house.h"
#include "lab/network/veth_network.h"
#include "lab/play/play.h"
#include "lab/sim/sweep.h"
#include "lab/trial/trial.h"
#include "lab/wire/wire.h"

/// Read by jemalloc. A thread of bots walks far more memory in a tick than the TLB covers in small pages.
/// Freed memory is kept, and cut up for requests of any size: bots fault their heap in before they start.
extern "C" {
[[gnu::visibility("default")]] const char* malloc_conf =
    "thp:always,dirty_decay_ms:-1,lg_extent_max_active_fit:64";
}

namespace tw::lab {
namespace {

constexpr int kPromiseBroken = 1;
constexpr int kCouldNotRun = 2;

constexpr std::string_view kDefaultMesh = R"(
seed = 1
duration_s = 1
mesh.sites = ["london", "amsterdam", "paris", "frankfurt", "milan"]
matches.concurrent = 0
[[players]]
)";

struct MeshArguments {
  std::string scenario;
  std::string out;
  std::string rtt_table;

  [[nodiscard]] Scenario read() const {
    Geography geography = rtt_table.empty() ? Geography::modelled() : Geography::read(rtt_table);
    if (scenario.empty()) return parse_scenario(kDefaultMesh, "the default mesh", std::move(geography));
    return read_scenario(scenario, std::move(geography));
  }
};

std::shared_ptr<MeshArguments> add_mesh_arguments(CLI::App& command) {
  auto arguments = std::make_shared<MeshArguments>();
  command.add_option("scenario", arguments->scenario, "A scenario's TOML file")->check(CLI::ExistingFile);
  command.add_option("--out", arguments->out, "The folder for all that it writes")->required();
  command
      .add_option("--rtt-table", arguments->rtt_table,
                  "Round trips between cities, in place of the distance model")
      ->check(CLI::ExistingFile);
  return arguments;
}

void add_relay(CLI::App& command, std::filesystem::path& relay) {
  command.add_option("--relay", relay, "Another release's tidewater, which brings its own games")
      ->check(CLI::ExistingFile);
}

void add_trial(CLI::App& app, int& status) {
  CLI::App* command = app.add_subcommand("trial", "Play a scenario on a real mesh, and check the promises");
  const auto io = std::make_shared<std::string>("sockets");
  command->add_option("--io", *io, "xdp and raw need root, and a medium, which is veth unless given")
      ->check(CLI::IsMember({"sockets", "raw", "xdp"}));
  const auto medium = std::make_shared<std::string>();
  command->add_option("--medium", *medium, "Gives each relay a network namespace. card needs --io xdp")
      ->check(CLI::IsMember({"veth", "card"}));
  const auto relay = std::make_shared<std::filesystem::path>();
  add_relay(*command, *relay);
  command->callback([&status, io, medium, relay, arguments = add_mesh_arguments(*command)] {
    using enum VethNetwork::Delivery;
    if (*medium == "card" && *io != "xdp") throw std::runtime_error("--medium card needs --io xdp");
    const Scenario scenario = arguments->read();
    std::optional<VethNetwork> network;
    std::vector<unsigned> threads;
    for (const RelayPlan& plan : scenario.relays) threads.push_back(plan.threads);
    if (*io != "sockets" || !medium->empty()) network.emplace(threads, *medium == "card" ? kCard : kVeth);
    if (network && *medium == "card") network->stop_polling_for_players();
    Venue venue = network ? network->venue() : Venue{};
    venue.other_relay = *relay;
    if (network) venue.io = Venue::io_named(*io);
    const api::Json report = run_trial(scenario, {.out = arguments->out, .venue = venue});
    status = report.at("violations").empty() ? 0 : kPromiseBroken;
  });
  command->get_option("scenario")->required();
}

void add_up(CLI::App& app) {
  CLI::App* command =
      app.add_subcommand("up", "Run a scenario's mesh, or five European sites, until stopped");
  command->callback(
      [arguments = add_mesh_arguments(*command)] { run_mesh(arguments->read(), {.out = arguments->out}); });
}

void add_away_share(CLI::App& command, double& share) {
  command.add_option("--away-share", share, "Of a machine's matches, those to be led by another")
      ->check(CLI::Range(0.0, 1.0))
      ->capture_default_str();
}

void add_fleet_run(CLI::App& fleet, int& status) {
  CLI::App* command = fleet.add_subcommand("run", "Be one machine: its relays, its players and its faults");
  const auto options = std::make_shared<fleet::MachineOptions>();
  command->add_option("--machine", options->number, "Its place among the hosts, from 0")->required();
  command->add_option("--hosts", options->hosts, "Every machine's name or IPv4 address")
      ->required()
      ->delimiter(',');
  command->add_option("--start-at", options->start_unix_s, "The Unix time at which the warm-up begins")
      ->required()
      ->check(CLI::Range(0.0, 8e9));
  command->add_option("--secret-file", options->secret_file, "Random text, the same on every machine")
      ->required()
      ->check(CLI::ExistingFile);
  command->add_option("--cores", options->venue.relays_cores, "Those that its relays may use; by default all")
      ->delimiter(',');
  add_away_share(*command, options->away_share);
  command->callback([&status, options, arguments = add_mesh_arguments(*command)] {
    options->out = arguments->out;
    status = fleet::run_machine(arguments->read(), *options).violations.empty() ? 0 : kPromiseBroken;
  });
  command->get_option("scenario")->required();
}

void add_fleet_plan(CLI::App& fleet) {
  CLI::App* command = fleet.add_subcommand("plan", "List the machines that a scenario needs");
  command->callback(
      [arguments = add_mesh_arguments(*command)] { fleet::print_plan(arguments->read(), std::cout); });
  command->remove_option(command->get_option("--out"));
  command->get_option("scenario")->required();
}

void add_fleet_rehearse(CLI::App& fleet, int& status) {
  CLI::App* command =
      fleet.add_subcommand("rehearse", "Run every machine here, in network namespaces, and merge");
  const auto options = std::make_shared<fleet::RehearsalOptions>();
  command->add_option("--players-machines", options->players_machines, "Machines that have all the players")
      ->check(CLI::Range(0, 1000));
  add_away_share(*command, options->away_share);
  command->callback([&status, options, arguments = add_mesh_arguments(*command)] {
    options->scenario_file = arguments->scenario;
    options->rtt_table = arguments->rtt_table;
    options->out = arguments->out;
    status = fleet::rehearse(arguments->read(), *options).at("violations").empty() ? 0 : kPromiseBroken;
  });
  command->get_option("scenario")->required();
}

void add_fleet(CLI::App& app, int& status) {
  CLI::App* fleet = app.add_subcommand("fleet", "Play a scenario across machines")->require_subcommand(1);
  add_fleet_plan(*fleet);
  add_fleet_run(*fleet, status);
  add_fleet_rehearse(*fleet, status);

  CLI::App* mesh = fleet->add_subcommand("mesh", "Write DIR/mesh.toml for a scenario's relays");
  const auto hosts = std::make_shared<std::string>();
  mesh->add_option("--hosts", *hosts, "A CSV file with each relay's address and api")->required();
  mesh->callback([hosts, arguments = add_mesh_arguments(*mesh)] {
    fleet::write_mesh(arguments->read(), *hosts, {}, arguments->out);
  });

  CLI::App* wire = fleet->add_subcommand("wire", "Join this machine's players to its relays by veth pairs");
  const auto ip = std::make_shared<std::string>();
  wire->add_option("ip", *ip, "The relays' IPv4 address")->required()->check(CLI::ValidIPV4);
  wire->callback([ip] {
    for (const Wire::Kind& kind : Wire::kKinds) Wire::lay(kind, *ip);
  });

  CLI::App* part = fleet->add_subcommand("part", "Play and check this machine's share of the matches");
  const auto options = std::make_shared<fleet::PartOptions>();
  part->add_option("--mesh", options->mesh, "The mesh file")->required();
  part->add_option("--part", options->share.index, "Its number, from 0")->required();
  part->add_option("--of", options->share.count, "How many parts there are")->required();
  part->add_option("--beside", options->beside, "A relay on this machine, whose city's matches it plays");
  part->add_option("--entry", options->entry, "The entry relay by which its players come in");
  part->add_option("--away-share", options->away_share, "Of its matches, those to be led elsewhere")
      ->check(CLI::Range(0.0, 1.0))
      ->needs("--beside");
  part->add_option("--start-at", options->start_unix_s, "The Unix time at which the warm-up begins")
      ->check(CLI::Range(0.0, 8e9));
  part->add_option("--keep-every", options->keep_every,
                   "Keep one history in this many, and all with violations")
      ->capture_default_str();
  part->callback([&status, options, arguments = add_mesh_arguments(*part)] {
    options->out = arguments->out;
    status = fleet::run_part(arguments->read(), *options).violations.empty() ? 0 : kPromiseBroken;
  });

  CLI::App* merge = fleet->add_subcommand("merge", "Make one report of the parts");
  const auto parts = std::make_shared<std::vector<std::filesystem::path>>();
  merge->add_option("--parts", *parts, "Each machine's part.json.zst, or each part's part.json")->required();
  const auto faults = std::make_shared<std::string>();
  merge->add_option("--faults", *faults, "A CSV file with the kind, target, unix_s and for_s of each fault");
  merge->callback([&status, parts, faults, arguments = add_mesh_arguments(*merge)] {
    const api::Json report = fleet::merge(arguments->read(), *parts, *faults, arguments->out, std::cout);
    status = report.at("violations").empty() ? 0 : kPromiseBroken;
  });
  for (CLI::App* command : {mesh, part, merge}) command->get_option("scenario")->required();
}

void add_play(CLI::App& app) {
  CLI::App* command = app.add_subcommand("play", "Play Skyline Brawl in a browser, on a scenario's mesh");
  const auto port = std::make_shared<std::uint16_t>(0);
  command->add_option("--port", *port, "For the page, on 127.0.0.1; by default any that is free");
  command->callback([port, arguments = add_mesh_arguments(*command)] {
    run_play(arguments->read(), {.out = arguments->out}, *port);
  });
  command->get_option("scenario")->required();
}

void add_check(CLI::App& app, int& status) {
  CLI::App* command = app.add_subcommand("check", "Check a trial's recorded history again");
  const auto dir = std::make_shared<std::string>();
  command->add_option("dir", *dir, "The trial's --out folder")->required();
  command->callback([&status, dir] { status = check::run_check(*dir, std::cout); });
}

void add_sim(CLI::App& app, int& status) {
  CLI::App* command = app.add_subcommand("sim", "Run relays and clients on a simulated network, with faults");
  const auto sweep = std::make_shared<sim::Sweep>();
  command->add_option("--seed", sweep->first_seed, "The first seed")
      ->check(CLI::Range(std::int64_t{0}, INT64_MAX))
      ->capture_default_str();
  command->add_option("--seeds", sweep->count, "How many to run")
      ->check(CLI::Range(1, INT_MAX))
      ->capture_default_str();
  command->add_option("--workers", sweep->workers, "Processes; by default one for each core")
      ->check(CLI::Range(1, 256));
  command->add_flag("--trace", sweep->trace, "Print every fault, report and message");
  command->add_flag("--entries", sweep->entries, "Put every player behind entry relays");
  command->add_flag("--joined", sweep->joined, "Add relays that join, and leave or vanish for good");
  command->add_flag("--world", sweep->world, "Have most players predict the whole world");
  command->add_flag("--long-faults", sweep->long_faults, "Draw faults that last for minutes or come in turn")
      ->excludes("--entries", "--joined", "--world");
  command->add_flag("--stop-at-failure", sweep->stop_at_failure, "Start no seed after one has failed");
  command->callback([&status, sweep] { status = sim::run_sweep(*sweep, std::cout); });
}

void add_house(CLI::App& command, const house::Plan& usual, int& status) {
  const auto plan = std::make_shared<house::Plan>(usual);
  command.option_defaults()->always_capture_default();
  command.add_option("--seed", plan->seed, "It decides all that is left to chance")
      ->check(CLI::Range(std::int64_t{0}, INT64_MAX));
  command.add_option("--sites", plan->sites, "Each has one relay, with one core")->check(CLI::Range(4, 8));
  command.add_option("--asked", plan->asked, "Matches for each core")->check(CLI::Range(1, 500));
  command.add_option("--tick-us", plan->tick_us, "What a match's tick costs, as a trial's cost.tick_us")
      ->check(CLI::Range(10.0, 1000.0));
  command
      .add_option("--weight", plan->weight, "Each simulated match stands for so many: quicker, and coarser")
      ->check(CLI::Range(1, 16));
  command.add_option("--spell-s", plan->spell_s, "How long the slow spell lasts; 0 for none")
      ->check(CLI::Range(0, 120));
  command.add_option("--spell-cost", plan->spell_cost, "Meanwhile all work costs so many times as much")
      ->check(CLI::Range(1.0, 10.0));
  command.add_option("--spell-stolen", plan->spell_stolen, "And this share of the time is lost in stalls")
      ->check(CLI::Range(0.0, 0.9));
  command.callback([&status, plan] {
    const house::Figures figures = house::play(*plan);
    house::print(figures, std::cout);
    status = figures.failures.empty() ? 0 : kPromiseBroken;
  });
}

CLI::Option* add_game(CLI::App& command, bench::GameChoice& game) {
  CLI::Option* const module =
      command.add_option("--game", game.module, "A game module, in place of Skyline Brawl")
          ->check(CLI::ExistingFile)
          ->transform([](const std::string& path) { return std::filesystem::absolute(path).string(); });
  command.add_option("--game-options", game.options, "The module's options")->needs(module);
  command.add_option("--setup", game.setup, "Each match's setup");
  return module;
}

void add_bench(CLI::App& app, int& status) {
  CLI::App* command =
      app.add_subcommand("bench", "Measure matches per core, beside ENet and bare packet I/O");
  const auto options = std::make_shared<bench::BenchOptions>();
  command->option_defaults()->always_capture_default();
  command->add_option("--json", options->json, "The file for the medians and every run")->required();
  command->add_option("--medium", options->media, "veth and card need root")
      ->check(CLI::IsMember(options->media));
  command->add_option("--contender", options->contenders, "Those to run")
      ->check(CLI::IsMember(options->contenders));
  CLI::Option* const game = add_game(*command, options->game);
  command->add_option("--enet-game-options", options->enet_game_options, "Other options for the plain server")
      ->needs(game);
  add_relay(*command, options->relay);
  command->add_option("--threads", options->threads, "Compare this many threads a relay with one, instead")
      ->check(CLI::Range(1, 64));
  command->add_option("--matches", options->matches, "On each core; 0 lets each contender find its load")
      ->check(CLI::Range(0, 2000));
  command->add_option("--rounds", options->rounds, "Runs in each median")->check(CLI::Range(1, 99));
  command->add_option("--seconds", options->seconds, "Timed in each run")->check(CLI::Range(1, 600));
  command->add_option("--matches-max", options->matches_max, "On each server; 0 to suit the machine")
      ->check(CLI::Range(0, 2000));
  command->callback(
      [&status, options] { status = bench::run_bench(*options, std::cout) ? 0 : kCouldNotRun; });
}

void add_compare(CLI::App& app, int& status) {
  CLI::App* command = app.add_subcommand("compare", "Measure what a tick costs two builds, side by side");
  const auto options = std::make_shared<bench::CompareOptions>();
  command->add_option("old", options->relays[0], "One build's tidewater")
      ->required()
      ->check(CLI::ExistingFile);
  command->add_option("new", options->relays[1], "The other's")->required()->check(CLI::ExistingFile);
  command->add_option("--json", options->json, "The file for the means and every round")->required();
  command->option_defaults()->always_capture_default();
  command->add_option("--medium", options->medium, "veth and card need root")
      ->check(CLI::IsMember(bench::BenchOptions{}.media));
  command->add_option("--io", options->io, "On a veth, the old build's and the new one's")
      ->delimiter(',')
      ->check(CLI::IsMember({"sockets", "raw", "xdp"}));
  add_game(*command, options->game);
  command->add_option("--matches", options->matches, "On each relay")->check(CLI::Range(1, 2000));
  command->add_option("--rounds", options->rounds, "Runs of both builds")->check(CLI::Range(1, 99));
  command->add_option("--seconds", options->seconds, "Timed in each round")->check(CLI::Range(1, 600));
  command->callback(
      [&status, options] { status = bench::run_compare(*options, std::cout) ? 0 : kCouldNotRun; });
}

int run(int argc, char** argv) {
  CLI::App app("Trials, checks and benchmarks for Tidewater.", "tidewater-lab");
  app.footer("Exit status: 0 if no promise was broken, 1 if one was, 2 if it could not run.");
  app.require_subcommand(1);
  int status = 0;
  add_trial(app, status);
  add_up(app);
  add_play(app);
  add_fleet(app, status);
  add_check(app, status);
  add_bench(app, status);
  add_compare(app, status);
  add_sim(app, status);
  add_house(*app.add_subcommand("house", "Simulate a full mesh that loses its busiest relay"),
            house::Plan::full_house(), status);
  add_house(*app.add_subcommand("cell", "Simulate a full cell whose busiest machine turns slow"),
            house::Plan::full_cell(), status);
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kCouldNotRun;
  }
  return status;
}

}  // namespace
}  // namespace tw::lab

int main(int argc, char** argv) {
  try {
    return tw::lab::run(argc, argv);
  } catch (const std::exception& error) {
    std::cerr << "tidewater-lab: " << error.what() << '\n';
    return tw::lab::kCouldNotRun;
  }
}
