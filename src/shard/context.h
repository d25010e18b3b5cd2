// What all the seats of one shard share.
#pragma once

#include <vector>

#include "match/clock.h"
#include "session/frame_bodies.h"
#include "shard/egress.h"
#include "shard/exchange.h"
#include "shard/packer.h"
#include "shard/replay_budget.h"
#include "shard/transport.h"
#include "shard/wills.h"

namespace tw {

/// A shard wakes on this grid, and puts its matches' ticks on it, so that one waking serves many. Eight
/// beats make a tick at 60 Hz.
inline constexpr MatchClock kBeats{.tick_rate = 480};
inline constexpr std::size_t kBeatsPerCycle = 8;

/// The first beat at or after an instant.
inline Instant on_the_beat(Instant when) {
  constexpr Duration kRepeat = 1s;  // Keeps the clock's arithmetic within a Tick.
  const Duration whole = when.time_since_epoch() / kRepeat * kRepeat;
  const Tick beat = kBeats.tick_at(when - whole);
  return whole + kBeats.due(kBeats.due(beat) < when - whole ? beat + 1 : beat);
}

/// Which beat of the cycle an instant is nearest to.
inline std::size_t beat_in_cycle(Instant when) {
  return kBeats.tick_at(Instant{when.time_since_epoch() % 1s} + 1ms).value % kBeatsPerCycle;
}

struct ShardContext {
  ShardHost& host;
  std::shared_ptr<const MeshView> view;
  GameShelf games;
  Egress egress;
  ShardTransport transport;
  Wills wills;
  FrameBodies::Scratch scratch{};
  ShardCounters counters{};
  bool draining = false;
  bool one_path = false;
  /// When a stall of this thread last ended. Nothing expires for time that it slept through.
  Instant awake_since = kLongAgo;

  /// Frames in the outlet: whose they are, and when their tick was due.
  struct Departure {
    SeatToken seat;
    Instant due;
  };
  std::vector<Departure> departures{};

  ReplayBudget replay_budget{};
  Packer packer{};

  void flush_trunks(Instant now) {
    transport.send_pulses(now);
    egress.trunks.flush(now);
  }

  [[nodiscard]] const Mesh& mesh() const { return *view->mesh; }

  [[nodiscard]] std::shared_ptr<const Game> game(const GameVersion& version) const {
    const auto found = std::ranges::find(games, version, &Game::version);
    return found != games.end() ? *found : nullptr;
  }

  [[nodiscard]] down::Route route(const MatchId& match, Epoch epoch, std::uint32_t revision,
                                  RelayId authority, std::span<const RelayId> seats) const {
    down::Route route{epoch, revision, authority};
    for (const RelayId id : seats) {
      const Relay* const relay = mesh().find(id);
      if (relay == nullptr || std::ranges::count(route.seats, id, &down::SeatAddress::relay) != 0) continue;
      route.seats.push_back({id, relay->address.plus_ports(relay->port_for(match))});
    }
    return route;
  }
};

}  // namespace tw
