// The lease: once a successor has spoken, no frame leaves an earlier authority.
#include <algorithm>

#include "audit/judge/case.h"

namespace audit {

// Two frames can be stamped out of order by this much on their ways through the kernel.
constexpr Time kStampSlack = 1ms;

void check_leases(Case& c) {
  std::map<uint32_t, Time> first_arrivals;
  for (const Connection& connection : c.match.connections) {
    for (const Frame& frame : connection.frames) {
      Time& first = first_arrivals.emplace(frame.epoch, kNever).first->second;
      first = std::min(first, frame.arrived);
    }
  }
  std::map<uint32_t, uint32_t> held_heads;  // By epoch.
  for (const Connection& connection : c.match.connections) {
    for (const Frame& frame : connection.frames) {
      const auto next = first_arrivals.upper_bound(frame.epoch);
      if (!frame.direct || next == first_arrivals.end()) continue;
      const Time late = frame.arrived - next->second;
      // A starved thread can lose its core between the check and the send, with one tick's frames in hand.
      const bool held =
          late > kStampSlack &&
          c.overlaps_episode({next->second, frame.arrived},
                             [](const Episode& episode) { return episode.starves || episode.stall; }) &&
          held_heads.emplace(frame.epoch, frame.head).first->second == frame.head;
      if (held) c.count("frames that a starved thread held past its lease");
      c.require("no-frame-outlives-its-lease", late <= kStampSlack || held, [&] {
        return fmt::format("frame {}.{} reached player {} at {:.3f} s, {:.1f} ms after the first of epoch {}",
                           frame.epoch, frame.number, connection.player, seconds(frame.arrived), late / 1.0ms,
                           next->first);
      });
    }
  }
}

}  // namespace audit
