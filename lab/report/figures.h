// The sums from which a report is made. Each match gives its own, and they add up.
#pragma once

#include <map>

#include "lab/report/recovery.h"
#include "lab/report/story.h"
#include "lab/shaping/distribution.h"

namespace tw::lab {

/// The kind of player for whom gaps are measured, and whom the service level is strictest about.
inline constexpr std::string_view kWired = "wired";

/// Whether its waits count as a match's gaps. Those of every kind do, if none is wired.
inline bool is_timed(const PlayerKind& kind, const Scenario& scenario) {
  return kind.name == kWired || std::ranges::count(scenario.players, kWired, &PlayerKind::name) == 0;
}

struct Share {
  std::uint64_t part = 0;
  std::uint64_t whole = 0;

  void add(bool in_part) { *this += {in_part ? 1U : 0U, 1}; }
  void operator+=(const Share& other) { *this = {part + other.part, whole + other.whole}; }
  [[nodiscard]] double pct(double if_empty) const {
    return whole == 0 ? if_empty : 100.0 * static_cast<double>(part) / static_cast<double>(whole);
  }
};

/// How many of a tally's late ticks came due outside the shadows of its machine's stalls.
std::uint32_t own_late_ticks(const Activity& tally, const Intervals& stalls, std::uint32_t tick_rate);

struct KindFigures {
  std::uint64_t sessions = 0;
  Share on_tick;
  Share foreseen;
  std::uint64_t frames = 0;
  Duration in_match{};
  std::uint64_t up_bytes = 0;
  std::uint64_t down_bytes = 0;
  Duration metered{};
  Distribution lead_ms;
  Distribution screen_age_ms;
  Distribution ack_extra_ms;
  Distribution confirm_extra_ms;
  Distribution rejoin_ms;

  void operator+=(const KindFigures& other);
};

struct FrameFigures {
  Share on_time;
  Share calm_on_time;
  Share gated;
  Share own_late;

  void operator+=(const FrameFigures& other);
};

/// One match's long wait, so that it can be looked up in the logs and the history.
struct Incident {
  double ms = 0;
  MatchId match;
  Instant at;
  RelayNumber authority = 0;  ///< Before it.
};

/// A distribution of waits, with its longest few.
struct Waits {
  static constexpr std::size_t kWorstMax = 10;

  Distribution ms;
  std::vector<Incident> worst;
  std::map<std::int64_t, Incident> longest_by_second;

  void add(const Incident& incident);
  void operator+=(const Waits& other);

 private:
  void rank(const Incident& incident);
  void date(const Incident& incident);
};

struct FailoverFigures {
  std::uint64_t takeovers = 0;
  std::uint64_t handoffs = 0;
  std::uint64_t unprovoked = 0;
  Waits gaps;
  Waits verdict_gaps;
  Waits frame_gaps;
  Waits handoff_gaps;
  Waits handoff_verdict_gaps;
  Waits handoff_frame_gaps;
  Waits entry_gaps;
  Waits stalls;  ///< Whether or not anything had failed.
  Waits regroupings;
  Distribution handoffs_per_match;
  Share outage_on_tick;
  Share returned;
  Recovery recovery;

  void operator+=(const FailoverFigures& other);
};

struct Figures {
  std::map<std::string, KindFigures> players;  ///< By the name of their kind.
  std::map<RelayNumber, FrameFigures> frames;
  FailoverFigures failover;
  Distribution start_ms;
  Distribution regret_ms;
  Distribution regret_with_room_ms;
  Duration match_time{};
  Duration led_by_joined{};  ///< Of that.

  void operator+=(const Figures& other);
};

Figures measure_match(const MatchRecord& record, const Story& story, const Circumstances& circumstances);

}  // namespace tw::lab
