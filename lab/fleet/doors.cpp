#include "lab/fleet/doors.h"

#include <httplib.h>

#include <sstream>

#include "net/clock.h"

namespace tw::lab::fleet {
namespace {

/// Beside those that it meters. They are spread over the mesh, so that no one failure takes them all.
constexpr std::size_t kSpareDoors = 4;
constexpr Duration kPeriod = 1s;
constexpr Duration kAnswerMax = 2s;
/// A relay that is cut off from its peers still says that it is ready.
constexpr Duration kShunned = 10s;

using Values = std::map<std::string, double>;

/// Only the series that have no labels, and the most of the threads' `thread_busy_ratio`.
Values parse_metrics(const std::string& text) {
  constexpr std::string_view kPrefix = "tidewater_";
  Values values;
  std::istringstream lines(text);
  for (std::string line; std::getline(lines, line);) {
    const std::size_t end = line.find_first_of("{ ");
    if (!line.starts_with(kPrefix) || end == std::string::npos) continue;
    const std::string name = line.substr(kPrefix.size(), end - kPrefix.size());
    const double value = std::strtod(&line[line.rfind(' ') + 1], nullptr);
    if (line[end] == ' ') values[name] = value;
    if (name == "thread_busy_ratio") values[name] = std::max(values[name], value);
  }
  return values;
}

Pulse meter(Values before, Values now, RelayFigures& figures) {
  constexpr std::string_view kSuffix = "_total";
  if (now["uptime_seconds"] < before["uptime_seconds"]) before.clear();
  figures.peak_rss_mib = std::max(figures.peak_rss_mib, now["memory_peak_bytes"] / (1 << 20));
  figures.most_led = std::max(figures.most_led, static_cast<std::size_t>(now["matches_leading"]));
  for (const auto& [name, total] : now) {
    const double increase = std::max(total - before[name], 0.0);
    if (name == "cpu_seconds_total") {
      figures.cpu_time += from_ms(1000 * increase);
    } else if (name.ends_with(kSuffix)) {
      figures.counters[name.substr(0, name.size() - kSuffix.size())] += static_cast<std::uint64_t>(increase);
    }
  }
  const auto rise = [&](const char* name) {
    return static_cast<std::uint64_t>(std::max(now[name] - before[name], 0.0));
  };
  return {.relays = 1,
          .leading = static_cast<std::uint64_t>(now["matches_leading"]),
          .standing_by = static_cast<std::uint64_t>(now["matches_standing_by"]),
          .lacking_a_seat = static_cast<std::uint64_t>(now["matches_lacking_a_seat"]),
          .handoffs = rise("handoffs_total"),
          .results_saved = rise("results_saved_total"),
          .takeovers = rise("takeovers_total"),
          .ticks = rise("ticks_total"),
          .late_ticks = rise("late_ticks_total"),
          .worst_late_pct = Share{rise("late_ticks_total"), rise("ticks_total")}.pct(0),
          .busiest_thread = now["thread_busy_ratio"],
          .slowed = static_cast<std::uint64_t>(now["matches_slowed"])};
}

}  // namespace

Doors::Doors(const Scenario& scenario, const MeshFile& mesh, const Backend& backend, const PartShare& share)
    : scenario_(scenario), backend_(backend), dice_(scenario.seed + 1) {
  const std::size_t count = mesh.relays.size();
  for (const RelayNumber relay : share.metered(count)) doors_[relay].metered = true;
  for (std::size_t nth = 0; nth < kSpareDoors; ++nth) {
    doors_.try_emplace((share.index + nth * count / kSpareDoors) % count);
  }
  for (const auto& door : doors_) {
    threads_.emplace_back(
        [this, relay = door.first, &mesh](const std::stop_token& stop) { watch(stop, relay, mesh); });
  }
}

void Doors::watch(const std::stop_token& stop, RelayNumber relay, const MeshFile& mesh) {
  httplib::Client client(mesh.relays[relay].api_url());
  client.set_bearer_token_auth(mesh.token);
  client.set_keep_alive(true);
  client.set_connection_timeout(kAnswerMax);
  client.set_read_timeout(kAnswerMax);
  while (!stop.stop_requested()) {
    const Instant asked = net::now();
    const auto second = std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now());
    const httplib::Result reply = client.Get("/metrics");
    readings_.post({relay, asked, second.time_since_epoch().count(),
                    reply && reply->status == 200 ? parse_metrics(reply->body) : Values{}});
    // In the middle of each second, so that none is skipped and the parts' readings add up.
    const Duration left = second + kPeriod * 3 / 2 - std::chrono::system_clock::now();
    net::sleep_until(net::now() + std::min(left, 2 * kPeriod));
  }
}

void Doors::poll(const Interval& timed, Tally& tally) {
  for (Reading& reading : readings_.take()) {
    Door& door = doors_.at(reading.relay);
    const bool answered = !reading.values.empty();
    door.ready = reading.values["ready"] > 0 && reading.values["draining"] == 0;
    if (!answered) continue;
    if (door.metered && timed.contains(reading.at)) {
      tally.pulses[reading.unix_s] +=
          meter(door.last.values, reading.values, tally.totals.relays[reading.relay]);
    }
    door.last = std::move(reading);
  }
}

bool Doors::any_open() const {
  return std::ranges::any_of(doors_, [](const auto& door) { return door.second.ready; });
}

std::vector<RelayNumber> Doors::healthy() const {
  const bool choosy = any_open();
  std::vector<RelayNumber> relays;
  for (const auto& [relay, door] : doors_) {
    if (door.ready || !choosy) relays.push_back(relay);
  }
  std::vector<RelayNumber> sound = relays;
  std::erase_if(sound, [&](RelayNumber relay) { return net::now() < backend_.failed_at(relay) + kShunned; });
  return sound.empty() ? relays : sound;
}

RelayNumber Doors::any_healthy() {
  const std::vector<RelayNumber> relays = healthy();
  return relays[dice_.below(relays.size())];
}

RelayNumber Doors::healthy_near(City city) {
  return std::ranges::min(healthy(), {}, [&](RelayNumber relay) {
    return scenario_.geography.round_trip(city, scenario_.city_of(relay));
  });
}

std::vector<double> Doors::busy_by_site() const {
  return std::vector<double>(scenario_.sites.size());
}

}  // namespace tw::lab::fleet
