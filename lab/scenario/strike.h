#pragma once

#include "lab/scenario/scenario.h"

namespace tw::lab {

/// A fault as it really happened: when, and to which relays.
struct Strike {
  const Fault* fault = nullptr;
  std::vector<RelayNumber> targets;
  std::vector<RelayNumber> peers;
  Instant from;
  Instant until = kNever;

  [[nodiscard]] bool overlaps(Instant start, Instant end) const { return from <= end && start <= until; }

  [[nodiscard]] bool aims_at(RelayNumber relay) const;
  /// Whether it changes anything about the relay's process or its network.
  [[nodiscard]] bool touches(RelayNumber relay) const;
  [[nodiscard]] bool stops(RelayNumber relay) const;
  [[nodiscard]] bool isolates(RelayNumber relay) const;

  /// The relay's line, as this leaves it.
  [[nodiscard]] Bottleneck narrow(RelayNumber relay, Bottleneck line) const;

  /// These four are about one direction.
  [[nodiscard]] bool blocks_trunk(RelayNumber sender, RelayNumber receiver) const;
  [[nodiscard]] bool degrades_trunk(RelayNumber sender, RelayNumber receiver) const;
  [[nodiscard]] bool blocks_players_from(RelayNumber sender) const;
  [[nodiscard]] bool blocks_players_to(RelayNumber receiver) const;

  /// Whether two relays cannot count on an answer from each other within a lease.
  [[nodiscard]] bool parts(RelayNumber one, RelayNumber other) const;

 private:
  [[nodiscard]] bool spans(RelayNumber sender, RelayNumber receiver) const;
};

}  // namespace tw::lab
