#include <csignal>
#include <functional>

#include "lab/fleet/doors.h"
#include "lab/fleet/examiner.h"
#include "lab/fleet/feeds.h"
#include "lab/fleet/inquest.h"
#include "lab/fleet/local_ways.h"
#include "lab/fleet/terms.h"
#include "lab/history/files.h"
#include "lab/trial/lab_game.h"
#include "lab/trial/matchmaker.h"
#include "lab/trial/read_back.h"
#include "net/clock.h"

namespace tw::lab::fleet {
namespace {

constexpr Duration kTurn = 4ms;
constexpr Duration kReadyMax = 60s;
/// A relay may take 8 s over a creation, and one that we gave up on would still found its match. But a
/// machine that has gone sends no refusal, and a request should have time left to try another.
constexpr Duration kCallMax = 9s;
constexpr Duration kProgressPeriod = 5s;
/// Winding down gives up when no match has been saved for this long.
constexpr Duration kPatience = 15s;

/// Relays are known by their places in the scenario, so the file must list the same ones.
MeshFile read_mesh_of(const Scenario& scenario, const std::filesystem::path& path) {
  MeshFile mesh = read_mesh_file(path);
  if (!std::ranges::equal(mesh.relays, scenario.relays, {}, &RelayEntry::name, &RelayPlan::name)) {
    throw std::runtime_error(path.string() +
                             " does not list the scenario's relays; `fleet mesh` writes one that does");
  }
  return mesh;
}

RelayNumber relay_named(const Scenario& scenario, const std::string& name) {
  const std::optional<RelayNumber> relay = scenario.find_relay(name);
  if (!relay) throw std::runtime_error("the scenario has no relay named " + name);
  return *relay;
}

Scenario share_of(Scenario scenario, const PartOptions& options) {
  if (!scenario.spectators.empty())
    throw std::runtime_error("only a trial on one machine can have [[spectators]]");
  const PartShare share = options.share;
  if (!options.beside.empty()) {
    scenario.lobbies = {{.cities = {{scenario.city_of(relay_named(scenario, options.beside))}}}};
    scenario.matches.preferred_relay = options.beside;
    scenario.matches.away_share = options.away_share;
  }
  if (!options.entry.empty() && !scenario.relays[relay_named(scenario, options.entry)].entry)
    throw std::runtime_error("--entry: " + options.entry + " is not an entry relay");
  scenario.matches.entry_relay = options.entry;
  std::erase_if(scenario.faults, std::not_fn(is_caused_by_parts));
  for (Fault& surge : scenario.faults) surge.matches = share.of(surge.matches);
  scenario.matches.concurrent = share.of(scenario.matches.concurrent);
  scenario.line = {};  // No part sees all that crosses a relay's line.
  scenario.seed = Dice(scenario.seed).next() ^ Dice(share.index).next();
  return scenario;
}

class Part {
 public:
  Part(const Scenario& whole, const MeshFile& mesh, const PartOptions& options)
      : scenario_(share_of(whole, options)),
        options_(options),
        mesh_(mesh),
        beside_(whole.find_relay(options.beside)),
        game_(scenario_, options.venue),
        tally_{.seed = whole.seed,
               .part_count = options.share.count,
               .parts = {options.share.index},
               .totals = {.tick_rate = game_.game->table().tick_rate,
                          .relays = std::vector<RelayFigures>(mesh_.relays.size())}},
        backend_(mesh_, kCallMax),
        doors_(scenario_, mesh_, backend_, options.share),
        weather_(scenario_),
        feeds_(scenario_, mesh_, options.share),
        ways_(mesh_, beside_ ? &mesh_.relays[*beside_] : nullptr),
        swarm_({.scenario = scenario_,
                .mesh = mesh_,
                .weather = weather_,
                .game = game_.game->table(),
                .open_sockets = std::bind_front(&LocalWays::open_sockets, &ways_),
                .gives_way = !options.share.own_relays,
                .notes_deliveries = false,                 // The Examiner takes a whole match for a trouble.
                .takes_long_turns = beside_.has_value()},  // Its relays need the cores.
               scenario_.matches.concurrent * game_.players),
        around_{scenario_, await_mesh()},
        examiner_(around_, *game_.game, mesh_, options, tally_),
        inquest_(mesh_, backend_, doors_),
        matchmaker_({around_, backend_, doors_, swarm_, examiner_, tally_.totals}, game_.players) {}

