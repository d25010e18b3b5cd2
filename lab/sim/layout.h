// Where a simulated mesh and its players are, and what they play.
#pragma once

#include <cmath>
#include <string>
#include <vector>

#include "lab/shaping/link.h"
#include "lab/sim/player.h"

namespace tw::sim {

/// A point on a plane whose unit is a millisecond of round trip.
struct Place {
  double x = 0;
  double y = 0;

  [[nodiscard]] Duration round_trip_to(const Place& other) const {
    const double ms = std::sqrt((x - other.x) * (x - other.x) + (y - other.y) * (y - other.y));
    return Duration{static_cast<std::int64_t>(ms * 1e6)};
  }
};

/// The promises allow one relay's clock to gain this much on another's.
inline constexpr std::int64_t kSlewPpmMax = 30'000;

struct Layout {
  struct Site {
    Place place;
    std::uint8_t relays = 1;
    std::uint8_t threads = 1;
    std::uint8_t entries = 0;  ///< So many of its relays, the last, are entry relays.
    std::uint8_t joined = 0;   ///< Further ones. Each runs once, from when it is started.
  };

  std::vector<Site> sites;  ///< Named "a", "b" and so on. Their relays are "a1", "a2"...
  std::uint8_t seats = 3;
  lab::Link backbone;  ///< Added to the distance between relays.
  std::int64_t drift_ppm_max = 0;
  std::uint64_t egress_bytes_per_s = 0;  ///< Each shard's budget; 0 for none.
  bool trunks_apart = false;             ///< Relays believe that their trunks have an interface of their own.
  std::uint64_t datagrams_per_s = 0;     ///< The allowance that each shard is told of; 0 for none.
  WitnessRules rules;
  /// If set, it is played in place of Witness. Only a story's own clients can play it, and no Fixture.
  std::shared_ptr<const Game> game{};
  Formats reads = kOurFormats;  ///< A story can give its relays a later release's.
};

struct Entrant {
  Place place;
  lab::Link access{};
  Habits habits{};
  Duration joins_after{};  ///< Its ticket.
  /// If set, its place begins open, and the backend sends a fill so long after the creation.
  std::optional<Duration> drops_in_after{};
};

struct MatchPlan {
  std::vector<Entrant> entrants;
  std::uint32_t may_end_at = 0xffffffff;  ///< See Witness.
  std::uint32_t fails_at = 0;             ///< Likewise.
  std::string pin{};
  bool record = false;
  std::vector<std::string> sites{};    ///< If not empty, the match is limited to these.
  std::vector<std::string> entries{};  ///< If not empty, every player comes in by these.
  unsigned orders = 0;                 ///< Commands that the backend gives. A result answers for 64.
  bool insists = false;                ///< It repeats them without waiting for an answer.
  std::optional<std::uint8_t> key{};   ///< The backend goes on repeating its request, with this key.
  std::optional<Node>
      via{};  ///< The relay that it asks to create the match. By default any, even a dead one.
  std::string prefer{};
};

}  // namespace tw::sim
