// The events of a watched match that its ledger no longer keeps.
#pragma once

#include <deque>

#include "match/ledger.h"

namespace tw::spectate {

/// A key brings these along, so that its relay need not replay the ticks that emitted them.
class RecentEvents {
 public:
  /// A spectator who was away for less than this gets no gap.
  static constexpr Duration kOwedFor = 10s;

  /// Copies those that are new, and forgets the oldest. After a hole it starts afresh.
  void follow(const Ledger& ledger, Instant now);
  /// Forgets all, to spare memory.
  void forget(Instant now) { trim(0, now); }

  /// What a key of the ledger that was last followed should bring, in order.
  [[nodiscard]] std::vector<Ledger::Event> for_key() const;
  /// Such a key may lack recent events that were copied until then.
  [[nodiscard]] Instant lacking_until() const { return is_crowded_ ? dropped_at_ : kLongAgo; }
  /// Of memory, about.
  [[nodiscard]] std::size_t bytes() const { return copies_.size() * sizeof(Copy) + wire_bytes_; }

 private:
  struct Copy {
    Ledger::Event event;
    Instant at;
  };

  void trim(std::size_t wire_bytes_max, Instant now);

  std::deque<Copy> copies_;  ///< Up to `next_`, with no hole.
  EventNumber next_;
  std::size_t wire_bytes_ = 0;
  Instant dropped_at_ = kLongAgo;  ///< When the newest that is gone was copied, or would have been.
  bool is_crowded_ = false;        ///< The ledger may have dropped some that are recent.
};

}  // namespace tw::spectate
