// What a match costs outside the kernel. Three shards and their players run in one thread on simulated
// time, and only the calls into the shards are timed. The traffic is the same on every run, so this
// shows differences that are lost in the noise of a trial. On a busy machine, run two builds at once on one
// core.

#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "lab/logic_cost/host.h"

/// As in a relay.
extern "C" {
[[gnu::visibility("default")]] const char* malloc_conf = "thp:always,dirty_decay_ms:-1";
}

namespace tw::lab::logic_cost {
namespace {

constexpr Duration kWarmUp = 3s;
constexpr std::size_t kPlayers = 10;

struct Load {
  std::size_t matches = 600;
  int seconds = 3;
  bool storm = false;
  int holding_back = 0;
};

/// The mix of scenarios/failover.toml, and if asked one player in each match with 150 ms of jitter.
const Link& link_for(std::size_t endpoint, bool storm) {
  static const Link wired{.delay = 5ms, .jitter = 2ms, .loss_pct = 0.05};
  static const Link wifi{.delay = 8ms,
                         .jitter = 12ms,
                         .loss_pct = 0.5,
                         .loss_burst = 2,
                         .reorder_pct = 0.2,
                         .stall_every = 45s,
                         .stall = 110ms};
  static const Link mobile{.delay = 20ms,
                           .jitter = 35ms,
                           .loss_pct = 1.5,
                           .loss_burst = 4,
                           .duplicate_pct = 1,
                           .stall_every = 12s,
                           .stall = 220ms};
  static const Link jitter{.delay = 8ms, .jitter = 150ms, .loss_pct = 1};
  const std::size_t percentile = endpoint * 37 % 100;
  return storm && endpoint % kPlayers == 0 ? jitter
         : percentile < 50                 ? wired
         : percentile < 92                 ? wifi
                                           : mobile;
}

class Rig {
 public:
  Rig() {
    for (std::size_t index = 0; index < kRelays; ++index) {
      const Address base{address_of(index).ip, 7000};
      mesh_->sites.push_back({fmt::format("site-{}", index)});
      mesh_->relays.push_back({static_cast<RelayId>(index + 1), mesh_->sites.back().name,
                               static_cast<SiteIndex>(index), 1, base, base});
    }
    for (std::size_t index = 0; index < kRelays; ++index) hosts_.emplace_back(network_, index, mesh_, games_);
  }

  void add_match(std::size_t number, const Load& load) {
    MatchId id;
    Random(derive({}, "match", number)).fill(id.bytes);
    const ByteView limits = bytes_of("score_limit=0");
    MatchSpec spec{.setup = {number, {limits.begin(), limits.end()}},
                   .player_names = std::vector<std::string>(kPlayers)};
    const std::size_t leader = number % kRelays;
    for (PlayerIndex player = 0; player < kPlayers; ++player) {
      const auto team = static_cast<std::uint8_t>(player % 2);
      spec.setup.players.push_back({team});
      const Ticket ticket{id,
                          player,
                          player_key(mesh_->secret, id, player),
                          team,
                          kPlayers,
                          60,
                          static_cast<std::uint16_t>(brawl::table().view_bytes),
                          1,
                          0,
                          {{mesh_->relays[leader].id, "", address_of(leader)}}};
      const std::size_t endpoint = kRelays + players_.size();
      players_.emplace_back(network_, endpoint, link_for(endpoint, load.storm), ticket,
                            player < load.holding_back ? -135ms : 0ms);
    }
    hosts_[leader].shard.obey(order::Found{id, spec});
  }

  void run(Duration duration) {
    for (const Instant end = network_.now + duration; network_.now < end;) {
      network_.now += kStep;
      if (!network_.steps.empty()) {
        std::vector<Packet> arrived = std::move(network_.steps.front());
        network_.steps.pop_front();
        for (Packet& packet : arrived) {
          if (packet.to < kRelays) {
            hosts_[packet.to].inbox.push_back(std::move(packet));
          } else {
            players_[packet.to - kRelays].receive(packet);
          }
        }
      }
      for (Player& player : players_) player.run();
      for (Host& host : hosts_) host.run(players_);
    }
  }

  /// Totals so far, by name. `check` counts the instructions between its two calls.
  [[nodiscard, gnu::noinline]] std::map<std::string, double> totals() const {
    std::map<std::string, double> totals;
    const auto add = [&](const char* name, auto value) { totals[name] += static_cast<double>(value); };
    for (const Host& host : hosts_) {
      add("us", to_us(host.spent));
      add("ticks", host.counters.ticks);
      add("bytes down", host.counters.player_bytes_out);
      add("trunk bytes", host.counters.trunk_bytes_out);
      add("trunk datagrams", host.trunk_datagrams);
      add("datagrams out", host.datagrams_out);
      add("sends", host.sends);
      add("turns", host.turns);
      add("child trips", host.game_child.trips);
      add("datagrams up", host.counters.player_datagrams_in);
      for (std::size_t steps = 0; steps < host.counters.ticks_by_steps.size(); ++steps) {
        add("steps", steps * host.counters.ticks_by_steps[steps]);
      }
    }
    for (const Player& player : players_) {
      add("frames", player.frames);
      add("confirmed views", player.confirmed);
    }
    return totals;
  }

 private:
  Network network_;
  std::shared_ptr<Mesh> mesh_ = std::make_shared<Mesh>();
  GameList games_{std::make_shared<Game>(brawl::table(), GameVersion{})};
  std::deque<Host> hosts_;
  std::deque<Player> players_;
};

void measure(const Load& load) {
  Rig rig;
  for (std::size_t number = 0; number < load.matches; ++number) {
    rig.add_match(number, load);
    rig.run(1ms);
  }
  rig.run(kWarmUp);
  std::map<std::string, double> before = rig.totals();
  rig.run(load.seconds * 1s);
  std::map<std::string, double> after = rig.totals();
  const double ticks = after.extract("ticks").mapped() - before["ticks"];
  fmt::print("{:.0f} ticks of matches, and for each:", ticks);
  for (const auto& [name, total] : after) fmt::print("  {:.3f} {}", (total - before[name]) / ticks, name);
  fmt::print("\n");
}

}  // namespace
}  // namespace tw::lab::logic_cost

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  CLI::App app("What a match of Skyline Brawl costs its three relays outside the kernel.");
  tw::lab::logic_cost::Load load;
  app.add_option("--matches", load.matches)->check(CLI::Range(1, 6000));
  app.add_option("--seconds", load.seconds, "Simulated")->check(CLI::Range(1, 600));
  app.add_flag("--storm", load.storm, "One player in each match has 150 ms of jitter");
  app.add_option("--holding-back", load.holding_back, "Players in each match who send 135 ms late");
  CLI11_PARSE(app, argc, argv);
  tw::lab::logic_cost::measure(load);
  return 0;
}
