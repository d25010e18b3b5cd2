// A trial as its file describes it. docs/lab.md explains every key.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "lab/scenario/geography.h"
#include "lab/shaping/link.h"
#include "tidewater/game.h"

namespace tw::lab {

/// A position in Scenario::sites.
using SiteNumber = std::size_t;
/// A position in Scenario::relays.
using RelayNumber = std::size_t;

struct DurationRange {
  Duration low{};
  Duration high{};
};

struct RelayPlan {
  std::string name;
  SiteNumber site = 0;
  bool entry = false;
  std::uint8_t threads = 1;
  bool joined = false;
  bool grown = false;  ///< It joins only when a fault says so.
};

struct MatchPlan {
  std::size_t concurrent = 0;
  DurationRange length{30s, 60s};
  std::optional<SiteNumber> pin;
  bool record = false;
  std::string preferred_relay;  ///< This and the next two are set by a part: see fleet::PartOptions.
  std::string entry_relay;
  double away_share = 0;
  std::filesystem::path game;  ///< Empty for Skyline Brawl.
  std::string game_options;
  std::optional<std::string> setup;
  std::size_t players = 0;  ///< 0 for as many as the game takes.
  double step_cost_us = 0;
  std::size_t state_bytes = 0;
};

struct Lobby {
  struct Home {
    City city{};
    double weight = 1;
  };

  double share = 1;
  std::vector<Home> cities;
};

/// For `lasts` in each period, a player holds every input back for `late_by`, and only then chooses it.
struct LagSwitch {
  Duration period{};
  Duration lasts{};
  Duration late_by{};
};

struct PlayerKind {
  std::string name;
  double share = 0;
  std::size_t per_match = 0;
  std::vector<Link> links;  ///< One for each of its interfaces.
  double clock_drift_ppm = 0;
  Duration late_by{};
  Duration reconnect_every{};
  std::optional<DurationRange> leave_after;
  Duration command_every{};
  bool predicts_world = false;
  std::optional<LagSwitch> lag_switch{};
  std::int64_t hidden_frames = 0;  ///< It says that it lacks so many of its newest.
};

struct SpectatorKind {
  std::string name;
  std::size_t per_match = 0;
  std::size_t matches = 1;  ///< So many are watched at a time.
  std::vector<Lobby::Home> cities;
  Link link;
  std::uint16_t delay_s = 0;
  tw_audience audience{};
};

/// Which relays a fault strikes.
struct Target {
  enum class Kind : std::uint8_t { kEveryRelay, kSite, kBusiest, kRandom, kGrown, kRelay };

  Kind kind = Kind::kEveryRelay;
  SiteNumber site = 0;
  std::vector<RelayNumber> relays{};  ///< Those that were grown, or the one that is named.
};

struct Fault {
  enum class Kind : std::uint8_t {
    kKill,
    kCrash,
    kPause,
    kDrain,
    kThrottle,
    kIsolate,
    kCut,
    kDegrade,
    kSlow,
    kSurge,
    kReconnect,
    kGrow  ///< It has no length: a kill or a drain of the same relays ends it.
  };
  enum class Disk : std::uint8_t { kKeep, kEmpty, kOld };
  enum class From : std::uint8_t { kRelays, kPlayers, kAll };

  Duration at{};
  Kind kind = Kind::kKill;
  Target target;
  std::optional<Duration> length;  ///< Nothing if it is for good.
  Disk disk = Disk::kKeep;
  From from = From::kAll;
  bool one_way = false;
  Target peer;
  Link link;
  std::size_t matches = 0;
  double share = 1;
  double mbit_s = 0;
  double stolen = 0.4;    ///< The share of its time that a slow machine loses,
  double packets = 0.45;  ///< and that of its packets in health which its link still carries.

  [[nodiscard]] bool stops_process() const { return kind <= Kind::kDrain; }
};

/// As a scenario spells it.
std::string_view name_of(Fault::Kind kind);

struct Scenario {
  Geography geography;
  std::string file_name;
  std::uint64_t seed = 0;
  Duration duration{};
  Duration warmup{};

  std::vector<City> sites;
  std::vector<RelayPlan>
      relays;  ///< Site by site, and then likewise the entry relays. The joined ones come last.
  std::size_t threads_per_relay = 1;  ///< No relay that holds seats has more.
  std::size_t seats = 3;
  Link backbone;
  Bottleneck line{0, 50ms};  ///< Each relay's own, each way.

  MatchPlan matches;
  std::vector<Lobby> lobbies;
  std::vector<PlayerKind> players;
  std::vector<SpectatorKind> spectators;
  std::vector<Fault> faults;  ///< In order of time.

  [[nodiscard]] const std::string& site_name(SiteNumber site) const { return geography.name(sites[site]); }
  [[nodiscard]] City city_of(RelayNumber relay) const { return sites[relays[relay].site]; }
  [[nodiscard]] std::optional<RelayNumber> find_relay(std::string_view name) const;
  [[nodiscard]] bool has_entries() const;
  [[nodiscard]] std::vector<RelayNumber> relays_at(SiteNumber site) const;
};

/// Both throw ConfigError, which names the first mistake and its line.
Scenario read_scenario(const std::filesystem::path& path, Geography geography);
Scenario parse_scenario(std::string_view text, const std::filesystem::path& path, Geography geography);

}  // namespace tw::lab
