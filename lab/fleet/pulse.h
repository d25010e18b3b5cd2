// How the whole mesh fared in each second of a trial.
#pragma once

#include <algorithm>
#include <cstdint>

namespace tw::lab::fleet {

/// One second, over the relays that answered in it. Pulses add up.
struct Pulse {
  std::uint64_t relays = 0;
  std::uint64_t leading = 0;
  std::uint64_t standing_by = 0;
  std::uint64_t lacking_a_seat = 0;
  std::uint64_t handoffs = 0;
  std::uint64_t results_saved = 0;
  std::uint64_t takeovers = 0;
  std::uint64_t ticks = 0;
  std::uint64_t late_ticks = 0;
  double worst_late_pct = 0;  ///< On any one relay.
  double busiest_thread = 0;  ///< Its share of the time.
  std::uint64_t slowed = 0;

  void operator+=(const Pulse& other) {
    busiest_thread = std::max(busiest_thread, other.busiest_thread);
    slowed += other.slowed;
    relays += other.relays;
    leading += other.leading;
    standing_by += other.standing_by;
    lacking_a_seat += other.lacking_a_seat;
    handoffs += other.handoffs;
    results_saved += other.results_saved;
    takeovers += other.takeovers;
    ticks += other.ticks;
    late_ticks += other.late_ticks;
    worst_late_pct = std::max(worst_late_pct, other.worst_late_pct);
  }
};

}  // namespace tw::lab::fleet
