#pragma once

#include <deque>
#include <thread>

#include "lab/fleet/fleet.h"
#include "lab/mesh/mailbox.h"
#include "lab/shaping/dice.h"
#include "lab/trial/backend.h"
#include "lab/trial/roles.h"

namespace tw::lab::fleet {

/// The few relays that one part calls, as a backend behind a load balancer would. Any relay answers for any
/// match, so watching costs a relay the same in a mesh of any size. Each relay is metered by just one part.
class Doors final : public Directory {
 public:
  Doors(const Scenario& scenario, const MeshFile& mesh, const Backend& backend, const PartShare& share);

  /// Adds what the metered relays did within `timed` to a tally that has an entry for every relay.
  void poll(const Interval& timed, Tally& tally);
  [[nodiscard]] bool is_open(RelayNumber door) const { return doors_.at(door).ready; }
  [[nodiscard]] bool any_open() const;
  /// The open ones whose calls have not lately failed. If there is none the open ones, or else all.
  [[nodiscard]] std::vector<RelayNumber> healthy() const;

  RelayNumber any_healthy() override;
  RelayNumber healthy_near(City city) override;
  /// A part does not know, so every site counts as having room.
  [[nodiscard]] std::vector<double> busy_by_site() const override;

 private:
  /// A relay's metrics by name, without the prefix. None if it did not answer.
  struct Reading {
    RelayNumber relay = 0;
    Instant at;
    std::int64_t unix_s = 0;
    std::map<std::string, double> values;
  };

  struct Door {
    bool metered = false;
    bool ready = false;
    Reading last;  ///< That was answered.
  };

  void watch(const std::stop_token& stop, RelayNumber relay, const MeshFile& mesh);

  const Scenario& scenario_;
  const Backend& backend_;
  Dice dice_;
  std::map<RelayNumber, Door> doors_;
  Mailbox<Reading> readings_;
  std::vector<std::jthread> threads_;
};

}  // namespace tw::lab::fleet
