#include "lab/sim/known_links.h"

namespace tw::sim {
namespace {

/// From its Welcome to its first datagram.
constexpr Duration kUnprovenMax = 3s;

}  // namespace

void KnownLinks::welcomed(Node relay, const Hello& link, Instant clock) {
  std::vector<State*>& siblings = siblings_[{relay, link.match, link.player}];
  if (siblings.size() >= kLinksPerPlayerMax) {
    for (State* const sibling : siblings) sibling->may_be_closed = true;
  }
  siblings.push_back(&(links_[&link] = {relay, clock}));
}

void KnownLinks::came_up(const Hello& link, Instant clock) {
  State& state = links_.at(&link);
  const Duration idle_max = std::exchange(state.proven, true) ? kLinkIdleMax : kUnprovenMax;
  state.may_be_closed |= clock - std::exchange(state.heard, clock) > idle_max;
}

void KnownLinks::sent_down(Node relay, const Hello& link, Instant clock) {
  State& state = links_.at(&link);
  if (relay != state.relay) return;
  state.used = clock;
  state.may_be_closed = false;
}

bool KnownLinks::was_held(const Hello& link, Instant arrival) const {
  const auto found = links_.find(&link);
  return found == links_.end() || !found->second.may_be_closed || found->second.used >= arrival;
}

}  // namespace tw::sim
