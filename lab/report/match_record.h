// All that a trial gathers about one match.
#pragma once

#include "lab/history/history.h"
#include "lab/report/session.h"
#include "lab/scenario/interval.h"
#include "lab/scenario/lineup.h"
#include "lab/scenario/observations.h"
#include "lab/scenario/strike.h"

namespace tw::lab {

/// A match's seats as the API gave them, the authority first.
struct SeatReading {
  Instant at;
  std::vector<RelayNumber> seats;
};

struct MatchRecord {
  MatchId match;
  Lineup lineup;
  GameSetup setup;
  Instant requested;
  Interval live{{}, kNever};  ///< From its tickets until its end.
  bool far_flung = false;
  std::vector<double> site_busy;  ///< As last read before it was created.
  /// The surge that asked for it, and the faults that made its players reconnect.
  std::vector<const Fault*> own_faults;
  std::vector<SeatReading> readings;  ///< The first is from its creation.
  std::vector<Activity> activity;
  std::vector<Session> sessions;
  std::vector<history::Watching> spectators;
  std::vector<history::ResultAnswer> answers;
};

/// A time in which the kernel dropped datagrams from a relay's full receive queue.
struct Overflow {
  RelayNumber relay = 0;
  Interval during;
};

/// The trial around a match.
struct Circumstances {
  const Scenario& scenario;
  Interval timed;
  std::vector<Strike> strikes;
  std::vector<Overflow> overflows;
  Intervals lapses;       ///< See Weather::note_lapse.
  Intervals stalls;       ///< See StallMeter::shadows.
  Intervals long_stalls;  ///< See StallMeter::long_stalls.
  /// By relay: when its line dropped datagrams or kept them waiting, either way.
  std::map<RelayNumber, std::vector<Interval>> full_lines;
  std::uint32_t tick_rate = 60;
  /// When a relay was last heard on the trunks that a fault silenced, if that was after the fault began, and
  /// otherwise when it began. On a starved machine a fault lands late.
  std::map<std::pair<const Fault*, RelayNumber>, Instant> last_heard{};
};

}  // namespace tw::lab
