#include "api/metrics.h"

#include <fmt/format.h>
#include <sys/resource.h>
#include <unistd.h>

#include <mutex>

#include <algorithm>
#include <limits>
#include <map>
#include <set>

#include "api/counters.h"
#include "api/relay_json.h"
#include "control/peers/link_figures.h"
#include "net/process_tree.h"

namespace tw::api {
namespace {

/// No label's value needs escaping: sites, relays and games have no such character in their names.
class Exposition {
 public:
  /// Starts a family, which the samples that follow belong to.
  void family(std::string_view name, std::string_view type, std::string_view help) {
    name_ = fmt::format("tidewater_{}", name);
    fmt::format_to(std::back_inserter(text_), "# HELP {0} {1}\n# TYPE {0} {2}\n", name_, help, type);
  }

  /// `rest` follows the family's name: a suffix, labels, both or neither.
  void sample(std::string_view rest, auto value) {
    fmt::format_to(std::back_inserter(text_), "{}{} {}\n", name_, rest, +value);
  }

  void gauge(std::string_view name, std::string_view help, auto value) {
    family(name, "gauge", help);
    sample("", value);
  }

  [[nodiscard]] std::string take() { return std::move(text_); }

 private:
  std::string name_;
  std::string text_;
};

std::string build_labels(std::string_view name, const GameVersion& version) {
  return fmt::format(R"({{game="{}",version="{}"}})", name, to_hex(version));
}

void put_identity(Exposition& out, const reply::Status& status, const GameList& games) {
  out.family("relay_info", "gauge", "Which relay this is.");
  out.sample(fmt::format(R"({{relay="{}",site="{}",version="{}"}})", status.self.relay, status.self.site,
                         TIDEWATER_VERSION),
             1);
  std::set<std::string> labels;  // The mesh file may list one version twice.
  for (const auto& game : games) {
    labels.insert(build_labels(game->table().name, game->version()));
  }
  out.family("game_info", "gauge", "The game versions that it offers to new matches.");
  for (const std::string& game : labels) out.sample(game, 1);
}

void put_gateway(Exposition& out, const Context& context) {
  const gateway::Figures figures = context.gateway();
  const auto count = [&](std::string_view name, std::string_view help, std::uint64_t value) {
    out.family(name, "counter", help);
    out.sample("", value);
  };
  out.gauge("gateway_tunnels", "Connections of clients that hold a ticket.", figures.tunnels);
  out.gauge("gateway_pending", "Connections that no relay has answered yet.", figures.pending);
  out.gauge("gateway_busy_ratio", "The share of its time that the busiest gateway thread works.",
            figures.busy);
  count("gateway_refused_total", "Connections refused for their origin, or for lack of room.",
        figures.refused);
  count("gateway_failed_handshakes_total", "Connections that ended before asking for a tunnel.",
        figures.failed_handshakes);
  count("gateway_skipped_datagrams_total", "Datagrams that a client's line had no room for.",
        figures.skipped_datagrams);
  count("gateway_restarts_total", "Times that the gateway's process died, hung or could not start.",
        figures.restarts);
  out.gauge("gateway_certificate_expiry_timestamp_seconds", "When the gateway's certificate expires, or 0.",
            context.gateway_certificate ? context.gateway_certificate->facts().expires_s : 0);
}

void put_state(Exposition& out, const reply::Status& status) {
  out.gauge("uptime_seconds", "Since the process started.", to_seconds(status.uptime));
  out.gauge("ready", "1 once it has heard from the mesh.", status.ready);
  out.gauge("draining", "1 while it hands its matches over.", status.draining);
  out.gauge("ailing", "1 while its machine is judged much slower than its neighbours.",
            status.ailment != Ailment::kNone);
  out.gauge("matches_leading", "Matches that it leads.", total(status, &report::Load::leading));
  out.gauge("matches_lacking_a_seat", "Matches that it leads which have not been whole for 3 s.",
            total(status, &report::Load::lacking_a_seat));
  out.gauge("matches_standing_by", "Matches that it stands by for.",
            total(status, &report::Load::standing_by));
  out.gauge("matches_slowed", "Matches sent fewer frames than ticks.", total(status, &report::Load::slowed));
  const LinkFigures link(status);
  out.gauge("link_use_bytes_per_second", "What it would send if it thinned no frames.", link.use);
  out.gauge("link_limit_bytes_per_second", "What its link was found or set to carry; 0 if no limit is near.",
            link.limit);
  out.gauge("link_use_datagrams_per_second", "What it needs, in and out together, to thin no frames.",
            link.datagrams);
  out.gauge("link_limit_datagrams_per_second",
            "What it was found or set to be allowed; 0 if no limit is near.", link.datagram_limit);
  out.gauge("link_use_ratio", "Its use of that limit. Above 1 it thins frames.", link.share);
  out.gauge("link_queueing_seconds", "The delay that all its paths have in common.",
            to_seconds(link.queueing));
  out.gauge("memory_booked_bytes", "The most that its seats may come to hold.", memory_booked(status));
  out.gauge("memory_limit_bytes", "What its seats may book.", status.seat_memory_bytes);
  out.gauge("spectators", "Spectators who watch through it.", total(status, &spectate::Figures::spectators));
  out.gauge("spectator_showings", "Matches that it replays for spectators, once for each delay.",
            total(status, &spectate::Figures::showings));
  out.gauge("spectator_spool_bytes", "What it keeps of its seats' matches for spectators anywhere.",
            total(status, &spectate::Figures::spool_bytes));
  out.gauge("results_stored", "Results on its disk.", status.results_stored);
  out.gauge("results_unsaved", "Its finished matches whose results are not yet on two sites.",
            status.results_unsaved);
  out.gauge("results_caught_up",
            "1 if it has every result that other relays held for it, and has mended its recordings.",
            status.caught_up);
  out.gauge("results_dates_fixed", "1 unless results on its disk wait for all their homes to fix a date.",
            status.dates_fixed);
  out.gauge("store_failing", "1 if its disk hangs, or the last write failed.", !status.store_trouble.empty());
  out.gauge("disk_free_bytes", "Room for results, counting what recordings would give up.",
            status.disk_free_bytes);
  out.gauge("disk_low", "1 if it keeps its last room for the matches that are running.", status.disk_low);
  out.gauge("disk_full_in_seconds", "Until results fill its disk, at the last day's rate.",
            status.disk_days_left.value_or(std::numeric_limits<double>::infinity()) * to_seconds(24h));
  out.gauge("calendar_error_seconds", "How far its calendar is ahead of the mesh's.",
            to_seconds(status.calendar_error));
  out.family("thread_busy_ratio", "gauge", "The share of recent time that a match thread worked.");
  for (std::size_t thread = 0; thread < status.shards.size(); ++thread) {
    out.sample(fmt::format(R"({{thread="{}"}})", thread + 1), status.shards[thread].busy);
  }
}

void put_recordings(Exposition& out, const recording::Figures& figures) {
  out.gauge("recordings_stored", "Recordings on its disk, whole or in part.", figures.usage.recordings);
  out.gauge("recordings_bytes", "The size of their file.", figures.usage.bytes);
  out.gauge("recordings_allowed_bytes", "Their budget, or less if the disk is nearly full.",
            figures.usage.allowed_bytes);
  out.gauge("recordings_waiting_bytes", "Pieces in memory, not yet known to be on two sites.",
            figures.waiting_bytes);
  out.gauge("recordings_mending", "1 while it makes second copies of pieces, or is waiting to.",
            figures.mending);
  out.gauge("recordings_failing", "1 if their file failed when it was last used.",
            !figures.usage.trouble.empty());
}

void put_process(Exposition& out) {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  const auto seconds = [](const timeval& time) {
    return to_seconds(std::chrono::seconds{time.tv_sec} + std::chrono::microseconds{time.tv_usec});
  };
  const double cpu =
      seconds(usage.ru_utime) + seconds(usage.ru_stime) + to_seconds(net::cpu_time_of_descendants(getpid()));
  const std::uint64_t memory = net::peak_memory_of(getpid()) + net::memory_of_descendants(getpid());
  // Children come and go while they are counted, and neither figure may fall.
  static std::mutex mutex;
  static double most_cpu = 0;
  static std::uint64_t most_memory = 0;
  const std::scoped_lock lock(mutex);
  out.family("cpu_seconds_total", "counter", "User and system time of the relay and its games' processes.");
  out.sample("", most_cpu = std::max(most_cpu, cpu));
  out.gauge("memory_peak_bytes", "The most that the relay has had resident, with its games' processes.",
            most_memory = std::max(most_memory, memory));
}

/// With a sample for each of those labels. Prometheus wants times in seconds.
void put_counter(Exposition& out, const Counter& counter,
                 const std::map<std::string, std::uint64_t>& values) {
  constexpr std::string_view kMicroseconds = "_microseconds";
  std::string_view name = counter.name;
  const bool is_time = name.ends_with(kMicroseconds);
  if (is_time) name.remove_suffix(kMicroseconds.size());
  out.family(fmt::format("{}{}_total", name, is_time ? "_seconds" : ""), "counter", counter.meaning);
  for (const auto& [labels, value] : values)
    is_time ? out.sample(labels, to_seconds(std::chrono::microseconds(value))) : out.sample(labels, value);
}

void put_by_build(Exposition& out, const Counter& counter, const reply::Status& status,
                  const GameList& games) {
  std::map<std::string, std::uint64_t> values;
  // Prometheus sees no increase in a series that begins at 1.
  for (const auto& game : games) values[build_labels(game->table().name, game->version())] = 0;
  for (const report::Load& load : status.shards) {
    for (const auto& [version, build] : load.counters.builds)
      values[build_labels(build.game_name, version)] += build.*counter.by_build;
  }
  put_counter(out, counter, values);
}

void put_steps(Exposition& out, const reply::Status& status) {
  const auto ticks = ticks_by_steps(status);
  std::uint64_t count = 0;
  std::uint64_t sum = 0;
  out.family("steps_per_tick", "histogram", "Game steps that a tick took. More than one is a rewind.");
  for (std::size_t steps = 0; steps < ticks.size(); ++steps) {
    count += ticks[steps];
    sum += ticks[steps] * steps;
    const bool is_last = steps + 1 == ticks.size();
    out.sample(fmt::format(R"(_bucket{{le="{}"}})", is_last ? "+Inf" : std::to_string(steps)), count);
  }
  out.sample("_sum", sum);
  out.sample("_count", count);
}

void put_round_trips(Exposition& out, const reply::Status& status) {
  const PlayerCounters players = player_counters(status);
  const auto& bounds = PlayerCounters::kRoundTripBoundsMs;
  std::uint64_t count = 0;
  out.family("player_rtt_seconds", "histogram", "Each player's mean round trip, every two seconds.");
  for (std::size_t at = 0; at < players.round_trips.size(); ++at) {
    const std::string bound = at < bounds.size() ? fmt::to_string(bounds.at(at) / 1000.0) : "+Inf";
    out.sample(fmt::format(R"(_bucket{{le="{}"}})", bound), count += players.round_trips.at(at));
  }
  out.sample("_sum", static_cast<double>(players.round_trips_ms) / 1000);
  out.sample("_count", count);
}

void put_complaints(Exposition& out, const reply::Status& status) {
  out.family("joined_relays_complaining", "gauge",
             "Joined relays that would raise an alert if they were scraped.");
  for (std::size_t kind = 0; kind < kComplaintNames.size(); ++kind) {
    const auto complains = [&](const reply::Status::Peer& peer) {
      return peer.up && peer.complaints.has(kind);
    };
    out.sample(fmt::format(R"({{of="{}"}})", kComplaintNames.at(kind)),
               std::ranges::count_if(status.peers, complains));
  }
}

void put_sites(Exposition& out, const reply::Status& status, const Mesh& mesh) {
  struct Summary {
    std::uint64_t down = 0;
    std::uint64_t ailing = 0;
    std::uint64_t room = 0;
    bool holds_seats = false;
    std::optional<Duration> rtt;
  };
  std::map<std::string, Summary> sites;  // By label.
  std::uint64_t disagreeing = 0;
  for (const reply::Status::Peer& peer : status.peers) {
    Summary& site = sites[fmt::format(R"({{peer_site="{}"}})", peer.seat.site)];
    site.holds_seats |= !is_entry(peer.seat.id, mesh);
    if (!peer.up) {
      ++site.down;
      continue;
    }
    site.ailing += peer.ailment != Ailment::kNone ? 1 : 0;
    site.room += peer.room;
    if (peer.rtt) site.rtt = std::min(*peer.rtt, site.rtt.value_or(Duration::max()));
    if (!peer.same_mesh) ++disagreeing;
  }
  out.gauge("peers_with_other_mesh", "Relays whose mesh file lists other sites or relays.", disagreeing);
  out.family("site_relays_down", "gauge", "Relays of a site that it does not hear.");
  for (const auto& [label, site] : sites) out.sample(label, site.down);
  out.family("site_relays_ailing", "gauge", "Relays of a site that are ailing.");
  for (const auto& [label, site] : sites) out.sample(label, site.ailing);
  out.family("site_room", "gauge",
             "More matches that a site's relays offer to lead. Absent if all are entry relays.");
  for (const auto& [label, site] : sites) {
    if (site.holds_seats) out.sample(label, site.room);
  }
  const auto found = status.scales.find(status.self.site);
  const SiteScale scale = found != status.scales.end() ? found->second : SiteScale{};
  const std::string own = fmt::format(R"({{site="{}"}})", status.self.site);
  out.family("site_threads_wanted", "gauge", "The threads that its site's joined relays should have in all.");
  out.sample(own, std::uint64_t{scale.threads_wanted});
  out.family("site_threads_joined", "gauge",
             "The threads that they have, without those that are down or draining.");
  out.sample(own, std::uint64_t{scale.joined_threads});
  out.gauge("cheapest_to_stop",
            "1 if it is the joined relay of its site that has the fewest matches to hand over.",
            std::uint64_t{is_joined(status.self.id) && scale.cheapest_to_stop == status.self.id ? 1U : 0U});
  out.family("site_rtt_seconds", "gauge", "The round trip to the nearest relay of a site.");
  for (const auto& [label, site] : sites) {
    if (site.rtt) out.sample(label, to_seconds(*site.rtt));
  }
}

}  // namespace

std::string metrics_text(const reply::Status& status, const Context& context) {
  Exposition out;
  put_identity(out, status, context.games);
  put_state(out, status);
  put_recordings(out, status.recordings);
  put_process(out);
  put_gateway(out, context);
  out.gauge("api_certificate_expiry_timestamp_seconds", "When the API's certificate expires, or 0.",
            context.certificate ? context.certificate->facts().expires_s : 0);
  out.family("mesh_file_info", "gauge", "The mesh file that is in force.");
  out.sample(fmt::format(R"({{fingerprint="{}"}})", context.mesh_file), 1);
  out.gauge("reload_refused", "1 if it refused its mesh file at the last reload.",
            !context.reload_refusal.empty());
  const Network network = context.network();
  out.gauge("xdp_refused", "1 if it was asked for AF_XDP and is doing without it.",
            !network.shortfall().empty());
  for (const Counter& counter : counters_of(status, network.counters)) {
    counter.by_build != nullptr ? put_by_build(out, counter, status, context.games)
                                : put_counter(out, counter, {{"", counter.value}});
  }
  out.family("no_room_total", "counter", "Creations that its API refused as no_room, by what was short.");
  for (std::size_t kind = 0; kind < kShortageNames.size(); ++kind)
    out.sample(fmt::format(R"({{short_of="{}"}})", kShortageNames[kind]), status.counters.no_room[kind]);
  put_steps(out, status);
  put_round_trips(out, status);
  put_complaints(out, status);
  put_sites(out, status, context.mesh);
  return out.take();
}

}  // namespace tw::api
