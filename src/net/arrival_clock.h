#pragma once

#include <algorithm>

#include "base/time.h"

namespace tw::net {

/// Turns a socket's time stamps, which the kernel takes from the wall clock, into boot-time instants.
///
/// The two clocks run at one rate, so they differ by a constant until somebody sets the wall clock. A
/// datagram that was waiting just then has a stamp from the old setting. Every arrival lies between the
/// last one and the present, and that tells the two settings apart.
class ArrivalClock {
 public:
  struct Reading {
    Instant boot;
    Duration wall;  ///< Since 1970.
  };

  /// Both clocks, read so close together that they name the same moment.
  static Reading read();

  explicit ArrivalClock(Reading start)
      : wall_at_boot_(wall_at_boot(start)), before_jump_(wall_at_boot_), now_(start.boot), heard_(now_) {}

  /// Call after taking datagrams from the socket and before asking for their arrivals.
  void advance(Reading reading) {
    now_ = reading.boot;
    if (std::chrono::abs(wall_at_boot(reading) - wall_at_boot_) < kJumpMin) return;
    before_jump_ = wall_at_boot_;
    wall_at_boot_ = wall_at_boot(reading);
  }

  /// For datagrams in the order that they were queued.
  Instant arrival(Duration stamp) {
    const Instant by_new{stamp - wall_at_boot_};
    const Instant by_old{stamp - before_jump_};
    heard_ = plausible(error(by_old) < error(by_new) ? by_old : by_new);
    return heard_;
  }

  /// The socket was found empty by a call made after `asked`.
  void emptied(Instant asked) { heard_ = std::max(heard_, asked); }

  [[nodiscard]] Instant heard_until() const { return heard_; }

 private:
  /// Anything less is noise in reading two clocks.
  static constexpr Duration kJumpMin = 50us;

  static Duration wall_at_boot(Reading reading) { return reading.wall - reading.boot.time_since_epoch(); }

  [[nodiscard]] Instant plausible(Instant at) const { return std::max(heard_, std::min(at, now_)); }
  [[nodiscard]] Duration error(Instant at) const { return std::chrono::abs(at - plausible(at)); }

  Duration wall_at_boot_;
  Duration before_jump_;
  Instant now_;
  Instant heard_;
};

}  // namespace tw::net
