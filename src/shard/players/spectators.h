// Where a shard keeps its spectators: the Service, and the little of the shard that it may touch.
#pragma once

#include "protocol/ticket.h"
#include "shard/match_table.h"
#include "spectate/service.h"

namespace tw {

class ShardSpectators final : spectate::Host {
 public:
  ShardSpectators(ShardContext& context, MatchTable& matches, const Secret& seed,
                  std::uint64_t egress_bytes_per_s)
      : service(*this, context.host, context.counters.spectating, derive(seed, "spectators"),
                egress_bytes_per_s),
        context_(context),
        matches_(matches) {}

  /// By the top bit of an Up's handle, or a Hello's player.
  static bool is_for_spectators(ByteView datagram) {
    constexpr std::size_t kHandleEnd = 4;
    constexpr std::size_t kPlayerAt = 1 + sizeof(MatchId);
    if (datagram.size() <= kPlayerAt) return false;
    const auto type = static_cast<DatagramType>(datagram[0]);
    if (type == DatagramType::kUp) return (datagram[kHandleEnd] & Links::kSpectatorBit >> 24) != 0;
    return type == DatagramType::kHello && is_spectator(datagram[kPlayerAt]);
  }

  void hear(const order::Sighting& sighting) {
    const auto* const found = std::get_if<Whereabouts>(&sighting.answer);
    service.hear_homes(sighting.match, found != nullptr ? found->seats : std::span<const RelayId>{},
                       std::get_if<down::Closed>(&sighting.answer));
  }

  /// Works until `deadline` at the latest. Its time is not load: the shard can have it back at any moment.
  spectate::Service::Worked run(Instant deadline, Duration slept) {
    if (service.idle()) return {};
    return service.run({deadline, slept, context_.egress.links.bytes_sent(),
                        context_.egress.budgets.for_spectators() * kPayloadShare});
  }

  spectate::Service service;

 private:
  /// Of a typical scene's packet.
  static constexpr double kPayloadShare = 0.8;

  Instant now() override { return context_.host.now(); }
  /// Players' frames that wait for a cheaper way out go on waiting.
  void flush() override { context_.host.flush_by(context_.host.now()); }
  void send(Peer to, ByteView letter) override {
    context_.egress.send(to, Traffic::kBulk, between::Spectating{letter});
  }
  bool admits(Peer to, std::size_t bytes) override {
    return context_.egress.admits(to, Traffic::kBulk, bytes);
  }
  bool admits_chunk(Peer to) override { return context_.egress.admits_window(to); }
  GameHost& game_host() override { return context_.host.game_host(); }
  void seek(const MatchId& match) override { context_.host.report(report::Seeking{match}); }

  [[nodiscard]] Peer self() const override { return context_.egress.self(); }
  [[nodiscard]] Peer shard_for(RelayId relay, const MatchId& match) const override {
    return context_.egress.peer_for(relay, match);
  }
  [[nodiscard]] const MeshView& view() const override { return *context_.view; }
  [[nodiscard]] bool draining() const override { return context_.draining; }
  [[nodiscard]] std::shared_ptr<const Game> game(const GameVersion& version) const override {
    return context_.game(version);
  }
  [[nodiscard]] std::optional<spectate::SeatView> seat(const MatchId& match) override {
    const LocalMatch* const local = matches_.find(match);
    if (local == nullptr || !local->seat) return std::nullopt;
    std::optional<spectate::SeatView> view = local->seat->committed();
    if (view) view->adrift = local->seat->adrift(now());
    return view;
  }

  ShardContext& context_;
  MatchTable& matches_;
};

}  // namespace tw
