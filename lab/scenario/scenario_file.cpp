#include <fmt/format.h>

#include <algorithm>
#include <limits>

#include "config/mesh_file.h"
#include "config/toml_reader.h"
#include "lab/scenario/scenario.h"
#include "lab/scenario/trace_file.h"
#include "protocol/spectating.h"

namespace tw::lab {
namespace {

constexpr std::size_t kKindNameBytesMax = 48;
constexpr double kSecondsMax = 1e6;
constexpr double kLinkMsMax = 60'000;
constexpr double kWeightMax = 1e9;
constexpr std::int64_t kMatchesMax = 200'000;
constexpr std::int64_t kSpectatorsMax = 100'000;
constexpr std::int64_t kRelaysMax = 2048;

Duration seconds(const TomlTable& table, std::string_view key, std::optional<double> fallback = 0) {
  return from_ms(1000 * table.number(key, 0, kSecondsMax, fallback));
}

Duration milliseconds(const TomlTable& table, std::string_view key) {
  return from_ms(table.number(key, 0, kLinkMsMax, 0));
}

std::optional<DurationRange> range(const TomlTable& table, std::string_view key) {
  if (!table.has(key)) return std::nullopt;
  const std::vector<double> ends = table.numbers(key, 0, kSecondsMax);
  if (ends.size() != 2 || ends[0] > ends[1]) table.fail(key, "must be [least, most], such as [10, 30]");
  return DurationRange{from_ms(1000 * ends[0]), from_ms(1000 * ends[1])};
}

Link read_link(const TomlTable& table) {
  table.allow_only({"delay_ms", "jitter_ms", "loss_pct", "loss_burst", "reorder_pct", "duplicate_pct",
                    "stall_every_s", "stall_ms", "trace", "up_kbit_s", "down_kbit_s", "buffer_kb", "mtu"});
  if (table.has("buffer_kb") && !table.has("up_kbit_s") && !table.has("down_kbit_s"))
    table.fail("buffer_kb", "needs up_kbit_s or down_kbit_s");
  const auto optional = [&](std::string_view key, double min, double max) {
    return table.has(key) ? table.number(key, min, max) : 0;
  };
  if (table.has("stall_every_s") != table.has("stall_ms")) {
    table.fail(table.has("stall_ms") ? "stall_ms" : "stall_every_s", "needs both stall_every_s and stall_ms");
  }
  return {.delay = milliseconds(table, "delay_ms"),
          .jitter = milliseconds(table, "jitter_ms"),
          .loss_pct = table.number("loss_pct", 0, 100, 0),
          .loss_burst = optional("loss_burst", 1, 1e6),
          .reorder_pct = table.number("reorder_pct", 0, 100, 0),
          .duplicate_pct = table.number("duplicate_pct", 0, 100, 0),
          .stall_every = seconds(table, "stall_every_s"),
          .stall = milliseconds(table, "stall_ms"),
          .trace = table.has("trace") ? std::make_shared<Trace>(read_trace(table.path("trace"))) : nullptr,
          .up_kbit_s = optional("up_kbit_s", 1, 1e9),
          .down_kbit_s = optional("down_kbit_s", 1, 1e9),
          .buffer_kb = optional("buffer_kb", 0.1, 1e6),
          .mtu = static_cast<std::size_t>(optional("mtu", 68, 65'535))};
}

double read_mbit_s(const TomlTable& table) {
  return table.number("mbit_s", 0.001, 1e6);
}

std::string read_name(const TomlTable& table, const char* fallback) {
  std::string name = table.text("name", fallback);
  if (name.empty() || name.size() > kKindNameBytesMax) {
    table.fail("name", fmt::format("must have 1 to {} bytes", kKindNameBytesMax));
  }
  return name;
}

LagSwitch read_lag_switch(const TomlTable& table) {
  table.allow_only({"every_s", "for_ms", "late_ms"});
  const LagSwitch read{seconds(table, "every_s"), milliseconds(table, "for_ms"),
                       milliseconds(table, "late_ms")};
  if (read.period <= read.lasts) table.fail("every_s", "must be longer than for_ms");
  return read;
}

PlayerKind read_player_kind(const TomlTable& table) {
  table.allow_only({"name", "share", "per_match", "link", "second_link", "clock_drift_ppm", "late_by_ms",
                    "reconnect_every_s", "leave_after_s", "command_every_s", "predicts_world", "lag_switch",
                    "hidden_frames"});
  if (table.has("share") && table.has("per_match")) table.fail("share", "cannot be given with per_match");
  PlayerKind kind{.name = read_name(table, "player"),
                  .share = table.number("share", 0, kWeightMax, table.has("per_match") ? 0 : 1),
                  .per_match = static_cast<std::size_t>(table.integer("per_match", 0, TW_PLAYERS_MAX, 0)),
                  .links = {read_link(table.table("link"))},
                  .clock_drift_ppm = table.number("clock_drift_ppm", 0, 100'000, 0),
                  .late_by = milliseconds(table, "late_by_ms"),
                  .reconnect_every = seconds(table, "reconnect_every_s"),
                  .leave_after = range(table, "leave_after_s"),
                  .command_every = seconds(table, "command_every_s"),
                  .predicts_world = table.flag("predicts_world", false),
                  .hidden_frames = table.integer("hidden_frames", 0, 30, 0)};
  if (table.has("lag_switch")) kind.lag_switch = read_lag_switch(table.table("lag_switch"));
  if (table.has("second_link")) kind.links.push_back(read_link(table.table("second_link")));
  return kind;
}

class ScenarioReader {
 public:
  explicit ScenarioReader(Geography geography) : scenario_{.geography = std::move(geography)} {}

  Scenario read(const TomlTable& file) && {
    using Limits = std::numeric_limits<std::int64_t>;
    file.allow_only(
        {"seed", "duration_s", "warmup_s", "mesh", "matches", "lobbies", "players", "spectators", "faults"});
    scenario_.seed = static_cast<std::uint64_t>(file.integer("seed", Limits::min(), Limits::max()));
    scenario_.duration = seconds(file, "duration_s", std::nullopt);
    if (scenario_.duration <= 0s) file.fail("duration_s", "must be more than 0");
    scenario_.warmup = seconds(file, "warmup_s", 5);
    read_mesh(file.table("mesh"));
    read_matches(file.table("matches"));
    read_lobbies(file);
    read_players(file);
    for (const TomlTable& table : file.tables("spectators"))
      scenario_.spectators.push_back(read_spectators(table));
    for (const TomlTable& table : file.tables("faults")) add_fault(table);
    std::ranges::stable_sort(scenario_.faults, {}, &Fault::at);
    return std::move(scenario_);
  }

 private:
  [[nodiscard]] City city(const TomlTable& table, std::string_view key, std::string_view name) const {
    const std::optional<City> found = scenario_.geography.find(name);
    if (!found)
      table.fail(key, fmt::format("names \"{}\", which is not in {}", name, scenario_.geography.source()));
    return *found;
  }

  [[nodiscard]] SiteNumber site(const TomlTable& table, std::string_view key, std::string_view name) const {
    const auto found = std::ranges::find(scenario_.sites, scenario_.geography.find(name));
    if (found == scenario_.sites.end())
      table.fail(key, fmt::format("names \"{}\", which is not in mesh.sites", name));
    return static_cast<SiteNumber>(found - scenario_.sites.begin());
  }

  void read_mesh(const TomlTable& mesh) {
    mesh.allow_only({"sites", "relays_per_site", "threads_per_relay", "extra_relays", "backbone", "line",
                     "threads", "seats", "entry_relays_per_site", "extra_entry_relays",
                     "threads_per_entry_relay", "joined_relays", "joined_relays_per_site",
                     "joined_entry_relays"});
    for (const std::string& name : mesh.texts("sites")) {
      const City place = city(mesh, "sites", name);
      if (std::ranges::count(scenario_.sites, place) > 0) mesh.fail("sites", "names " + name + " twice");
      scenario_.sites.push_back(place);
    }
    if (scenario_.sites.empty()) mesh.fail("sites", "must name at least one city");

    scenario_.threads_per_relay = mesh.integer("threads_per_relay", 1, kRelayThreadsMax, 1);
    const auto threads = static_cast<std::int64_t>(scenario_.threads_per_relay);
    add_relays(mesh.integer("relays_per_site", 1, kRelaysMax, 1), mesh.table("extra_relays"),
               {.threads = static_cast<std::uint8_t>(threads)});
    read_threads(mesh.table("threads"));
    const auto entry_threads =
        static_cast<std::uint8_t>(mesh.integer("threads_per_entry_relay", 1, kRelayThreadsMax, threads));
    add_relays(mesh.integer("entry_relays_per_site", 0, kRelaysMax, 0), mesh.table("extra_entry_relays"),
               {.entry = true, .threads = entry_threads});
    for (SiteNumber at = 0; at < scenario_.sites.size(); ++at)
      add_joined(at, mesh.integer("joined_relays_per_site", 0, kRelaysMax, 0), false);
    const TomlTable joined = mesh.table("joined_relays");
    for (const std::string& name : joined.keys())
      add_joined(site(joined, name, name), joined.integer(name, 0, kRelaysMax), false);
    if (mesh.flag("joined_entry_relays", false)) add_joined_entries(entry_threads);
    if (scenario_.relays.size() > kRelaysMax)
      mesh.fail("sites", fmt::format("have over {} relays", kRelaysMax));

    scenario_.seats = mesh.integer("seats", 3, 5, 3);
    if (scenario_.seats == 4) mesh.fail("seats", "must be 3 or 5");
    scenario_.backbone = read_link(mesh.table("backbone"));
    if (mesh.has("line")) {
      const TomlTable line = mesh.table("line");
      line.allow_only({"mbit_s", "datagrams_s", "buffer_ms"});
      if (line.has("datagrams_s")) scenario_.line.datagrams_s = line.number("datagrams_s", 1, 1e8);
      if (line.has("mbit_s")) scenario_.line.bit_s = 1e6 * read_mbit_s(line);
      if (line.has("buffer_ms")) scenario_.line.buffer = milliseconds(line, "buffer_ms");
    }
  }

  void read_threads(const TomlTable& by_site) {
    for (const std::string& name : by_site.keys()) {
      const SiteNumber at = site(by_site, name, name);
      const auto threads = static_cast<std::uint8_t>(by_site.integer(name, 1, kRelayThreadsMax));
      for (RelayPlan& relay : scenario_.relays) {
        if (relay.site == at) relay.threads = threads;
      }
      scenario_.threads_per_relay = std::max<std::size_t>(scenario_.threads_per_relay, threads);
    }
  }

  void add_relays(std::int64_t per_site, const TomlTable& extra, RelayPlan plan) {
    std::vector counts(scenario_.sites.size(), per_site);
    for (const std::string& name : extra.keys())
      counts[site(extra, name, name)] += extra.integer(name, 0, kRelaysMax);
    for (plan.site = 0; plan.site < counts.size(); ++plan.site) {
      for (std::int64_t nth = 1; nth <= counts[plan.site]; ++nth) {
        plan.name = fmt::format("{}-{}{}", scenario_.site_name(plan.site), plan.entry ? "entry-" : "", nth);
        scenario_.relays.push_back(plan);
      }
    }
  }

  /// Each is like the site's first relay.
  std::vector<RelayNumber> add_joined(SiteNumber at, std::int64_t count, bool grown) {
    RelayPlan plan = *std::ranges::find(scenario_.relays, at, &RelayPlan::site);
    plan.joined = true;
    plan.grown = grown;
    auto nth = std::ranges::count_if(
        scenario_.relays, [&](const RelayPlan& relay) { return relay.joined && relay.site == at; });
    std::vector<RelayNumber> added;
    for (; count > 0; --count) {
      plan.name = fmt::format("{}-joined-{}", scenario_.site_name(at), ++nth);
      added.push_back(scenario_.relays.size());
      scenario_.relays.push_back(plan);
    }
    return added;
  }

  void add_joined_entries(std::uint8_t threads) {
    for (RelayPlan plan : std::vector(scenario_.relays)) {
      if (!plan.joined) continue;
      plan.name.insert(plan.name.rfind('-'), "-entry");
      plan.entry = true;
      plan.threads = threads;
      scenario_.relays.push_back(plan);
    }
  }

  void add_fault(const TomlTable& table) {
    Fault& fault = scenario_.faults.emplace_back(read_fault(table));
    if (fault.kind != Fault::Kind::kGrow) return;
    if (fault.target.kind != Target::Kind::kSite) table.fail("target", "must be a site, for a grow fault");
    const std::int64_t count = table.integer("relays", 1, kRelaysMax - std::ssize(scenario_.relays));
    fault.target = {Target::Kind::kGrown, fault.target.site, add_joined(fault.target.site, count, true)};
    const Fault::Kind ending = table.flag("vanish", false) ? Fault::Kind::kKill : Fault::Kind::kDrain;
    const std::optional<Duration> length = std::exchange(fault.length, std::nullopt);
    if (length && fault.at + *length <= scenario_.duration)
      scenario_.faults.push_back({.at = fault.at + *length, .kind = ending, .target = fault.target});
  }

  void read_matches(const TomlTable& table) {
    table.allow_only({"concurrent", "length_s", "pin", "game", "game_options", "setup", "players",
                      "step_cost_us", "state_bytes", "record"});
    MatchPlan& plan = scenario_.matches;
    plan.concurrent = table.integer("concurrent", 0, kMatchesMax);
    plan.length = range(table, "length_s").value_or(plan.length);
    if (table.has("pin")) plan.pin = site(table, "pin", table.text("pin"));
    plan.record = table.flag("record", false);
    if (table.has("game")) plan.game = table.path("game");
    plan.game_options = table.text("game_options", "");
    if (table.has("setup")) plan.setup = table.text("setup");
    if (table.has("players")) plan.players = table.integer("players", 1, TW_PLAYERS_MAX);
    plan.step_cost_us = table.number("step_cost_us", 0, 20'000, 0);
    plan.state_bytes = table.integer("state_bytes", 0, TW_STATE_BYTES_MAX, 0);
    if (table.has("game_options") && (plan.step_cost_us > 0 || plan.state_bytes > 0)) {
      table.fail("game_options", "cannot be given with step_cost_us or state_bytes");
    }
  }

  [[nodiscard]] std::vector<Lobby::Home> read_cities(const TomlTable& table) const {
    std::vector<Lobby::Home> homes;
    const TomlTable cities = table.table("cities");
    for (const std::string& name : cities.keys()) {
      const Lobby::Home home{city(cities, name, name), cities.number(name, 0, kWeightMax)};
      if (home.weight > 0) homes.push_back(home);
    }
    if (table.has("cities") && homes.empty()) table.fail("cities", "needs a weight above 0");
    return homes;
  }

  void read_lobbies(const TomlTable& file) {
    for (const TomlTable& table : file.tables("lobbies")) {
      table.allow_only({"share", "cities"});
      const Lobby lobby{.share = table.number("share", 0, kWeightMax, 1), .cities = read_cities(table)};
      if (lobby.share > 0) add_lobby(lobby);
    }
    if (file.tables("lobbies").empty()) add_lobby({});
    if (scenario_.lobbies.empty()) file.fail("lobbies", "needs a share above 0");
  }

  /// One with no cities stands for a lobby at each site.
  void add_lobby(const Lobby& lobby) {
    if (!lobby.cities.empty()) return scenario_.lobbies.push_back(lobby);
    const double share = lobby.share / static_cast<double>(scenario_.sites.size());
    for (const City place : scenario_.sites) scenario_.lobbies.push_back({share, {{place, 1}}});
  }

  void read_players(const TomlTable& file) {
    for (const TomlTable& table : file.tables("players"))
      scenario_.players.push_back(read_player_kind(table));
    const auto plays = [](const PlayerKind& kind) { return kind.share > 0 || kind.per_match > 0; };
    if (std::ranges::none_of(scenario_.players, plays)) {
      file.fail("players", "needs at least one [[players]] with a share or per_match above 0");
    }
  }

  [[nodiscard]] SpectatorKind read_spectators(const TomlTable& table) const {
    table.allow_only({"name", "per_match", "matches", "cities", "link", "delay_s", "team", "player"});
    SpectatorKind kind{
        .name = read_name(table, "spectator"),
        .per_match = static_cast<std::size_t>(table.integer("per_match", 1, kSpectatorsMax)),
        .matches = static_cast<std::size_t>(table.integer("matches", 0, kMatchesMax, 1)),
        .cities = read_cities(table),
        .link = read_link(table.table("link")),
        .delay_s = static_cast<std::uint16_t>(table.integer("delay_s", 0, watch::kDelaySecondsMax, 0))};
    if (kind.cities.empty()) {
      for (const City place : scenario_.sites) kind.cities.push_back({place});
    }
    if (table.has("team") && table.has("player")) table.fail("team", "cannot be given with player");
    if (table.has("team"))
      kind.audience = {TW_SCOPE_TEAM, static_cast<std::uint8_t>(table.integer("team", 0, 255))};
    if (table.has("player"))
      kind.audience = {TW_SCOPE_PLAYER,
                       static_cast<std::uint8_t>(table.integer("player", 0, TW_PLAYERS_MAX - 1))};
    return kind;
  }

  [[nodiscard]] Target target(const TomlTable& table, std::string_view key) const {
    const std::string name = table.text(key);
    if (name == "busiest") return {Target::Kind::kBusiest};
    if (name == "random") return {Target::Kind::kRandom};
    if (const std::optional<RelayNumber> relay = scenario_.find_relay(name))
      return {Target::Kind::kRelay, scenario_.relays[*relay].site, {*relay}};
    return {Target::Kind::kSite, site(table, key, name)};
  }

  [[nodiscard]] Fault read_fault(const TomlTable& table) const {
    using enum Fault::Kind;
    table.allow_only({"at_s", "kind", "target", "for_s", "disk", "from", "one_way", "peer", "link", "matches",
                      "share", "relays", "vanish", "mbit_s", "stolen", "packets"});
    Fault fault{.at = seconds(table, "at_s", std::nullopt),
                .kind = static_cast<Fault::Kind>(
                    table.choice("kind", {"kill", "crash", "pause", "drain", "throttle", "isolate", "cut",
                                          "degrade", "slow", "surge", "reconnect", "grow"}))};
    if (fault.at > scenario_.duration) table.fail("at_s", "is later than duration_s");
    if (table.has("for_s")) fault.length = seconds(table, "for_s");

    const auto takes = [&](std::string_view key, std::initializer_list<Fault::Kind> kinds) {
      const bool applies = std::ranges::count(kinds, fault.kind) > 0;
      if (!applies && table.has(key))
        table.fail(key, fmt::format("is not a key of a {} fault", name_of(fault.kind)));
      return applies;
    };
    if (table.has("target") || (fault.kind != kSurge && fault.kind != kReconnect)) {
      fault.target = target(table, "target");
    }
    if (takes("disk", {kKill, kCrash, kDrain})) {
      fault.disk = static_cast<Fault::Disk>(table.choice("disk", {"keep", "empty", "old"}, 0));
    }
    if (takes("from", {kIsolate})) {
      fault.from = static_cast<Fault::From>(table.choice("from", {"relays", "players", "all"}, 2));
    }
    if (takes("one_way", {kIsolate, kCut, kDegrade})) fault.one_way = table.flag("one_way", false);
    if (takes("peer", {kCut, kDegrade})) fault.peer = target(table, "peer");
    if (takes("link", {kDegrade})) fault.link = read_link(table.table("link"));
    if (fault.kind == kDegrade && !table.has("link")) table.fail("link", "is required for a degrade fault");
    for (const std::string_view key : {"relays", "vanish"}) takes(key, {kGrow});
    if (takes("matches", {kSurge})) fault.matches = table.integer("matches", 0, kMatchesMax);
    if (takes("mbit_s", {kThrottle})) fault.mbit_s = read_mbit_s(table);
    if (takes("stolen", {kSlow})) fault.stolen = table.number("stolen", 0.2, 0.9, fault.stolen);
    if (takes("packets", {kSlow})) fault.packets = table.number("packets", 0.01, 1, fault.packets);
    if (fault.kind == kSlow && !fault.length) table.fail("for_s", "is required for a slow fault");
    if (takes("share", {kReconnect})) fault.share = table.number("share", 0, 1, 1);
    return fault;
  }

  Scenario scenario_;
};

}  // namespace

Scenario read_scenario(const std::filesystem::path& path, Geography geography) {
  Scenario scenario = ScenarioReader(std::move(geography)).read(TomlTable::read(path));
  scenario.file_name = path.filename();
  return scenario;
}

Scenario parse_scenario(std::string_view text, const std::filesystem::path& path, Geography geography) {
  return ScenarioReader(std::move(geography)).read(TomlTable::parse(text, path));
}

}  // namespace tw::lab
