#include "lab/fleet/machine.h"

#include <fstream>
#include <future>

#include "config/resolver.h"
#include "crypto/keys.h"
#include "lab/fleet/busy_sign.h"
#include "lab/fleet/host_meter.h"
#include "lab/fleet/slowdown.h"
#include "lab/fleet/summary.h"
#include "lab/mesh/local_mesh.h"
#include "lab/wire/wire.h"
#include "net/clock.h"

namespace tw::lab::fleet {
namespace {

constexpr Duration kTendingPeriod = 5ms;
/// For the other machines to finish, after this one has.
constexpr Duration kStragglersMax = 5min;

std::vector<Address> addresses_of(const std::vector<std::string>& hosts) {
  std::vector<Address> addresses;
  for (const std::string& host : hosts) {
    const Resolution found = resolve_by_system(host);
    const auto ipv4 = std::ranges::find_if(found.addresses, &Address::is_v4);
    if (ipv4 == found.addresses.end()) throw std::runtime_error("--hosts: " + host + " has no IPv4 address");
    if (std::ranges::count(addresses, ipv4->ip, &Address::ip) > 0)
      throw std::runtime_error("--hosts has the address of " + host + " twice");
    addresses.push_back(*ipv4);
  }
  return addresses;
}

/// Each start time has its own, so that no relay left over from an earlier run is heard.
Secret shared_secret(const MachineOptions& options) {
  constexpr std::size_t kTextBytesMin = 16;
  std::ifstream file(options.secret_file);
  const std::string text(std::istreambuf_iterator<char>(file), {});
  if (text.size() < kTextBytesMin)
    throw std::runtime_error(fmt::format("--secret-file must have at least {} random bytes", kTextBytesMin));
  return derive(keyed_hash({}, bytes_of(text)), "fleet", static_cast<std::uint64_t>(options.start_unix_s));
}

Interval timed_part(const Scenario& scenario, double start_unix_s) {
  const Instant start = Instant{from_ms(1000 * start_unix_s)} - unix_offset();
  if (start < net::now()) throw std::runtime_error("--start-at has passed");
  if (start > net::now() + 1h) throw std::runtime_error("--start-at is over an hour away");
  return {start + scenario.warmup, start + scenario.warmup + scenario.duration};
}

class Machine {
 public:
  Machine(const Scenario& scenario, const MachineOptions& options)
      : scenario_(scenario),
        options_(options),
        layout_(scenario, options.hosts.size()),
        timed_(timed_part(scenario, options.start_unix_s)),
        hosts_(addresses_of(options.hosts)),
        own_(layout_.relays_of(options.number)),
        meter_(hosts_[options.number]),
        sign_(hosts_[options.number]),
        mesh_(scenario, options.venue, options.out,
              layout_.mesh_file(hosts_, shared_secret(options), options.venue), own_),
        record_{.name = own_.empty() ? "players" : scenario.relays[own_.front()].name,
                .wired = layout_.is_wired(),
                .away_share = options.away_share} {}

  Tally run() {
    std::filesystem::remove(options_.out / kSummaryName);
    for (const Wire::Kind& kind : Wire::kKinds) {
      if (!layout_.is_wired()) break;
      const std::string address = mesh_.file().relays[own_.front()].address.to_string();
      Wire::lay(kind, address.substr(0, address.find(':')));
    }
    plan();
    mesh_.start_all();
    auto playing =
        std::async(std::launch::async, [this] { return play_part(scenario_, mesh_.file(), part_options()); });
    // If its own part fails, the others still count on its relays and its faults.
    while (playing.wait_for(0s) != std::future_status::ready || !agenda_.empty()) {
      net::sleep_until(net::now() + kTendingPeriod);
      tend();
    }
    try {
      Tally tally = playing.get();
      finish(tally);
      return tally;
    } catch (const std::exception& error) {
      mishaps_.push_back(fmt::format("part {} failed: {}", options_.number, error.what()));
      Tally empty{.seed = scenario_.seed, .part_count = hosts_.size(), .parts = {options_.number}};
      finish(empty);
      throw;
    }
  }

 private:
  [[nodiscard]] PartOptions part_options() const {
    PartOptions part{.out = options_.out,
                     .share = {options_.number, hosts_.size(), layout_.first_playing(), own_},
                     .start_unix_s = options_.start_unix_s,
                     .venue = options_.venue,
                     .log = options_.log};
    if (layout_.is_wired()) {
      part.beside = scenario_.relays[own_.front()].name;
      part.entry = scenario_.relays[own_.back()].name;
      part.away_share = options_.away_share;
    }
    return part;
  }

