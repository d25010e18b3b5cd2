#include "lab/trial/trial.h"

#include <fmt/format.h>

#include <numeric>

#include "lab/check/check.h"
#include "lab/history/files.h"
#include "lab/mesh/failed_runs.h"
#include "lab/mesh/steal_meter.h"
#include "lab/network/veth_network.h"
#include "lab/report/page.h"
#include "lab/trial/archive.h"
#include "lab/trial/injector.h"
#include "lab/trial/lab_game.h"
#include "lab/trial/monitor.h"
#include "lab/trial/read_back.h"
#include "lab/trial/usher.h"
#include "lab/wire/bots_end.h"
#include "net/clock.h"

namespace tw::lab {
namespace {

constexpr Duration kTurn = 4ms;
/// Winding down gives up when no match has been saved for this long.
constexpr Duration kTrialPatience = 15s;
/// Lateness of the lab's own, at the 99th percentile, that would show in the players' figures.
constexpr double kLabLateMsMax = 4;

std::size_t most_matches(const Scenario& scenario) {
  return std::accumulate(scenario.faults.begin(), scenario.faults.end(), scenario.matches.concurrent,
                         [](std::size_t sum, const Fault& fault) { return sum + fault.matches; });
}

api::Json lab_json(const CarrierFigures& bots, const CarrierFigures& trunks) {
  api::Json lab{{"kept_up", true}};
  for (const auto& [name, figures] : {std::pair{"bots", &bots}, {"trunks", &trunks}}) {
    lab[name] = {{"late_ms", to_json(figures->late_ms)},
                 {"dropped", figures->dropped},
                 {"cpu_seconds", to_seconds(figures->cpu_time)}};
    if (figures->dropped > 0 || figures->late_ms.quantile(0.99) > kLabLateMsMax) lab["kept_up"] = false;
  }
  return lab;
}

api::Json tick_us_json(const CpuUse& use, double ticks) {
  const auto each = [&](Duration time) { return ticks > 0 ? 1e6 * to_seconds(time) / ticks : 0; };
  return {{"total", each(use.total)},
          {"shard", each(use.shards_in_user())},
          {"child", each(use.children)},
          {"kernel", each(use.shards - use.shards_in_user() + use.receivers)},
          {"other", each(use.total - use.shards - use.children - use.receivers)}};
}

class Trial {
 public:
  Trial(const Scenario& scenario, const TrialOptions& options)
      : scenario_(scenario),
        options_(options),
        log_(*options.log),
        game_(scenario, options.venue),
        rig_(scenario, options.venue, options.out),
        bots_end_(options.venue.bots_ends.empty() ? nullptr
                                                  : std::make_unique<BotsEnd>(options.venue.bots_ends)),
        swarm_({scenario, rig_.mesh.file(), rig_.weather, game_.game->table(),
                std::bind_front(&Trial::open_sockets, this)},
               most_matches(scenario) * game_.players),
        around_{scenario, begin()},
        totals_{.tick_rate = game_.game->table().tick_rate},
        monitor_(around_, rig_, options.venue, totals_, options.meter_stalls),
        archive_(around_, options.out),
        backend_(rig_.mesh.file()),
        usher_({scenario, rig_.mesh.file(), rig_.weather, options.venue.bots_prefix}, backend_, monitor_,
               archive_),
        matchmaker_({around_, backend_, monitor_, swarm_, usher_, totals_}, game_.players),
        injector_(around_, rig_, matchmaker_, log_) {}

  /// The relays go first, so that no call to one is left waiting.
  ~Trial() { rig_.mesh.kill_all(); }

  api::Json run() {
    write_whole_file(options_.out / kUnfinishedMark,
                     "The trial in this folder has not written its report.\n");
    history::begin_history(options_.out, {game_.entry.path, game_.entry.options, game_.game->version()});
    play();
    wind_down();
    CarrierFigures bots = swarm_.stop();
    bots += usher_.stop();
    read_back();
    rig_.mesh.kill_all();
    const CarrierFigures trunks = rig_.proxy.stop();
    totals_.trunk_bytes = trunks.bytes;

    log_ << "Checking what the players saw.\n" << std::flush;
    const nlohmann::json findings = check::check_trial(options_.out);
    api::Json report = make_report(around_, archive_.figures(), totals_, findings);
    if (!scenario_.spectators.empty()) report["spectators"] = usher_.report();
    const double match_seconds = to_seconds(archive_.figures().match_time);
    report["relay"] = options_.venue.relay_program().string();
    report["matches"]["checked_pct"] = checked_results_.pct(0);
    report["cost"]["host_steal_pct"] = host_steal_pct_;
    report["void"] = host_steal_pct_ > kHostStealPctMax;
    report["cost"]["tick_us"] = tick_us_json(monitor_.cpu_use(), match_seconds * totals_.tick_rate);
    report["cost"]["peers_per_thread_max"] = trunks.peers.most();
    report["cost"]["trunk_datagrams_per_match_s"] =
        match_seconds > 0 ? static_cast<double>(trunks.datagrams) / match_seconds : 0;
    report["lab"] = lab_json(bots, trunks);
    report["lab"]["lapses"] = around_.lapses.size();
    report["lab"]["link_dropped"] = {{"up", monitor_.dropped().up}, {"down", monitor_.dropped().down}};
    if (!around_.lapses.empty() || monitor_.dropped().up > 0) report["lab"]["kept_up"] = false;
    return report;
  }

