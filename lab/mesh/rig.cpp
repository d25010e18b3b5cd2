#include "lab/mesh/rig.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <fstream>

#include "net/clock.h"

namespace tw::lab {
namespace {

constexpr Duration kStartMax = 30s;

std::string last_line_of(const std::filesystem::path& log) {
  std::ifstream file(log);
  std::string last;
  for (std::string line; std::getline(file, line);) last = line;
  return last;
}

}  // namespace

Rig::Rig(const Scenario& scenario, const Venue& venue, const std::filesystem::path& dir)
    : mesh(scenario, venue, dir), weather(scenario), proxy(scenario, mesh.file(), weather) {
  for (const char* stale : {"relays.json", "token", "report.json", "report.html"})
    std::filesystem::remove(dir / stale);
  mesh.start_all();
  for (RelayNumber relay = 0; relay < scenario.relays.size(); ++relay) {
    watchers_.emplace_back(scenario, mesh.file(), relay, mail);
  }
  await_readiness();
  publish(dir);
}

void Rig::await_readiness() {
  std::vector<RelayStatus> latest(watchers_.size());
  std::vector<RelayNumber> started;
  for (RelayNumber relay = 0; relay < latest.size(); ++relay) {
    if (mesh.is_running(relay)) started.push_back(relay);
  }
  const auto lags = [&](RelayNumber relay) {
    const bool unproved = latest[relay].uses_sockets && mesh.file().relays[relay].proves_xdp;
    return !latest[relay].ready || latest[relay].peers_down > 0 || unproved;
  };
  const Instant deadline = net::now() + kStartMax;
  while (std::ranges::any_of(started, lags) && net::now() < deadline) {
    net::sleep_until(net::now() + 20ms);
    for (RelayStatus& status : mail.statuses.take()) latest[status.relay] = std::move(status);
    mail.throw_any_error();
    const std::vector<std::string> crashes = mesh.tend();
    for (const RelayNumber relay : started) {
      if (mesh.is_running(relay)) continue;
      throw std::runtime_error(fmt::format("{}\n  {}", crashes.at(0), last_line_of(mesh.log_of(relay))));
    }
  }
  // On a backbone that is bad enough, some peer is always in doubt. That is for the trial to show.
  for (const RelayNumber relay : started) {
    if (latest[relay].uses_sockets && !mesh.file().relays[relay].xdp_interface.empty()) {
      throw std::runtime_error("a relay could only use sockets; see " + mesh.log_of(relay).string());
    }
    if (latest[relay].ready) continue;
    throw std::runtime_error(fmt::format("{} was not ready after {} s; see {}",
                                         mesh.file().relays[relay].name, to_seconds(kStartMax),
                                         mesh.log_of(relay).string()));
  }
}

void Rig::publish(const std::filesystem::path& dir) const {
  api::Json relays = api::Json::array();
  for (const RelayEntry& relay : mesh.file().relays) {
    if (!mesh.is_running(relays.size())) break;
    relays.push_back({{"name", relay.name},
                      {"site", relay.site},
                      {"pid", mesh.pid_of(relays.size())},
                      {"api", relay.api_url()}});
  }
  write_whole_file(dir / "token", mesh.file().token, std::filesystem::perms{0600});
  write_whole_file(dir / "relays.json", api::to_text(relays, 2) + "\n");
}

void write_whole_file(const std::filesystem::path& path, std::string_view text, std::filesystem::perms mode) {
  const std::string draft = path.string() + ".draft";
  const std::string what = "cannot write " + path.string();
  std::filesystem::remove(draft);
  const net::Descriptor fd(net::checked(
      open(draft.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, static_cast<mode_t>(mode)), what));
  while (!text.empty()) text.remove_prefix(net::checked(write(fd.get(), text.data(), text.size()), what));
  std::filesystem::rename(draft, path);
}

}  // namespace tw::lab
