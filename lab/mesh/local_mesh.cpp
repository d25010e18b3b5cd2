#include "lab/mesh/local_mesh.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/resource.h>

#include <csignal>
#include "base/loopback.h"
#include "lab/mesh/confinement.h"
#include "lab/mesh/failed_runs.h"
#include "lab/mesh/rig.h"
#include "lab/scenario/cities.h"
#include "net/core_times.h"

namespace tw::lab {
namespace {

namespace fs = std::filesystem;

net::Descriptor lock_folder(const fs::path& dir) {
  fs::create_directories(dir);
  net::Descriptor fd(net::checked(open(dir.c_str(), O_RDONLY | O_CLOEXEC), "cannot open " + dir.string()));
  if (flock(fd.get(), LOCK_EX | LOCK_NB) < 0)
    throw std::runtime_error("another lab is using " + dir.string());
  return fd;
}

/// A file may vanish meanwhile. The copy is then what a crash at that moment might have left.
void copy_disk(const fs::path& from, const fs::path& to) {
  fs::remove_all(to);
  fs::create_directories(to);
  for (const fs::directory_entry& entry : fs::directory_iterator(from)) {
    std::error_code error;
    fs::copy(entry, to / entry.path().filename(), fs::copy_options::recursive, error);
    if (error && error != std::errc::no_such_file_or_directory)
      throw fs::filesystem_error("copy", entry, error);
  }
}

}  // namespace

void allow_many_files() {
  rlimit limit{};
  net::checked(getrlimit(RLIMIT_NOFILE, &limit), "cannot read the limit on open files");
  limit.rlim_cur = limit.rlim_max;
  net::checked(setrlimit(RLIMIT_NOFILE, &limit), "cannot raise the limit on open files");
}

GameEntry game_for(const Scenario& scenario, const Venue& venue, StepCost cost) {
  const MatchPlan& plan = scenario.matches;
  const fs::path games = (venue.relay_program().parent_path() / "../lib").lexically_normal();
  if (plan.step_cost_us == 0 && plan.state_bytes == 0) {
    return {plan.game.empty() ? games / "skyline_brawl.so" : plan.game, plan.game_options};
  }
  std::string options = fmt::format("step_cost_us={} state_bytes={}",
                                    cost == StepCost::kBurned ? plan.step_cost_us : 0, plan.state_bytes);
  if (!plan.game.empty()) options += " module=" + plan.game.string();
  return {games / "heavy_brawl.so", options};
}

MeshFile mesh_file_for(const Scenario& scenario, const Venue& venue) {
  MeshFile file = fresh_mesh_file();
  file.seats = static_cast<std::uint8_t>(scenario.seats);
  file.games = {game_for(scenario, venue, StepCost::kBurned)};
  for (SiteNumber site = 0; site < scenario.sites.size(); ++site)
    file.sites.push_back(scenario.site_name(site));
  for (const CityPlace& city : kCities) {
    if (std::ranges::count(file.sites, city.name) > 0)
      file.places[std::string(city.name)] = {city.latitude, city.longitude};
  }
  for (const RelayPlan& plan : scenario.relays) {
    file.relays.push_back({.id = id_of(file.relays.size()),
                           .name = plan.name,
                           .site = scenario.site_name(plan.site),
                           .threads = plan.threads,
                           .entry = plan.entry});
  }
  return file;
}

LocalMesh::LocalMesh(const Scenario& scenario, Venue venue, const fs::path& dir)
    : venue_(std::move(venue)),
      dir_(fs::absolute(dir)),
      dir_lock_(lock_folder(dir_)),
      file_(mesh_file_for(scenario, venue_)) {
  set_aside_failed_run(dir_);
  std::vector<RelayNumber> all;
  while (all.size() < scenario.relays.size()) find_addresses(all.emplace_back(all.size()));
  prepare(scenario, all);
}

LocalMesh::LocalMesh(const Scenario& scenario, Venue venue, const fs::path& dir, MeshFile file,
                     const std::vector<RelayNumber>& own)
    : venue_(std::move(venue)),
      dir_(fs::absolute(dir)),
      dir_lock_(lock_folder(dir_)),
      file_(std::move(file)) {
  prepare(scenario, own);
}

void LocalMesh::find_addresses(RelayNumber number) {
  const Venue::Host host = venue_.host(number);
  RelayEntry& entry = file_.relays[number];
  const std::size_t ports = entry.threads + 1U;
  entry.cpus = host.cpus;
  entry.address = entry.bind = {host.ip.ip, host.ip.port != 0 ? host.ip.port : ports_.udp(ports)};
  entry.trunk_address = {venue_.lab_ip.ip, ports_.udp(ports)};
  entry.api = {host.ip.ip, ports_.tcp()};
  entry.api_plain_http = !is_loopback(entry.api);
  if (venue_.io != Venue::Io::kSockets) entry.xdp_interface = host.xdp_interface;
  entry.proves_xdp = venue_.io == Venue::Io::kRawSends;
}

void LocalMesh::prepare(const Scenario& scenario, const std::vector<RelayNumber>& own) {
  allow_many_files();
  for (const RelayPlan& plan : scenario.relays) {
    file_.relays[relays_.size()].data = folder_of(relays_.size()) / "data";
    relays_.push_back({.joined = plan.joined, .stops = 1, .told_to_end = true});
  }
  MeshFile listed = file_;
  listed.relays.resize(std::ranges::count(relays_, false, &Relay::joined));
  write_mesh_file(listed, dir_ / "mesh.toml", IfExists::kReplace);
  if (relays_.back().joined) write_whole_file(dir_ / "secret", to_hex(file_.secret), fs::perms{0600});
  for (const RelayNumber number : own) {
    if (!scenario.relays[number].grown) relays_[number] = {.joined = scenario.relays[number].joined};
    fs::remove_all(folder_of(number));
    fs::create_directories(file_.relays[number].data);
  }
}

fs::path LocalMesh::folder_of(RelayNumber relay) const {
  return dir_ / "relays" / file_.relays[relay].name;
}

fs::path LocalMesh::log_of(RelayNumber relay) const {
  return folder_of(relay) / "log";
}

void LocalMesh::start_all() {
  for (RelayNumber number = 0; number < relays_.size(); ++number) {
    if (relays_[number].stops == 0) start(number);
  }
}

void LocalMesh::kill_all() {
  for (Relay& relay : relays_) {
    if (relay.process) relay.process->signal_all(SIGKILL);
  }
  for (Relay& relay : relays_) {
    if (relay.process) relay.process->kill();
  }
}

std::vector<std::string> LocalMesh::command_of(RelayNumber number) const {
  const RelayEntry& entry = file_.relays[number];
  std::vector<std::string> words{venue_.relay_program(), "relay", "--name", entry.name};
  if (venue_.io != Venue::Io::kXdp)
    words.insert(words.begin(), {"/usr/bin/setpriv", "--inh-caps=-all", "--bounding-set=-all,+net_raw"});
  const auto add = [&](const std::string& option, const std::string& value) {
    words.insert(words.end(), {option, value});
  };
  if (!relays_[number].joined) {
    add("--mesh", dir_ / "mesh.toml");
    return words;
  }
  for (RelayNumber listed = 0; !relays_[listed].joined; ++listed)
    add("--join", file_.relays[listed].trunk_address.to_string());
  add("--secret-file", dir_ / "secret");
  add("--site", entry.site);
  add("--threads", std::to_string(entry.threads));
  add("--address", entry.address.to_string());
  add("--trunk-address", entry.trunk_address.to_string());
  add("--bind", entry.bind.to_string());
  if (entry.entry) words.emplace_back("--entry");
  add("--api", entry.api.to_string());
  if (entry.api_plain_http) words.emplace_back("--api-plain-http");
  for (const int cpu : entry.cpus) add("--cpus", std::to_string(cpu));
  if (!entry.xdp_interface.empty()) {
    add("--io", entry.proves_xdp ? "auto" : "xdp");
    add("--interface", entry.xdp_interface);
  }
  return words;
}

void LocalMesh::start(RelayNumber number) {
  Relay& relay = relays_[number];
  const RelayEntry& entry = file_.relays[number];
  if (relay.next_disk == Fault::Disk::kEmpty) fs::remove_all(entry.data);
  if (relay.next_disk == Fault::Disk::kOld) copy_disk(folder_of(number) / "old-data", entry.data);
  if (relay.process) relay.earlier_use.add(relay.process->cpu_use());
  const Confinement confinement(venue_.relays_cores);
  relay.process = std::make_unique<Child>(command_of(number), log_of(number), venue_.host(number).netns_fd);
  if (relay.pauses > 0) relay.process->signal_all(SIGSTOP);
  relay.told_to_end = relay.crashed = false;
  relay.next_disk = Fault::Disk::kKeep;
}

void LocalMesh::apply(const Strike& strike) {
  for (const RelayNumber number : strike.targets) {
    Relay& relay = relays_[number];
    if (strike.fault->kind == Fault::Kind::kPause) {
      ++relay.pauses;
      if (relay.process) relay.process->signal_all(SIGSTOP);
      continue;
    }
    ++relay.stops;
    if (!relay.process) continue;
    peak_rss_mib(number);
    if (strike.fault->kind == Fault::Kind::kKill) relay.process->signal_all(SIGKILL);
    if (strike.fault->kind == Fault::Kind::kCrash) relay.process->signal(SIGKILL);
    // A second SIGTERM would cut the drain short.
    if (strike.fault->kind == Fault::Kind::kDrain && !relay.told_to_end) relay.process->signal(SIGTERM);
    relay.told_to_end = true;
    if (strike.fault->disk != Fault::Disk::kKeep) relay.next_disk = strike.fault->disk;
  }
}

void LocalMesh::undo(const Strike& strike) {
  for (const RelayNumber number : strike.targets) {
    Relay& relay = relays_[number];
    if (strike.fault->kind != Fault::Kind::kPause) {
      --relay.stops;
    } else if (--relay.pauses == 0 && relay.process) {
      relay.process->signal_all(SIGCONT);
    }
  }
}

void LocalMesh::grow(const Strike& strike) {
  for (const RelayNumber number : strike.targets) --relays_[number].stops;
}

void LocalMesh::remember_disks() {
  for (RelayNumber number = 0; number < relays_.size(); ++number) {
    if (fs::exists(folder_of(number))) copy_disk(file_.relays[number].data, folder_of(number) / "old-data");
  }
}

std::vector<std::string> LocalMesh::tend() {
  std::vector<std::string> crashes;
  for (RelayNumber number = 0; number < relays_.size(); ++number) {
    Relay& relay = relays_[number];
    const std::optional<std::string> ending = relay.process ? relay.process->ending() : "has yet to start";
    if (!ending) continue;
    if (relay.told_to_end) {
      if (relay.stops == 0) start(number);
    } else if (!std::exchange(relay.crashed, true)) {
      crashes.push_back(
          fmt::format("{} {}; see {}", file_.relays[number].name, *ending, log_of(number).string()));
    }
  }
  return crashes;
}

void LocalMesh::revive() {
  for (RelayNumber number = 0; number < relays_.size(); ++number) {
    if (relays_[number].crashed) start(number);
  }
}

bool LocalMesh::is_running(RelayNumber relay) const {
  return !relays_[relay].told_to_end && !relays_[relay].crashed && relays_[relay].pauses == 0;
}

CpuUse LocalMesh::cpu_use(RelayNumber relay) const {
  if (!relays_[relay].process) return {};
  const Duration receivers = net::cpu_time_of(venue_.host(relay).receive_threads);
  CpuUse use = relays_[relay].earlier_use;
  use.add(relays_[relay].process->cpu_use());
  use.add({.total = receivers, .receivers = receivers});
  return use;
}

double LocalMesh::peak_rss_mib(RelayNumber relay) {
  if (!relays_[relay].process) return 0;
  double& peak = relays_[relay].peak_rss_mib;
  return peak = std::max(peak, relays_[relay].process->peak_rss_mib());
}

}  // namespace tw::lab
