#include "lab/sim/new_trunks.h"

#include <utility>

namespace tw::sim {
namespace {

/// For jitter, and for a few greetings that are lost. Each datagram that is refused draws another.
constexpr Duration kGreetingSlack = 100ms;
/// A trunk that is idle draws none, and so does not age.
constexpr Duration kGapCountedMax = 20ms;

}  // namespace

bool NewTrunks::use(const Datagram& datagram, const Crossing& crossing, Instant now) {
  Age& age = ages_[{node_of(datagram.from), node_of(datagram.to), datagram.from.port, datagram.to.port}];
  if (age.sender_started != crossing.sender_started || age.receiver_started != crossing.receiver_started)
    age = {crossing.sender_started, crossing.receiver_started, now};
  const Duration gap = now - std::exchange(age.used_at, now);
  if (crossing.round_trip) {
    age.in_use += std::min(gap, kGapCountedMax);
    age.is_new &= age.in_use <= *crossing.round_trip + kGreetingSlack;
  }
  return age.is_new;
}

void NewTrunks::renew(Node relay) {
  std::erase_if(ages_, [&](const auto& trunk) {
    return std::get<0>(trunk.first) == relay || std::get<1>(trunk.first) == relay;
  });
}

}  // namespace tw::sim
