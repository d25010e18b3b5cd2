// The clocks of one match's authorities, as they were and not as the traffic suggests.
#pragma once

#include <map>
#include <vector>

#include "lab/sim/time/timeline.h"
#include "shard/shard.h"

namespace tw::sim {

class TrueClocks {
 public:
  /// An authority's clock, at the end of a turn of its shard.
  struct Reading {
    Shard::Timekeeping kept;
    const LocalClock* machine = nullptr;  ///< It outlives this.
    Instant at;                           ///< By the machine's clock.
    Instant true_time;                    ///< When the turn began. Clocks drift apart during a long one.
    Instant began{};                      ///< The same by the machine's clock.
  };

  void note(const Reading& reading);

  /// How long after `tick` was due something came to the epoch's authority, by the clock that it had then, or
  /// by its first.
  [[nodiscard]] std::optional<Duration> lateness(Epoch epoch, Tick tick, Instant arrival) const;
  /// What the machine of the epoch's authority reads now. It may be slewed, and so cannot be asked later.
  [[nodiscard]] std::optional<Instant> read(Epoch epoch, Instant true_now) const;
  /// How far the epoch's clock had surely run at such a reading. It stood for a while before each later slip.
  [[nodiscard]] Duration least_time(Epoch epoch, Instant reading) const;
  /// How far the clock by which a record was written would have run by then.
  [[nodiscard]] std::optional<Duration> time_by(Position record, Instant true_time) const;
  /// How much of the slip that a record tells of came after `arrival`, and before its epoch's clock was first
  /// read.
  [[nodiscard]] Duration unread_slip(Position record, Position inherited, Instant arrival) const;
  /// How far an epoch's first clock is ahead of the one by which a record was written, had that run on.
  [[nodiscard]] std::optional<Duration> gain(Epoch epoch, Position record) const;

 private:
  std::map<Epoch, std::vector<Reading>> readings_;  ///< The first, and one for each slip.
};

}  // namespace tw::sim