  Tally run() {
    history::begin_history(options_.out, {game_.entry.path, game_.entry.options, game_.game->version()});
    tally_.course.timed = {around_.timed.from + unix_offset(), around_.timed.until + unix_offset()};
    if (const Duration late = net::now() - (around_.timed.from - scenario_.warmup); late > 1s) {
      tally_.totals.mishaps.push_back(fmt::format("part {} began {:.0f} s late, so its load came too fast",
                                                  options_.share.index, to_seconds(late)));
    }
    const Matchmaker::Progress& progress = matchmaker_.progress();
    const std::size_t load = scenario_.matches.concurrent;
    begin("ramp", around_.timed.from - scenario_.warmup, load,
          [&progress, load] { return static_cast<double>(progress.live) >= live_enough(load); });
    turn_until([&] { return net::now() >= around_.timed.from; });
    weather_.set({}, true);
    for (const Fault& surge : scenario_.faults) {
      turn_until([&] { return net::now() >= around_.timed.from + surge.at; });
      matchmaker_.surge({.fault = &surge, .from = net::now()});
      begin(fmt::format("surge at {:.0f} s", to_seconds(surge.at)), around_.timed.from + surge.at,
            surge.matches, [&progress] { return progress.surging == 0; });
    }
    turn_until([&] { return net::now() >= around_.timed.until; });
    weather_.set({}, false);
    begin("ending", around_.timed.until, progress.live,
          [&] { return progress.saved == tally_.totals.created; });
    wind_down();
    tally_.requests_ms = {{"create", progress.create_ms}, {"end_and_save", progress.save_ms}};
    tally_.bots = swarm_.stop();
    tally_.players_datagrams = ways_.counts();
    tally_.hosts[options_.share.index].stalls = feeds_.long_host_stalls();

    ReadBack reading(matchmaker_.created(), backend_, doors_, examiner_);
    turn_until([&] {
      reading.poll(net::now());
      return reading.done();
    });
    reading.add_to(tally_.totals);
    tally_.unsaved.resize(std::min(tally_.unsaved.size(), Tally::kListedMax));
    for (Unsaved& unsaved : tally_.unsaved) inquest_.hold(unsaved);
    turn_until([&] { return inquest_.done(); });
    return tally_;
  }

 private:
  void begin(const std::string& phase, Instant from, std::size_t matches, std::function<bool()> is_done) {
    if (matches == 0) return;
    tally_.stints[phase] = {.from = from + unix_offset(), .matches = matches};
    under_way_[phase] = std::move(is_done);
  }

  void note_stints() {
    std::erase_if(under_way_, [&](const auto& entry) {
      if (!entry.second()) return false;
      tally_.stints[entry.first].until = net::now() + unix_offset();
      return true;
    });
  }

  /// Returns the timed part.
  Interval await_mesh() {
    for (const Instant deadline = net::now() + kReadyMax; !doors_.any_open();) {
      if (net::now() > deadline) throw std::runtime_error("no relay that this part calls became ready");
      net::sleep_until(net::now() + kTurn);
      doors_.poll({}, tally_);
    }
    const Instant asked = Instant{from_ms(1000 * options_.start_unix_s)} - unix_offset();
    if (options_.start_unix_s > 0 && asked > net::now() + 1h)
      throw std::runtime_error("--start-at is over an hour away");
    if (options_.start_unix_s > 0 && asked + scenario_.warmup < net::now())
      throw std::runtime_error("--start-at has passed, and the warm-up with it");
    const Instant start = (options_.start_unix_s > 0 ? asked : net::now()) + scenario_.warmup;
    return {start, start + scenario_.duration};
  }

