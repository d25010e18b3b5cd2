#pragma once

#include <algorithm>

#include "lab/report/match_record.h"

namespace tw::lab {

/// What happened to one match, pieced together from its relays' feeds and the lab's own faults.
class Story {
 public:
  struct Seating {
    Interval during;
    RelayNumber authority = 0;
    std::vector<RelayNumber> standbys;

    [[nodiscard]] bool any_seat(auto&& test) const {
      return test(authority) || std::ranges::any_of(standbys, test);
    }
  };

  struct Takeover {
    Instant served;
    /// When a fault stopped the old authority or cut it off from its majority, if one did.
    std::optional<Instant> provoked;
  };

  /// Both must outlive it.
  Story(const MatchRecord& record, const Circumstances& circumstances);

  [[nodiscard]] const std::vector<Seating>& seatings() const { return seatings_; }
  [[nodiscard]] const Seating& seating_at(Instant at) const;
  [[nodiscard]] const std::vector<Takeover>& takeovers() const { return takeovers_; }
  /// Each from its beginning until the heir served.
  [[nodiscard]] const std::vector<Interval>& handoffs() const { return handoffs_; }
  /// When the authority was killed, paused or isolated.
  [[nodiscard]] std::vector<Instant> blows() const;
  /// Whether it touches an entry relay at a site where one of the players comes in.
  [[nodiscard]] bool hits_entry(const Strike& strike) const;
  /// From the loss of a seat until the group was whole, where a site was free.
  [[nodiscard]] std::vector<Interval> regroupings() const;

  /// Whether a moment counts toward the figures for frames and players.
  [[nodiscard]] bool counts(Instant at) const;
  [[nodiscard]] Duration counted_part(const Interval& interval) const;

  /// For the checker.
  [[nodiscard]] std::vector<history::Trouble> troubles() const;
  [[nodiscard]] std::vector<history::Trouble> setbacks() const;
  [[nodiscard]] std::vector<history::Succession> successions() const;
  /// Whether a frame that one relay passed to another may have waited in a queue, unseen by its bot.
  [[nodiscard]] bool trunks_queued() const;

  /// The sites that no fault touched at any time in the interval.
  [[nodiscard]] std::vector<SiteNumber> untouched_sites(const Interval& interval) const;

 private:
  void follow_seats();
  void follow(const Activity& event);
  void find_pauses();
  Seating& reseat(Instant at);
  [[nodiscard]] std::optional<Instant> provocation(const Activity& takeover) const;
  [[nodiscard]] bool concerns(const Strike& strike, const Interval& interval) const;
  [[nodiscard]] std::vector<history::Succession> steps_between(const Activity& previous, const Activity& next,
                                                               Instant log_ended_by) const;
  [[nodiscard]] bool may_have_missed_inputs(RelayNumber relay, const Interval& interval) const;
  [[nodiscard]] bool must_resume(const Strike& strike) const;

  const MatchRecord& record_;
  const Circumstances& around_;
  std::vector<Activity> events_;  ///< In order of time, without tallies.
  std::vector<Seating> seatings_;
  std::vector<Takeover> takeovers_;
  std::vector<Interval> handoffs_;
  std::optional<Instant> handing_off_;
  std::vector<Interval> left_out_;  ///< In order, and apart.
};

}  // namespace tw::lab
