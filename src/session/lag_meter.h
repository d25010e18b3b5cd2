// Times the spells in which a player had no new frame, counts the frames that it was not sent, and says whose
// doing each was. Nothing here is touched while frames go out and are acknowledged in step.
#pragma once

#include <vector>

#include "match/entries.h"

namespace tw {

class LagMeter {
 public:
  /// A frame that is this much overdue makes a wait.
  static constexpr Duration kWaitMin = 100ms;

  /// A full line fails its users by turns, so each may have a lull of this long.
  static constexpr Duration kTroubleLingers = 1s;

  /// `paused_since` is when the last authority's last frame was due, or `now` if there was none.
  LagMeter(std::size_t player_count, Instant paused_since, Instant now);

  /// Its client is new, and has some time to get its first frame.
  void joined(PlayerIndex player, Instant now);
  /// Nobody waits for frames at that place, and what was last measured is no newcomer's.
  void vacate(PlayerIndex player) { players_[player] = {kNever}; }
  /// Since when it has had no new frame, if it has acknowledged none of this authority's.
  [[nodiscard]] Instant expected_since(PlayerIndex player) const { return players_[player].expected_since; }

  /// The authority made no frame for anybody between two instants.
  void stood_still(Instant from, Instant until) { standstill_ = {from, until}; }

  struct Spell {
    Instant from = kLongAgo;
    Instant until = kLongAgo;

    [[nodiscard]] Duration length() const { return until - from; }
    /// Whether the two can be one outage, seen from either end of a path.
    [[nodiscard]] bool begins_with(const Spell& wait) const {
      return from > wait.from - wait.length() / 2 && from < wait.from + wait.length() / 2;
    }
    /// Whether this trouble, with the lulls on either side of it, covers half of the wait.
    [[nodiscard]] bool lingers_through(const Spell& wait) const {
      const Duration both =
          std::min(until + kTroubleLingers, wait.until) - std::max(from - kTroubleLingers, wait.from);
      return 2 * both >= wait.length();
    }
  };
  /// Whether that player was last seen to wait at about the same time.
  [[nodiscard]] bool has_waited_with(PlayerIndex player, const Spell& wait) const;
  /// Or so shortly before that it may have had the same cause.
  [[nodiscard]] bool has_waited_around(PlayerIndex player, const Spell& wait) const {
    return players_[player].last_wait.lingers_through(wait);
  }
  /// Notes a wait, which began at that tick. One that goes on may be noted again, and counts once.
  /// It `is_shared` if most of the others were in trouble too, or the relay's link was full.
  void waited(PlayerIndex player, const Spell& wait, Tick since, bool is_shared);

  /// Frames were made and not sent to it, for the sake of its own path.
  void skipped(PlayerIndex player, std::int64_t frames) {
    players_[player].unlogged.skipped_frames += static_cast<std::uint32_t>(frames);
  }
  /// Or for the authority's sake. They are summed over the players.
  void withheld(std::int64_t frames) { withheld_ += frames; }

  [[nodiscard]] const entry::Lagged& unlogged(PlayerIndex player) const { return players_[player].unlogged; }
  entry::Lagged take(PlayerIndex player) { return std::exchange(players_[player].unlogged, {}); }
  /// As many ticks as the frames that were withheld would have served.
  entry::Thinned take_thinned();

 private:
  struct Player {
    Instant expected_since;
    Spell last_wait{};
    entry::Lagged unlogged{};
  };

  [[nodiscard]] Wait::Cause cause_of(const Spell& wait, bool is_shared) const;

  std::vector<Player> players_;
  Spell vacancy_;  ///< From the last authority's last frame until this one took office.
  Spell standstill_;
  std::int64_t withheld_ = 0;
};

}  // namespace tw