  void wind_down() {
    matchmaker_.wind_down();
    Instant progressed = net::now();
    std::size_t saved = 0;
    turn_until([&] {
      examiner_.hold(!matchmaker_.done());
      if (matchmaker_.progress().saved > saved) progressed = std::max(progressed, net::now());
      saved = matchmaker_.progress().saved;
      if (net::now() - progressed > kPatience) matchmaker_.give_up();
      return matchmaker_.done() && examiner_.idle();
    });
  }

  void turn_until(auto&& done) {
    while (!done()) {
      const Instant now = net::now();
      doors_.poll(around_.timed, tally_);
      // No request may name a joined relay that has died, since the mesh forgets it.
      if (options_.share.own_relays && beside_)
        scenario_.matches.away_share = doors_.is_open(*beside_) ? options_.away_share : 1;
      feeds_.poll(around_.timed, matchmaker_.created(), tally_);
      backend_.poll();
      matchmaker_.poll(net::now());
      note_stints();
      inquest_.follow(matchmaker_.created(), now);
      examiner_.poll();
      if (now >= next_progress_) show_progress(now);
      net::sleep_until(now + kTurn);
    }
  }

  void show_progress(Instant now) {
    next_progress_ = now + kProgressPeriod;
    const Course& course = tally_.course;
    Share own_late;
    for (const auto& [period, ticks] : course.ticks) own_late += {ticks.own_late, ticks.due};
    const auto handoffs = std::ranges::count(course.successions, true, &Succession::handoff);
    const Matchmaker::Progress& progress = matchmaker_.progress();
    *options_.log << fmt::format(
                         "{:6.1f} s  {} live, {} saved, {} refused, {} violations, {} long waits, "
                         "{} takeovers, {} handoffs, {:.3f}% late\n",
                         to_seconds(now - around_.timed.from), progress.live, progress.saved,
                         tally_.totals.refused, tally_.violations.size(), progress.long_waits,
                         std::ssize(course.successions) - handoffs, handoffs, own_late.pct(0))
                  << std::flush;
  }

  Scenario scenario_;
  const PartOptions& options_;
  const MeshFile& mesh_;
  std::optional<RelayNumber> beside_;
  LabGame game_;
  Tally tally_;
  Backend backend_;
  Doors doors_;
  Weather weather_;
  Feeds feeds_;
  LocalWays ways_;
  Swarm swarm_;
  Circumstances around_;
  Examiner examiner_;
  Inquest inquest_;
  Matchmaker matchmaker_;
  std::map<std::string, std::function<bool()>> under_way_;  ///< By phase: whether it is done.
  Instant next_progress_;
};

}  // namespace

bool is_caused_by_parts(const Fault& fault) {
  return fault.kind == Fault::Kind::kSurge && fault.target.kind == Target::Kind::kEveryRelay && !fault.length;
}

Tally play_part(const Scenario& scenario, const MeshFile& mesh, const PartOptions& options) {
  std::signal(SIGPIPE, SIG_IGN);
  allow_many_files();
  Tally tally = Part(scenario, mesh, options).run();
  *options.log << fmt::format("{} matches, {} results read back, {} violations.\n", tally.totals.created,
                              tally.totals.saved, tally.violations.size())
               << std::flush;
  return tally;
}

Tally run_part(const Scenario& scenario, const PartOptions& options) {
  if (options.share.index >= options.share.count) throw std::runtime_error("--part must be less than --of");
  if (!std::ranges::all_of(scenario.faults, is_caused_by_parts)) {
    throw std::runtime_error(
        "of [[faults]], a part can cause only a surge with no target or for_s: leave the others to your "
        "launcher");
  }
  std::filesystem::create_directories(options.out);
  std::filesystem::remove(options.out / "part.json");
  Tally tally = play_part(scenario, read_mesh_of(scenario, options.mesh), options);
  save_tally(tally, options.out / "part.json");
  return tally;
}

}  // namespace tw::lab::fleet
