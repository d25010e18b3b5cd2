// ENet as its own users tune it for a fast game:
//  - Unreliable packets, so that nothing is acknowledged, with the throttle off and pings rare.
//  - A few matches to a host, because every call on a host walks all its peers.
//  - One pass over the socket and one flush for each host and tick, on a timer, never blocking.
//  - One packet for all of a match's players, sent from the game's own buffer.
#include <enet/enet.h>

#include <algorithm>

#include "base/bytes.h"
#include "base/check.h"
#include "games/skyline_brawl/brawl.h"
#include "lab/bench/baseline.h"
#include "net/descriptor.h"
#include "net/socket_address.h"

namespace tw::bench {
namespace {

constexpr enet_uint32 kPingPeriodMs = 10'000;
constexpr std::size_t kTapeTicks = 30 * kTickRate;

using Host = std::unique_ptr<ENetHost, decltype(&enet_host_destroy)>;

ENetAddress enet_address(const Address& address) {
  return {net::SocketAddress::of(address).v4.sin_addr.s_addr, address.port};
}

Host open_host(const ENetAddress* address, std::size_t peers) {
  Host host(enet_host_create(address, peers, 1, 0, 0), enet_host_destroy);
  net::checked(host ? 0 : -1, "cannot make an ENet host");
  return host;
}

/// Reads the socket once, and hands over each event. Its packet is freed afterwards.
void service(ENetHost& host, auto&& handle) {
  ENetEvent event{};
  for (int got = enet_host_service(&host, &event, 0); got > 0; got = enet_host_check_events(&host, &event)) {
    if (event.type == ENET_EVENT_TYPE_CONNECT) {
      enet_peer_throttle_configure(event.peer, ENET_PEER_PACKET_THROTTLE_INTERVAL,
                                   ENET_PEER_PACKET_THROTTLE_SCALE, 0);
      enet_peer_ping_interval(event.peer, kPingPeriodMs);
    }
    handle(event);
    if (event.type == ENET_EVENT_TYPE_RECEIVE) enet_packet_destroy(event.packet);
  }
}

/// A match that applies whatever inputs came since its last tick.
class Match {
 public:
  explicit Match(std::uint64_t seed) : state_(game_.state_bytes), view_(game_.view_bytes) {
    std::array<tw_player_setup, kPlayersPerMatch> players{};
    for (std::uint8_t player = 0; player < kPlayersPerMatch; ++player) {
      players[player].team = player % 2;
      joining_.push_back({player, TW_JOINED});
    }
    const ByteView blob = bytes_of("time_limit_s=0 score_limit=0");
    const tw_setup setup{
        seed, {blob.data(), static_cast<std::uint32_t>(blob.size())}, players.data(), kPlayersPerMatch};
    TW_CHECK(game_.init(state_.data(), &setup) == nullptr);
  }

  void take(std::size_t player, const std::uint8_t* controls) {
    latest_[player] = {
        .seq = tick_, .player = static_cast<std::uint8_t>(player), .size = brawl::Controls::kBytes};
    std::copy_n(controls, brawl::Controls::kBytes, latest_[player].bytes);
  }

  /// Returns the view.
  ByteView step() {
    const auto end =
        std::remove_if(latest_.begin(), latest_.end(), [](const tw_input& input) { return input.size == 0; });
    const tw_tick tick{++tick_, static_cast<std::uint32_t>(joining_.size()),
                       static_cast<std::uint32_t>(end - latest_.begin()), joining_.data(), latest_.data()};
    std::array<tw_game_event, TW_EVENTS_PER_TICK_MAX> events;
    game_.step(state_.data(), &tick, events.data());
    joining_.clear();
    for (tw_input& input : latest_) input.size = 0;
    std::ranges::fill(view_, 0);
    game_.view(state_.data(), {TW_SCOPE_EVERYONE, 0}, view_.data());
    return view_;
  }

