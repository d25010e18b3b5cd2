#pragma once

#include <set>

#include "lab/check/findings.h"
#include "lab/fleet/course.h"
#include "lab/fleet/host_record.h"
#include "lab/fleet/pulse.h"
#include "lab/mesh/carrier.h"
#include "lab/report/report.h"

namespace tw::lab::fleet {

/// The longest that any wired player of a match waited for a verdict or a confirmed tick.
struct Stall {
  double ms = 0;
  double unix_s = 0;  ///< When it began, by the part's clock.
  std::string match;
  std::vector<std::string> first_seats;
  /// How much shorter it is without the time for which bots were not run, and so sent nothing to be judged.
  double bots_ms = 0;

  [[nodiscard]] Interval wait() const {
    const Instant from{from_ms(1000 * unix_s)};
    return {from, from + from_ms(ms)};
  }
};

/// A match whose result was never read.
struct Unsaved {
  std::string match;
  double created_unix_s = 0;
  double last_frame_unix_s = 0;  ///< 0 if no player got one.
  std::uint32_t last_epoch = 0;
  std::vector<std::string> first_seats;
  std::vector<std::string> last_seats;
  std::vector<std::string> homes;
  /// What some relays said of the `match` and of its `result`, at the very end.
  std::map<std::string, std::map<std::string, std::string>> answers;
};

/// The stalls that began in one second.
struct StallSum {
  std::uint64_t matches = 0;
  double longest_ms = 0;
  std::uint64_t of_a_second = 0;  ///< Or more.
};

/// What bots sent and received, from the warm-up to the end.
struct PlayersDatagrams {
  std::uint64_t on_machine = 0;
  std::uint64_t over_network = 0;
  std::uint64_t unsent = 0;  ///< They were for the wire of another machine.
};

/// A part's share of a phase that it can time by itself.
struct Stint {
  Instant from;
  std::optional<Instant> until{};
  std::uint64_t matches = 0;
};

/// What a machine left out of its summary, so that it could be fetched.
struct Cuts {
  std::vector<std::string> what;
  /// Of the waits of a second that are not listed: all, those that its being gray excuses, and those that its
  /// own host's stalls explain.
  std::uint64_t waits = 0;
  std::uint64_t waits_on_gray = 0;
  std::uint64_t waits_by_host = 0;
};

/// All that one match or one part has found. Tallies add up.
struct Tally {
  static constexpr std::size_t kListedMax = 200;

  std::uint64_t seed = 0;
  std::size_t part_count = 0;
  std::set<std::size_t> parts;
  Figures figures;
  TrialTotals totals;
  CarrierFigures bots;
  Course course;
  std::vector<api::Json> violations;
  check::Counts checked;
  check::Counts unchecked;
  std::map<std::int64_t, StallSum> stalls_by_second;
  std::map<std::int64_t, Pulse> pulses;  ///< By second of Unix time, as are the stalls.
  std::vector<Stall> worst_stalls;       ///< The longest first: all of a second or more, but for `cuts`.
  std::vector<Unsaved> unsaved;
  PlayersDatagrams players_datagrams;
  std::map<std::size_t, HostRecord> hosts;  ///< By part.
  std::map<std::string, Stint> stints;      ///< By phase. They do not add up.
  std::map<std::string, Distribution> requests_ms;
  Cuts cuts;  ///< They do not add up.

  void add(const check::Findings& findings);
  void add(Stall stall);
  void operator+=(const Tally& other);
};

api::Json to_json(const Stall& stall);
api::Json to_json(const Unsaved& unsaved);
api::Json to_json(const Pulse& pulse);

/// As JSON, which is put in columns and compressed if the name ends in .zst. Reading throws, with the path
/// and the cause.
void save_tally(const Tally& tally, const std::filesystem::path& path);
/// What that would write.
std::string pack_tally(const Tally& tally, const std::filesystem::path& path);
Tally load_tally(const std::filesystem::path& path);

}  // namespace tw::lab::fleet