 private:
  std::unique_ptr<BotSockets> open_sockets(bool crowded) {
    const Address& prefix = options_.venue.bots_prefix;
    if (const std::optional<Venue::Card>& card = options_.venue.card)
      return bots_end_->open_tap(card->tap, VethNetwork::kServersMac, prefix);
    return bots_end_ ? bots_end_->open_socket(prefix, crowded) : open_bot_sockets(prefix, crowded);
  }

  /// Returns the timed part.
  [[nodiscard]] Interval begin() const {
    if (options_.on_ready) options_.on_ready();
    const Instant start = net::now() + scenario_.warmup;
    return {start, start + scenario_.duration};
  }

  void play() {
    turn_until([&] { return net::now() + kTurn >= around_.timed.from; });
    if (std::ranges::count(scenario_.faults, Fault::Disk::kOld, &Fault::disk) > 0) rig_.mesh.remember_disks();
    net::sleep_until(around_.timed.from);
    const StealMeter steal(options_.venue);
    monitor_.start_timing();
    if (options_.on_timing) options_.on_timing(true);
    turn_until([&] { return net::now() >= around_.timed.until; });
    monitor_.stop_timing();
    host_steal_pct_ = steal.pct();
    if (options_.on_timing) options_.on_timing(false);
  }

  void wind_down() {
    injector_.poll(net::now());
    injector_.relent(net::now());
    log_ << "Ending the matches that are still running.\n" << std::flush;
    matchmaker_.wind_down();
    Instant progressed = net::now();
    std::size_t saved = 0;
    turn_until([&] {
      if (std::exchange(saved, matchmaker_.progress().saved) != matchmaker_.progress().saved)
        progressed = net::now();
      if (net::now() - progressed > kTrialPatience) matchmaker_.give_up();
      if (matchmaker_.done()) archive_.hasten();  // Any sooner, it would hold up the last bots.
      return matchmaker_.done() && usher_.idle() && archive_.idle();
    });
  }

  void read_back() {
    ReadBack reading(matchmaker_.created(), backend_, monitor_, archive_);
    turn_until([&] {
      reading.poll(net::now());
      return reading.done() && archive_.idle();
    });
    reading.add_to(totals_);
    std::ranges::move(reading.unread(matchmaker_.never_saved()), std::back_inserter(totals_.mishaps));
    checked_results_ = reading.checked();
  }

  void turn_until(auto&& done) {
    while (!done()) {
      const Instant now = net::now();
      injector_.poll(now);
      for (const Activity& event : rig_.mail.activity.take()) matchmaker_.hear(event);
      monitor_.poll(now);
      backend_.poll();
      matchmaker_.poll(net::now());
      usher_.poll(matchmaker_.created(), now);
      archive_.poll();
      if (now >= next_progress_ && now < around_.timed.until) show_progress(now);
      net::sleep_until(now + kTurn);
    }
  }

  void show_progress(Instant now) {
    constexpr std::size_t kRelaysShownMax = 5;
    const Duration period = scenario_.duration > 2min ? 10s : 1s;
    const Duration elapsed = now - around_.timed.from;
    next_progress_ = now + period - (elapsed % period + period) % period;

    const Matchmaker::Progress& progress = matchmaker_.progress();
    std::string line =
        fmt::format("{:6.1f} s  {} live, {} saved, {} taken over, {} handed off |", to_seconds(elapsed),
                    progress.live, progress.saved, progress.takeovers, progress.handoffs);
    std::vector<std::size_t> led = matchmaker_.led_by_relay();
    for (std::size_t shown = 0; shown < kRelaysShownMax; ++shown) {
      const auto most = std::ranges::max_element(led);
      if (*most == 0) break;
      line += fmt::format(" {} {}", scenario_.relays[most - led.begin()].name, std::exchange(*most, 0));
    }
    log_ << line << '\n' << std::flush;
  }

  const Scenario& scenario_;
  const TrialOptions& options_;
  std::ostream& log_;
  LabGame game_;
  Rig rig_;
  std::unique_ptr<BotsEnd> bots_end_;
  Swarm swarm_;
  Circumstances around_;
  TrialTotals totals_;
  Monitor monitor_;
  Archive archive_;
  Backend backend_;
  Usher usher_;
  Matchmaker matchmaker_;
  Injector injector_;
  Instant next_progress_;
  Share checked_results_;
  double host_steal_pct_ = 0;
};

}  // namespace

api::Json run_trial(const Scenario& scenario, const TrialOptions& options) {
  *options.log << fmt::format("Starting {} relays at {} sites. Times are from the end of the warm-up.\n",
                              scenario.relays.size(), scenario.sites.size())
               << std::flush;
  api::Json report = Trial(scenario, options).run();
  write_whole_file(options.out / "report.json", api::to_text(report, 2) + "\n");
  write_whole_file(options.out / "report.html", report_page(report));
  std::filesystem::remove(options.out / kUnfinishedMark);
  print_summary(report, *options.log);
  return report;
}

}  // namespace tw::lab
