// How a trial across machines went over time. A part knows nothing of the launcher's faults, so it keeps what
// lets the merge judge by them. Times are Unix times, and the machines' clocks must agree to a tenth of a
// second.
#pragma once

#include <set>

#include "lab/check/findings.h"
#include "lab/report/figures.h"

namespace tw::lab::fleet {

/// A quarter of a second of Unix time, at one relay.
using Period = std::pair<RelayNumber, std::int64_t>;
inline constexpr Duration kPeriodLength = 250ms;
inline constexpr Duration kClocksDiffer = 100ms;
inline constexpr Duration kResumeMax = 1s;
/// A move may follow a fault for this long after its end.
inline constexpr Duration kAftermath = 2s;

constexpr std::int64_t period_of(Instant unix_time) {
  return unix_time.time_since_epoch() / kPeriodLength;
}

constexpr Instant start_of(std::int64_t period) {
  return Instant{period * kPeriodLength};
}

/// What to add to this machine's Instants to make them Unix times.
Duration unix_offset();

/// A relay's word that it has begun to lead a match.
struct Succession {
  std::string match;
  std::uint32_t epoch = 0;
  Instant at;
  RelayNumber predecessor = 0;
  bool handoff = false;
  RelayNumber successor = 0;
};

/// A relay's word that it has begun to hand off a match that it led in that epoch.
struct Departure {
  RelayNumber relay = 0;
  std::uint32_t epoch = 0;
  std::string why;
};

/// Where a match is at home.
struct Origin {
  RelayNumber first_authority = 0;
  City players{};
  RelayNumber preferred = first_authority;  ///< By its request, if that names one.
};

/// The longest waits of a match's wired players when its frames came with a new epoch.
struct Changeover {
  std::string match;
  std::uint32_t epoch = 0;
  Instant at;
  RelayNumber first_authority = 0;
  Duration gap{};
  Duration verdict_gap{};
  Duration frame_gap{};
  bool far_flung = false;  ///< Its creation said that the second is not promised.
};

/// A wired player's wait of over a second for a confirmed tick, which no new epoch ended.
struct Standstill {
  std::string match;
  std::uint32_t epoch = 0;
  Interval wait;
  RelayNumber first_authority = 0;
  /// In a summary that was cut, it may stand for several, of which the last began so much later. It is then
  /// as long as the longest.
  std::uint64_t count = 1;
  Duration spread{};
};

/// The matches of one relay that lost a seat at one other in one period, and have since become whole.
struct Regrouping {
  std::uint64_t matches = 0;
  Instant last_at = kLongAgo;
};

struct TickCounts {
  std::uint64_t due = 0;
  std::uint64_t late = 0;
  std::uint64_t own_late = 0;
  std::uint64_t gated = 0;
};

struct Course {
  Interval timed{kNever, kLongAgo};  ///< From the first part's start to the last one's end.
  std::vector<Succession> successions;
  std::vector<Changeover> changeovers;
  std::vector<Standstill> standstills;  ///< Only of matches that were promised the second.
  /// A relay, and another whose seat or match it lost or took then.
  std::set<std::pair<Period, RelayNumber>> dealings;
  std::map<std::pair<Period, RelayNumber>, Regrouping> regroupings;  ///< By dealing.
  /// When two relays, the lower first, were first given seats in one new match.
  std::map<std::pair<RelayNumber, RelayNumber>, Instant> first_together;
  std::map<Period, TickCounts> ticks;
  /// By the relay that led the match first, so that a failed relay's matches are still counted together.
  std::map<Period, Recovery::Service> service;
  Share remote;  ///< Of players' time in milliseconds, that in matches first led from another machine.
  std::map<std::string, std::vector<Departure>> departures;  ///< By match.
  std::map<std::string, Origin> origins;                     ///< Of the matches that may have moved.
  /// By second: how many of a part's matches were led by the relays that it meters.
  std::map<std::int64_t, std::uint64_t> own_led;

  /// A line of a relay's feed, and when it happened.
  void add(const Activity& event, Instant unix_time, std::uint32_t own_late);
  void add(const MatchRecord& record, std::span<const Experience> wired, const Interval& own_timed,
           Duration offset);
  void operator+=(const Course& other);

  /// Sets the figures for frames and failover. `around` has the launcher's faults, in Unix time.
  void judge(const Circumstances& around, Figures& figures) const;
  /// The lone failures of an authority after which a wired player waited over a second, or for good.
  [[nodiscard]] std::vector<check::Violation> late_resumptions(const Circumstances& around) const;

  /// The dealing after which each match is not yet whole. It is not saved.
  std::map<MatchId, std::pair<Period, RelayNumber>> short_of_seats;

 private:
  void note_together(std::pair<RelayNumber, RelayNumber> pair, Instant at);
  void judge_frames(const Circumstances& around, Figures& figures) const;
  void judge_successions(const Circumstances& around, FailoverFigures& failover) const;
  void judge_recovery(const Circumstances& around, Recovery& recovery) const;
};

}  // namespace tw::lab::fleet