  void plan() {
    for (Instant at = timed_.from; at <= timed_.until; at += 1s)
      agenda_.emplace(at, [this] { meter_.read(record_); });
    if (std::ranges::count(scenario_.faults, Fault::Disk::kOld, &Fault::disk) > 0)
      agenda_.emplace(timed_.from, [this] { mesh_.remember_disks(); });
    for (std::size_t number = 0; number < scenario_.faults.size(); ++number) {
      const std::vector<RelayNumber> targets = layout_.targets_of(scenario_.faults[number], options_.number);
      for (const RelayNumber relay : targets) plan_fault(number, relay);
      if (!targets.empty() && scenario_.faults[number].kind == Fault::Kind::kSlow)
        plan_slowdown(scenario_.faults[number]);
    }
  }

  void plan_slowdown(const Fault& fault) {
    // A kernel that cannot narrow a link should say so now.
    if (fault.packets < 1) narrow_link_.emplace(meter_.card(), 1e6);
    narrow_link_.reset();
    agenda_.emplace(timed_.from + fault.at, [this, &fault] {
      if (fault.packets < 1) narrow_link_.emplace(meter_.card(), fault.packets * recent_packets(record_));
      std::vector<pid_t> victims;
      for (const RelayNumber relay : own_) {
        if (mesh_.has_process(relay)) victims.push_back(mesh_.pid_of(relay));
      }
      thief_.emplace(victims, fault.stolen, scenario_.seed + options_.number);
    });
    agenda_.emplace(end_of(fault), [this] {
      thief_.reset();
      narrow_link_.reset();
    });
  }

  [[nodiscard]] Instant end_of(const Fault& fault) const {
    return std::min(timed_.from + fault.at + fault.length.value_or(0s), timed_.until);
  }

  void plan_fault(std::size_t number, RelayNumber relay) {
    const Fault& fault = scenario_.faults[number];
    const Strike strike{.fault = &fault, .targets = {relay}};
    const std::size_t nth = record_.faults.size();
    record_.faults.push_back({number, relay});
    agenda_.emplace(timed_.from + fault.at, [this, strike, nth] {
      record_.faults[nth].during.from = net::now() + unix_offset();
      if (strike.fault->stops_process()) mesh_.apply(strike);
    });
    if (!fault.length) return;
    agenda_.emplace(end_of(fault), [this, strike, nth] {
      if (strike.fault->stops_process()) mesh_.undo(strike);
      record_.faults[nth].during.until = net::now() + unix_offset();
    });
  }

  void tend() {
    while (!agenda_.empty() && agenda_.begin()->first <= net::now())
      agenda_.extract(agenda_.begin()).mapped()();
    if (net::now() >= timed_.from - scenario_.warmup) {
      if (net::now() >= next_round_) go_round();
      std::ranges::move(mesh_.tend(), std::back_inserter(mishaps_));
    } else if (net::now() >= next_revival_) {
      // A joined relay gives up if its machine starts long before those of the listed ones.
      next_revival_ = net::now() + 1s;
      mesh_.tend();
      mesh_.revive();
    }
  }

  /// As each second of Unix time begins.
  void go_round() {
    const Duration unix_time = (net::now() + unix_offset()).time_since_epoch();
    next_round_ = net::now() + 1s - unix_time % 1s;
    meter_.read_cores(unix_time / 1s, record_);
  }

  void finish(Tally& tally) {
    for (const RelayNumber relay : own_) read_complaints(mesh_.log_of(relay), record_);
    record_.stalls = tally.hosts[options_.number].stalls;
    tally.hosts[options_.number] = record_;
    std::ranges::copy(mishaps_, std::back_inserter(tally.totals.mishaps));
    save_summary(tally, scenario_, options_.out / kSummaryName);
    for (const std::string& mishap : tally.totals.mishaps) *options_.log << mishap << '\n';
    *options_.log << "Waiting for the other machines to finish.\n" << std::flush;
    if (!sign_.await_all(hosts_, net::now() + kStragglersMax))
      *options_.log << "Some have not, and will find this one's relays gone.\n";
  }

  const Scenario& scenario_;
  const MachineOptions& options_;
  Layout layout_;
  Interval timed_;
  std::vector<Address> hosts_;
  std::vector<RelayNumber> own_;
  HostMeter meter_;
  BusySign sign_;
  LocalMesh mesh_;
  std::optional<Thief> thief_;
  std::optional<NarrowLink> narrow_link_;
  HostRecord record_;
  std::multimap<Instant, std::function<void()>> agenda_;
  std::vector<std::string> mishaps_;
  Instant next_revival_;
  Instant next_round_;
};

}  // namespace

Tally run_machine(const Scenario& scenario, const MachineOptions& options) {
  if (options.number >= options.hosts.size())
    throw std::runtime_error("--machine must be less than the number of --hosts");
  return Machine(scenario, options).run();
}

}  // namespace tw::lab::fleet
