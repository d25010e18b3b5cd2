// A watched match's recent past, as one seat saw it committed.
#pragma once

#include <deque>

#include "spectate/host.h"
#include "spectate/recent_events.h"

namespace tw::spectate {

/// It holds records and a few keys, never views, so its size does not depend on the audiences. Each is
/// stamped when it is copied from the seat, which is after the players could have seen it: nothing ripens
/// early, and no clocks are compared.
class Spool {
 public:
  struct Item {
    LogIndex index;
    Instant at;
    Bytes bytes;
    Instant fetched = kLongAgo;       ///< Of a key: when a relay last asked for a part of it.
    Instant events_since = kLongAgo;  ///< Of a key: it may lack recent events from before this.
  };

  /// Copies what the seat has committed since the last call. If its log has moved on meanwhile, the spool has
  /// a hole, and goes on from a new key. `span` is the longest delay that the spool must serve.
  void follow(const SeatView& seat, Duration span, Instant now);
  /// Forgets some of what no showing with a delay of up to `span` can need. While it `has_room`, it keeps
  /// enough for any delay that may yet be asked for.
  void trim(Duration span, bool has_room, Instant now);
  /// To spare memory. A relay that needs the recent events must then replay them.
  void forget_events(Instant now) { events_.forget(now); }

  /// Null if it is not held. These are payloads, and empty for records that are not the match's own.
  [[nodiscard]] const Item* record(LogIndex index) const { return find(records_, index); }
  /// Null unless it is held, and was copied by then. It and the records after it are kept for a while.
  [[nodiscard]] const Item* fetch_key(LogIndex index, Instant ripe_by, Instant now);
  /// The newest record that was copied by then, or 0.
  [[nodiscard]] LogIndex ripe(Instant by) const;
  [[nodiscard]] Offer offer(LogIndex after, Instant ripe_by) const;
  [[nodiscard]] std::size_t bytes() const { return bytes_ + events_.bytes(); }

 private:
  using Items = std::deque<Item>;  ///< In rising order of both index and time.

  static const Item* find(const Items& items, LogIndex index);
  static const Item* newest_by(const Items& items, Instant by);
  void add(Items& items, Item item);
  void drop(Items& items, std::size_t place);
  /// The newest key up to `newest` whose replay gives every event since then, or else the oldest that has all
  /// its records.
  [[nodiscard]] const Item* key_with_events(const Item& newest, Instant since) const;
  bool add_key(const SeatView& seat, Instant now);

  Items records_;
  Items keys_;
  RecentEvents events_;
  LogIndex resumed_;  ///< After its last hole.
  LogIndex newest_;
  bool concluded_ = false;
  std::size_t bytes_ = 0;
};

}  // namespace tw::spectate
