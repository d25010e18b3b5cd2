// Which processes hold a match's seats, as overheard on trunks and reported by its authorities. It only
// decides when play must go on and when a relay may leave: no check of safety depends on it.
#pragma once

#include <map>
#include <memory>

#include "lab/sim/machine.h"
#include "shard/peers/messages.h"

namespace tw::sim {

using Machines = std::vector<std::unique_ptr<Machine>>;
/// One bit for each relay's node.
using NodeSet = std::uint32_t;

inline Node node_of(RelayId relay) {
  return static_cast<Node>(static_cast<int>(number_of(relay)) - 1);
}

class Roll {
 public:
  /// Whether the seats that still exist among `nodes` are a majority of every seating that may be in force.
  [[nodiscard]] bool is_majority(NodeSet nodes, const Machines& machines) const;
  /// Whether every seating that may be in force has a seat that still exists among `nodes`.
  [[nodiscard]] bool has_seat_among(NodeSet nodes, const Machines& machines) const;
  /// Whether they are a majority with this relay's seat. A seat that has crashed counts unless that was
  /// before `known_by`, and one whose relay has drained never does. Nor does one that this relay's mesh file
  /// lacks.
  [[nodiscard]] bool is_majority_with(const Machine& relay, Instant known_by, const Machines& machines) const;
  /// Likewise, whatever its mesh file.
  [[nodiscard]] bool is_majority_without(const Machine& relay, Instant known_by,
                                         const Machines& machines) const;
  /// When its group last dealt with the relay's seat. Nothing unless a dismissal has reached that seat.
  [[nodiscard]] std::optional<Instant> let_go_at(const Machine& relay) const;
  /// The relays of those seatings.
  [[nodiscard]] NodeSet nodes() const;

  /// The newest reported. No seats before the first report.
  [[nodiscard]] const Whereabouts& newest() const { return newest_; }
  [[nodiscard]] const std::map<Epoch, Node>& authorities() const { return authorities_; }

 private:
  friend class Rolls;
  struct Seat {
    Node node = 0;
    Instant process_started;

    auto operator<=>(const Seat&) const = default;
  };
  /// Of the newest seat that a process has had.
  struct Dealings {
    SeatToken token{};
    Instant last_at = kLongAgo;  ///< It sent or accepted a record, or was sent a dismissal.
    bool dismissal_came = false;
  };

  [[nodiscard]] bool is_majority(const auto& counts) const;
  [[nodiscard]] bool exists_among(const Seat& seat, NodeSet nodes, const Machines& machines) const;

  Whereabouts newest_;
  /// By epoch and record: the one that is committed, and then those proposed since. A joint one has two
  /// halves.
  std::map<std::pair<Epoch, LogIndex>, std::vector<std::vector<Seat>>> seatings_;
  std::map<Epoch, Node> authorities_;
  /// A seat on a draining relay may be let go and yet stay in the seating, if nobody can replace it.
  std::vector<Seat> dismissed_;
  std::map<Seat, Dealings> dealings_;
};

class Rolls {
 public:
  void hear(const Machine& authority, const Whereabouts& whereabouts);
  void overhear(const Machine& sender, const between::Message& message, Instant now);
  void dismissal_came(SeatToken seat);

  [[nodiscard]] const MatchId& match_of(SeatToken seat) const { return holders_.at(seat).match; }
  /// The relays whose present process has ever accepted one of its seats.
  [[nodiscard]] NodeSet holders(const MatchId& match, const Machines& machines) const;
  const Roll& of(const MatchId& match) { return rolls_[match]; }

 private:
  struct Holder {
    MatchId match;
    Roll::Seat seat;
  };

  void enrol(SeatToken token, const Holder& holder);
  void overhear(const MatchId& match, const seat::Append& append);
  void overhear(const Holder& authority, const Roll::Seat& standby, const seat::Ack& ack);

  std::map<MatchId, Roll> rolls_;
  std::map<SeatToken, Holder> holders_;
};

}  // namespace tw::sim
