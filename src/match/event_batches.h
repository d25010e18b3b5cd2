// Cutting a ledger's events into batches, for a player or a spectator.
#pragma once

#include <algorithm>

#include "match/ledger.h"
#include "protocol/down.h"

namespace tw {

/// A batch goes on until it has reached both.
struct BatchSize {
  std::size_t count = 0;
  std::size_t bytes = 0;
};

/// No less than an event takes on the wire.
inline std::size_t wire_bytes(const MatchEvent& event) {
  constexpr std::size_t kFieldBytesMax = 12;
  return kFieldBytesMax + event.bytes.size();
}

/// Where a receiver goes on whose next event is `wanted`. If that is forgotten, it leaves out those that are
/// about to be.
inline EventNumber first_to_send(const Ledger& ledger, EventNumber wanted, std::int64_t tick_rate) {
  if (wanted >= ledger.oldest_event()) return wanted;
  const Tick since = ledger.sealed() - Ledger::kEventsKeptSeconds * tick_rate;
  const std::span<const Ledger::Event> kept = ledger.events();
  const auto first =
      std::ranges::partition_point(kept, [&](const auto& one) { return one.event.tick < since; });
  return ledger.oldest_event() + (first - kept.begin());
}

/// Of the events from `wanted` up to `until`, the first that are remembered and that `may_hear` allows.
down::EventBatch event_batch(const Ledger& ledger, EventNumber wanted, EventNumber until, BatchSize size,
                             const auto& may_hear) {
  const EventNumber oldest = ledger.oldest_event();
  const EventNumber begin = std::clamp(oldest, wanted, until);
  down::EventBatch batch{begin, begin};
  for (std::size_t bytes = 0; batch.end < until && (batch.events.size() < size.count || bytes < size.bytes);
       ++batch.end) {
    const Ledger::Event& next = ledger.events()[batch.end - oldest];
    if (!may_hear(next)) continue;
    batch.events.push_back(next.event);
    bytes += wire_bytes(next.event);
  }
  return batch;
}

/// For a receiver that takes a batch only if it begins at what it has acknowledged. Batches of the usual size
/// would bring it only so many events in each round trip. So while it is further behind, one large batch is
/// on its way at a time. They grow while they arrive, and shrink if they do not.
class LargeBatches {
 public:
  /// Leaves room for the rest of a message, within what a trunk and a link's pieces can carry.
  static constexpr std::size_t kMessageBytesMax = 60'000;

  /// The bytes that one may have now, or 0. Call sent() if it is not 0.
  [[nodiscard]] std::size_t allowance(EventNumber acknowledged, Duration patience, Instant now) {
    if (acknowledged < end_) {
      if (now < sent_at_ + patience) return 0;
      bytes_ = std::max(bytes_ / 2, kBytesMin);
    } else if (was_full_) {
      bytes_ = std::min(2 * bytes_, kMessageBytesMax);
    }
    return bytes_;
  }
  /// `until` is where it would have ended, given more room.
  void sent(EventNumber end, EventNumber until, Instant now) {
    end_ = end;
    was_full_ = end < until;
    sent_at_ = now;
  }

 private:
  static constexpr std::size_t kBytesMin = kDatagramBytesMax / 2;

  std::size_t bytes_ = 4 * kDatagramBytesMax;
  EventNumber end_;
  bool was_full_ = false;
  Instant sent_at_ = kLongAgo;
};

}  // namespace tw
