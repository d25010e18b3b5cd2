// `tidewater-lab house` and `cell`: a full mesh on simulated time, with the production shards, admission and
// clients. Costs come from a price list, so no figure here is a measurement.
#pragma once

#include <optional>
#include <ostream>
#include <string>
#include <vector>

#include "base/time.h"

namespace tw::house {

struct Plan {
  /// Skyline Brawl on sockets, at 158 matches a core. See journal/simulated-house.md.
  static constexpr double kProfiledTickUs = 105;

  std::uint64_t seed = 1;
  unsigned sites = 4;
  unsigned asked = 120;  ///< Matches of ten players, for each core.
  double tick_us = kProfiledTickUs;
  unsigned weight = 1;        ///< Each simulated match costs, and is counted as, so many.
  bool kills = false;         ///< The busiest relay dies for good, before any spell.
  bool spell_on_all = false;  ///< Or else only on the busiest machine.
  unsigned spell_s = 0;
  double spell_cost = 1;
  double spell_stolen = 0;

  static Plan full_house() { return {.kills = true, .spell_on_all = true, .spell_s = 1, .spell_cost = 1.2}; }
  static Plan full_cell() { return {.sites = 8, .asked = 88, .spell_s = 20, .spell_stolen = 0.4}; }
};

/// What happened in one part of a run. The relay that was struck, if only one was, is not sound.
struct Phase {
  /// Waits that begin so soon after a fault are its first.
  static constexpr Duration kFirst = 3s;

  double busy = 0;           ///< The mean share of sound relays,
  double busiest = 0;        ///< and the greatest.
  double on_time = 1;        ///< The share of sound relays' frames.
  double late_at_first = 0;  ///< The share of those in the first second.
  Duration first_wait{};     ///< A player's longest for a newly confirmed tick.
  Duration later_wait{};
  /// Until every group was whole without the struck relay, and stayed so. Nothing if that never came.
  std::optional<Duration> whole_after;
  unsigned moves = 0;  ///< Takeovers and handoffs. These counts are not weighted.
  unsigned sound_moves = 0;
  unsigned most_moves = 0;    ///< Of one match.
  unsigned seats_before = 0;  ///< On the struck relay.
  unsigned seats_left = 0;

  bool operator==(const Phase&) const = default;
};

struct Figures {
  double admitted = 0;  ///< Matches for each core, before any fault.
  double tick_us = 0;   ///< What a match's tick then came to, over its seats.
  Phase calm;
  std::optional<Phase> kill;
  std::optional<Phase> spell;
  std::vector<std::string> failures;  ///< Of the simulator's checks.

  bool operator==(const Figures&) const = default;
};

/// The same plan gives the same figures.
Figures play(const Plan& plan);
void print(const Figures& figures, std::ostream& out);

}  // namespace tw::house
