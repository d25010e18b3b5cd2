#include "lab/sim/roll.h"

namespace tw::sim {
namespace {

/// A recruit's last answer may be this old when it is seated. A younger process may not be the recruit.
constexpr Duration kAnswerAgeMax = 400ms;

}  // namespace

void Roll::hear(const Whereabouts& whereabouts, const Machines& machines, Instant now) {
  authorities_.emplace(whereabouts.epoch, node_of(whereabouts.seats.at(0)));
  const auto age = [](const Whereabouts& of) { return std::pair(of.epoch, of.revision); };
  if (age(whereabouts) < age(newest_)) return;

  if (age(whereabouts) != age(newest_)) {
    Seating seating;
    for (const RelayId relay : whereabouts.seats) {
      const Node node = node_of(relay);
      const Instant started = machines[node]->started_at();
      const auto before = std::ranges::find(current_, node, &Seat::node);
      if (seating.empty()) {
        seating.push_back({node, started});
      } else if (before != current_.end()) {
        seating.push_back(*before);
      } else {
        seating.push_back({node, started + kAnswerAgeMax < now ? started : kLongAgo});
      }
    }
    previous_ = std::exchange(current_, seating);
  }
  if (whereabouts.whole) previous_ = current_;
  newest_ = whereabouts;
}

bool Roll::is_majority(NodeSet nodes, const Machines& machines) const {
  const auto holds = [&](const Seating& seating) {
    const auto held = std::ranges::count_if(seating, [&](const Seat& seat) {
      const Machine& machine = *machines[seat.node];
      return (nodes >> seat.node & 1) != 0 && machine.is_running() &&
             machine.started_at() == seat.process_started;
    });
    return 2 * held > std::ssize(seating);
  };
  return holds(current_) && (previous_.empty() || holds(previous_));
}

NodeSet Roll::nodes() const {
  NodeSet nodes = 0;
  for (const Seating* seating : {&current_, &previous_}) {
    for (const Seat& seat : *seating) nodes |= 1U << seat.node;
  }
  return nodes;
}

}  // namespace tw::sim
