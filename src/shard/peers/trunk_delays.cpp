#include "shard/peers/trunk_delays.h"

#include "match/followed_clock.h"

namespace tw {
namespace {

/// A busy trunk is allowed about this much before its sender holds frames back.
constexpr Duration kQueueOrdinary = 100ms;
/// A delay is the usual one once frames have come with it for as long again, or for this long. It may be a
/// longer route, or a clock that has jumped.
constexpr Duration kBelievedAfterMax = 2s;

}  // namespace

Instant TrunkDelays::not_after(const MeshView& view, RelayId from, const between::Down& down,
                               Instant arrival) {
  const Relay* const sender = view.mesh->find(from);
  if (down.lease_left == 0 || sender == nullptr) return down.not_after(arrival);
  const Usual present{view.of(*sender).life, between::Down::stamp_of(arrival) - down.sent_ms, arrival};
  Usual& usual = usual_.try_emplace(from, present).first->second;
  const Duration excess =
      static_cast<std::int32_t>(present.offset_ms - usual.offset_ms) * 1ms - drift_in(arrival - usual.seen);

  const bool goes_on = arrival - std::exchange(usual.last_arrival, arrival) < kBelievedAfterMax;
  usual.late_since = excess <= kQueueOrdinary ? kNever
                     : goes_on                ? std::min(usual.late_since, arrival)
                                              : arrival;
  const bool believed = usual.late_since <= arrival - std::min(excess, kBelievedAfterMax);
  if (excess > Duration{} && usual.life == present.life && !believed)
    return down.not_after(arrival - std::max(excess - kQueueOrdinary, Duration{}));
  usual = present;
  return down.not_after(arrival);
}

}  // namespace tw
