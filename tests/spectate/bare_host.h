// A shard with no seats, whose letters go nowhere, in a mesh of two relays at the site "a".
#pragma once

#include "spectate/host.h"
#include "tests/match/summing_game.h"

namespace tw::spectate {

class BareHost : public Host {
 public:
  static constexpr RelayId kOther{1};
  static constexpr RelayId kSelf{2};

  Instant now() override { return now_; }
  void flush() override {}
  void send(Peer /*to*/, ByteView /*letter*/) override {}
  bool admits(Peer /*to*/, std::size_t /*bytes*/) override { return true; }
  bool admits_chunk(Peer /*to*/) override { return true; }
  GameHost& game_host() override { return DirectHost::of_this_thread(); }
  void seek(const MatchId& /*match*/) override {}
  [[nodiscard]] Peer self() const override { return {kSelf}; }
  [[nodiscard]] Peer shard_for(RelayId relay, const MatchId& /*match*/) const override { return {relay}; }
  [[nodiscard]] const MeshView& view() const override { return view_; }
  [[nodiscard]] bool draining() const override { return false; }
  [[nodiscard]] std::shared_ptr<const Game> game(const GameVersion& /*version*/) const override {
    return {std::shared_ptr<void>(), &summing::game()};
  }
  std::optional<SeatView> seat(const MatchId& /*match*/) override { return std::nullopt; }

 protected:
  Instant now_{1h};
  MeshView view_{std::make_shared<Mesh>(Mesh{.sites = {{"a"}}, .relays = {{.id = kOther}, {.id = kSelf}}}),
                 kSelf};
};

}  // namespace tw::spectate
