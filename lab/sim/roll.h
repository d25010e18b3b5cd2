// Which machines hold a match's seats, going by what its authorities report. It is used to decide when
// play must go on, so it errs toward taking a seat for lost.
#pragma once

#include <map>
#include <memory>

#include "lab/sim/machine.h"

namespace tw::sim {

using Machines = std::vector<std::unique_ptr<Machine>>;
/// One bit for each relay's node.
using NodeSet = std::uint32_t;

class Roll {
 public:
  void hear(const Whereabouts& whereabouts, const Machines& machines, Instant now);

  /// Whether the seats that still exist among `nodes` are a majority of every seating that may be in force.
  [[nodiscard]] bool is_majority(NodeSet nodes, const Machines& machines) const;
  /// The relays of those seatings.
  [[nodiscard]] NodeSet nodes() const;

  /// The newest reported. No seats before the first report.
  [[nodiscard]] const Whereabouts& newest() const { return newest_; }
  [[nodiscard]] const std::map<Epoch, Node>& authorities() const { return authorities_; }

 private:
  struct Seat {
    Node node = 0;
    Instant process_started;  ///< Of the process that has it. kLongAgo if that is not known.
  };
  using Seating = std::vector<Seat>;

  Whereabouts newest_;
  /// A change is reported before it is committed, so the one before it counts too, until the group is whole.
  Seating current_;
  Seating previous_;
  std::map<Epoch, Node> authorities_;
};

inline Node node_of(RelayId relay) {
  return static_cast<Node>(static_cast<int>(relay) - 1);
}

}  // namespace tw::sim
