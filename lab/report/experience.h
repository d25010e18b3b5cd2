#pragma once

#include <optional>

#include "lab/report/match_record.h"

namespace tw::lab {

/// One session's diary, sorted into what became of each input and when news came.
struct Experience {
  struct Input {
    Instant submitted;
    Tick stamp;
    Tick seen;  ///< The newest head that the player had by then, or 0.
    Instant judged = kNever;
    Instant confirmed = kNever;
    bool on_tick = false;
  };

  /// Inputs stamped after `final_tick` are left out, as are those open when the session was cut short.
  Experience(const Session& session, std::optional<Tick> final_tick);

  /// The longest that it waited for a verdict, among the waits that overlap `around`.
  [[nodiscard]] Interval verdict_wait(const Interval& around) const { return longest_wait(verdicts, around); }
  /// Likewise for a frame with a newer head.
  [[nodiscard]] Interval frame_wait(const Interval& around) const { return longest_wait(heads, around); }
  /// Likewise for a verdict or a confirmed tick, whichever was longer.
  [[nodiscard]] Interval gap(const Interval& around) const;
  /// Its length, with the session's lapses taken off the wait for a verdict. Confirmed ticks need no input.
  [[nodiscard]] Duration gap_less_lapses(const Interval& around) const;

  Interval in_match{kNever, kNever};
  std::vector<Input> inputs;
  std::vector<Instant> frames;
  std::vector<Instant> heads;  ///< Those of the frames that had a newer head than any before.
  Epoch first_epoch;
  std::vector<std::pair<Epoch, Instant>> new_epochs;  ///< The first frame of each but the first.
  std::vector<Instant> verdicts;
  std::vector<Instant> confirmations;

 private:
  [[nodiscard]] Interval longest_wait(const std::vector<Instant>& news, const Interval& around) const;

  Intervals lapses_;
};

struct MatchStall {
  Interval wait;  ///< The longest of any player.
  Duration less_lapses{};
};

/// Each time that one of a match's players waited 250 ms or more, whatever the cause.
std::vector<MatchStall> stalls_of(std::span<const Experience> players, const Interval& live);

}  // namespace tw::lab
