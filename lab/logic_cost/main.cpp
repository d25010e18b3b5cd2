// What a match costs outside the kernel. Three shards and their players run in one thread on simulated
// time, and only the calls into the shards are timed. The traffic is the same on every run, so this
// shows differences that are lost in the noise of a trial.

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <deque>

#include "games/skyline_brawl/brawl.h"
#include "lab/shaping/shaper.h"
#include "protocol/ticket.h"
#include "shard/shard.h"
#include "tidewater/client.h"

namespace tw::lab {
namespace {

constexpr Duration kStep = 260us;
constexpr Duration kWarmUp = 3s;
constexpr std::size_t kRelays = 3;
constexpr std::size_t kPlayers = 10;

/// Relays are endpoints 0 to 2, and players follow.
Address address_of(std::size_t endpoint) {
  return Address::from_v4(
      {127, 0, static_cast<std::uint8_t>(endpoint >> 8), static_cast<std::uint8_t>(endpoint)}, 7001);
}

std::size_t endpoint_of(const Address& address) {
  return std::size_t{address.ip[14]} << 8 | address.ip[15];
}

struct Load {
  std::size_t matches = 600;
  int seconds = 3;
  bool storm = false;
  int holding_back = 0;
};

struct Packet {
  std::size_t from;
  std::size_t to;
  Bytes bytes;
  Instant arrival;
};

struct Network {
  Instant now{1h};
  std::deque<std::vector<Packet>> steps;  ///< What arrives in each step from now on.

  void send(Shaper& shaper, Packet packet) {
    for (const Instant arrival : shaper.pass(now)) {
      packet.arrival = arrival;
      const auto step = static_cast<std::size_t>((arrival - now) / kStep);
      if (steps.size() <= step) steps.resize(step + 1);
      steps[step].push_back(packet);
    }
  }
};

class Player {
 public:
  Player(Network& network, std::size_t endpoint, const Link& link, const Ticket& ticket, Duration lead)
      : up(link, 2 * endpoint, network.now),
        down(link, 2 * endpoint + 1, network.now),
        network_(network),
        endpoint_(endpoint),
        player_(ticket.player) {
    const auto send = [](void* self, std::uint32_t, const tw_address* to, const std::uint8_t* data,
                         std::uint32_t size) {
      Player& player = *static_cast<Player*>(self);
      player.network_.send(player.up, {player.endpoint_, to->ip[15], {data, data + size}});
    };
    const tw_transport transport{.context = this, .interface_count = 1, .send = send};
    const std::string text = ticket_to_text(ticket);
    const Secret seed = derive({}, "client", endpoint);
    const tw_client_options options{.ticket = text.c_str(),
                                    .transport = &transport,
                                    .seed = seed.data(),
                                    .fixed_lead_us = static_cast<std::int32_t>(to_us(lead))};
    client_.reset(tw_client_open(&options, nullptr));
  }

  void receive(const Packet& packet) {
    tw_client_receive(client_.get(), packet.arrival.time_since_epoch().count(), packet.bytes.data(),
                      static_cast<std::uint32_t>(packet.bytes.size()));
    for (tw_event event; tw_client_poll(client_.get(), &event) != 0;) {
      confirmed += event.kind == TW_EVENT_CONFIRMED ? 1 : 0;
      if (event.kind != TW_EVENT_FRAME) continue;
      ++frames;
      const auto* const view = static_cast<const std::uint8_t*>(event.frame.view);
      view_.assign(view, view + brawl::table().view_bytes);
      head_ = event.frame.head;
    }
    next_call_ns_ = tw_client_next_call_ns(client_.get());
  }

  void run() {
    const std::int64_t now_ns = network_.now.time_since_epoch().count();
    if (now_ns < next_call_ns_) return;
    tw_client_update(client_.get(), now_ns);
    while (const std::uint32_t tick = tw_client_tick_to_stamp(client_.get(), now_ns)) {
      std::array<std::uint8_t, TW_INPUT_BYTES_MAX> input{};
      const tw_bot_turn turn{view_.data(), head_, tick, player_, endpoint_, memory_.data()};
      const std::uint32_t size = view_.empty() ? 0 : brawl::table().bot(&turn, input.data());
      if (tw_client_submit(client_.get(), now_ns, tick, input.data(), size, TW_IF_LATE_REFUSE, nullptr) !=
          TW_SUBMITTED)
        break;
    }
    next_call_ns_ = tw_client_next_call_ns(client_.get());
  }

  Shaper up;
  Shaper down;
  std::uint64_t frames = 0;
  std::uint64_t confirmed = 0;