 private:
  const tw_game& game_ = brawl::table();
  Bytes state_;
  Bytes view_;
  std::uint32_t tick_ = 0;
  std::vector<tw_presence> joining_;
  std::array<tw_input, kPlayersPerMatch> latest_{};
};

using Controls = std::array<std::uint8_t, TW_INPUT_BYTES_MAX>;
using Tape = std::vector<std::array<Controls, kPlayersPerMatch>>;

/// What the game's bots did in one match. Players replay it, since they get too little state to decide.
Tape record_tape() {
  Tape tape(kTapeTicks);
  Match match(1);
  std::array<std::array<std::uint64_t, TW_BOT_MEMORY_BYTES / 8>, kPlayersPerMatch> memories{};
  for (std::uint32_t tick = 1; tick <= kTapeTicks; ++tick) {
    const ByteView view = match.step();
    for (std::uint8_t player = 0; player < kPlayersPerMatch; ++player) {
      const tw_bot_turn turn{view.data(), tick, tick + 1, player, player, memories[player].data()};
      brawl::table().bot(&turn, tape[tick - 1][player].data());
      match.take(player, tape[tick - 1][player].data());
    }
  }
  return tape;
}

class EnetServer final : public Server {
 public:
  EnetServer(const lab::Venue::Host& host, const Traffic& traffic)
      : ip_(host.ip), state_bytes_(traffic.sizes.down_bytes) {
    const ENetAddress any_port = enet_address({ip_.ip, 0});
    while (matches_.size() < traffic.matches) matches_.emplace_back(matches_.size());
    while (hosts_.size() < traffic.matches / kMatchesPerGroup)
      hosts_.push_back(open_host(&any_port, kPlayersPerGroup));
  }

  [[nodiscard]] Address address(std::size_t group) const override {
    return {ip_.ip, hosts_[group]->address.port};
  }

  [[nodiscard]] std::size_t parts() const override { return hosts_.size(); }

  void tick(std::size_t group) override {
    ENetHost& host = *hosts_[group];
    const std::span<Match> matches = std::span(matches_).subspan(group * kMatchesPerGroup, kMatchesPerGroup);
    service(host, [&](const ENetEvent& event) {
      if (event.type != ENET_EVENT_TYPE_RECEIVE || event.packet->dataLength < brawl::Controls::kBytes) return;
      const std::size_t peer = event.peer->incomingPeerID;
      matches[peer / kPlayersPerMatch].take(peer % kPlayersPerMatch, event.packet->data);
      ++datagrams_heard;
    });
    for (std::size_t match = 0; match < matches.size(); ++match) {
      const ByteView view = matches[match].step();
      ENetPacket* const state =
          enet_packet_create(view.data(), std::min(state_bytes_, view.size()), ENET_PACKET_FLAG_NO_ALLOCATE);
      for (ENetPeer& peer : std::span(host.peers + match * kPlayersPerMatch, kPlayersPerMatch)) {
        enet_peer_send(&peer, 0, state);
      }
      if (state->referenceCount == 0) enet_packet_destroy(state);
    }
    enet_host_flush(&host);
  }

 private:
  Address ip_;
  std::size_t state_bytes_;
  std::vector<Match> matches_;
  std::vector<Host> hosts_;
};

/// A group's players share one host, and so one socket, as the lab's bots do.
class EnetPlayers final : public Side {
 public:
  EnetPlayers(const Contender::Crowd& crowd, const Traffic& traffic, const Tape& tape)
      : tape_(tape), input_(std::max<std::size_t>(traffic.sizes.up_bytes, brawl::Controls::kBytes)) {
    for (const Contender::Group& group : crowd.groups) {
      const ENetAddress address = enet_address(group.server);
      hosts_.push_back(open_host(nullptr, kPlayersPerGroup));
      for (std::size_t player = 0; player < kPlayersPerGroup; ++player)
        enet_host_connect(hosts_.back().get(), &address, 1, 0);
    }
  }

  [[nodiscard]] std::size_t parts() const override { return hosts_.size(); }

  void tick(std::size_t group) override {
    ENetHost& host = *hosts_[group];
    service(host, [&](const ENetEvent& event) {
      datagrams_heard += event.type == ENET_EVENT_TYPE_RECEIVE ? 1 : 0;
    });
    const auto& controls = tape_[ticks_++ / hosts_.size() % tape_.size()];
    for (std::size_t peer = 0; peer < kPlayersPerGroup; ++peer) {
      std::copy_n(controls[peer % kPlayersPerMatch].begin(), brawl::Controls::kBytes, input_.begin());
      ENetPacket* const input = enet_packet_create(input_.data(), input_.size(), 0);
      if (enet_peer_send(&host.peers[peer], 0, input) < 0) enet_packet_destroy(input);
    }
    enet_host_flush(&host);
  }

 private:
  const Tape& tape_;
  Bytes input_;
  std::vector<Host> hosts_;
  std::size_t ticks_ = 0;
};

}  // namespace

Contender enet_contender() {
  TW_CHECK(enet_initialize() == 0);
  return {[](const auto& host, const auto& traffic) { return std::make_unique<EnetServer>(host, traffic); },
          [tape = record_tape()](const auto& crowd, const auto& traffic) {
            return std::make_unique<EnetPlayers>(crowd, traffic, tape);
          }};
}

}  // namespace tw::bench