 private:
  Network& network_;
  std::size_t endpoint_;
  PlayerIndex player_;
  std::unique_ptr<tw_client, decltype(&tw_client_close)> client_{nullptr, tw_client_close};
  std::int64_t next_call_ns_ = 0;
  Bytes view_;
  std::uint32_t head_ = 0;
  std::array<std::uint64_t, TW_BOT_MEMORY_BYTES / 8> memory_{};
};

class Host final : public ShardHost {
 public:
  Host(Network& network, std::size_t endpoint, const std::shared_ptr<const Mesh>& mesh,
       const GameShelf& games)
      : network_(network),
        endpoint_(endpoint),
        trunk_(kTrunk, endpoint, network.now),
        shard({.seed = derive({}, "shard", endpoint)},
              std::make_shared<MeshView>(mesh, mesh->relays[endpoint].id), games, *this) {}

  ByteSpan datagram(const Address& to, std::size_t size, Instant /*not_after*/) override {
    const std::size_t offset =
        sent_.empty()
            ? 0
            : static_cast<std::size_t>(sent_.back().second.data() - out_.data()) + sent_.back().second.size();
    return sent_.emplace_back(endpoint_of(to), ByteSpan{out_}.subspan(offset, size)).second;
  }
  Instant now() override { return network_.now; }
  void flush() override {}
  void report(Report report) override {
    if (const auto* const load = std::get_if<report::Load>(&report)) counters = load->counters;
  }

  void run(std::deque<Player>& players) {
    if (network_.now < wake_) return;
    // As a port would leave them: side by side, and just written.
    std::size_t offset = 0;
    batch_.clear();
    for (const Packet& packet : inbox) {
      std::ranges::copy(packet.bytes, &in_[offset]);
      batch_.push_back(
          {ByteSpan{in_}.subspan(offset, packet.bytes.size()), address_of(packet.from), packet.arrival});
      offset += packet.bytes.size();
    }
    inbox.clear();

    const auto start = std::chrono::steady_clock::now();
    for (std::size_t at = 0; at < batch_.size(); at += kBatch)
      shard.receive(std::span(batch_).subspan(at, std::min(kBatch, batch_.size() - at)));
    do {
      wake_ = shard.run(network_.now, 2ms);
    } while (wake_ <= network_.now);
    spent += std::chrono::steady_clock::now() - start;

    for (const auto& [to, bytes] : sent_) {
      trunk_datagrams += to < kRelays ? 1 : 0;
      network_.send(to < kRelays ? trunk_ : players[to - kRelays].down,
                    {endpoint_, to, {bytes.begin(), bytes.end()}});
    }
    sent_.clear();
  }

 private:
  static constexpr std::size_t kBatch = 64;

  static inline const Link kTrunk{.delay = 4ms, .jitter = 1ms, .loss_pct = 0.05};

  Network& network_;
  std::size_t endpoint_;
  Shaper trunk_;
  Instant wake_ = kLongAgo;
  Bytes in_ = Bytes(64 << 20);
  Bytes out_ = Bytes(64 << 20);
  std::vector<Received> batch_;
  std::vector<std::pair<std::size_t, ByteSpan>> sent_;

 public:
  std::vector<Packet> inbox;
  Duration spent{};
  std::uint64_t trunk_datagrams = 0;
  ShardCounters counters;
  Shard shard;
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

  /// Totals so far, by name.
  [[nodiscard]] std::map<std::string, double> totals() const {
    std::map<std::string, double> totals;
    const auto add = [&](const char* name, auto value) { totals[name] += static_cast<double>(value); };
    for (const Host& host : hosts_) {
      add("us", to_us(host.spent));
      add("ticks", host.counters.ticks);
      add("bytes down", host.counters.player_bytes_out);
      add("trunk bytes", host.counters.trunk_bytes_out);
      add("trunk datagrams", host.trunk_datagrams);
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
  GameShelf games_{std::make_shared<Game>(brawl::table(), GameVersion{})};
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
  fmt::print("for each match and tick:");
  for (const auto& [name, total] : after) fmt::print("  {:.2f} {}", (total - before[name]) / ticks, name);
  fmt::print("\n");
}

}  // namespace
}  // namespace tw::lab

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  CLI::App app("What a match of Skyline Brawl costs its three relays outside the kernel.");
  tw::lab::Load load;
  app.add_option("--matches", load.matches)->check(CLI::Range(1, 6000));
  app.add_option("--seconds", load.seconds, "Simulated")->check(CLI::Range(1, 600));
  app.add_flag("--storm", load.storm, "One player in each match has 150 ms of jitter");
  app.add_option("--holding-back", load.holding_back, "Players in each match who send 135 ms late");
  CLI11_PARSE(app, argc, argv);
  tw::lab::measure(load);
  return 0;
}
