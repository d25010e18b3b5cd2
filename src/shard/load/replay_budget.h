// How many of a shard's standbys replay their matches. The others fetch checkpoints instead.
#pragma once

#include <array>
#include <map>

#include "base/time.h"
#include "game/game.h"

namespace tw {

/// Replay is the shard's reserve of time: it is given up when the shard stays short, by first heirs last, and
/// taken up again little by little while there is room. A brief shortage only delays it, since a tick that
/// no standby replays leaves its result unchecked for good.
class ReplayBudget {
 public:
  /// A standby's place in line.
  struct Rank {
    bool first_heir = false;
    double lot = 0;  ///< From 0 up to 1, and fixed for the seat.
  };

  /// Of a checkpoint.
  enum class End : std::uint8_t { kPacking, kTaking };

  /// One turn of the shard has ended, after it had had this much time to spare. `late_ticks` is its total.
  void account(Duration spare, std::uint64_t late_ticks, Instant now);
  /// A standby took this long over so many steps of its game.
  void charge(const Game& game, std::int64_t steps, Duration taken);
  /// This shard took so long over its end of one checkpoint.
  void charge(const Game& game, End end, Duration taken);

  /// The share of the cost of a game's replay that checkpoints are known to save.
  [[nodiscard]] double saving(const Game& game, bool first_heir) const;
  [[nodiscard]] bool is_sheddable(const Game& game) const { return saving(game, true) > 0; }
  /// False if the standby should do with checkpoints.
  [[nodiscard]] bool allows(const Game& game, Rank rank) const;

 private:
  /// Of one game, on this shard.
  struct Costs {
    Duration step{};
    Duration guess;
    std::array<Duration, 2> ends;
  };

  Costs& costs_of(const Game& game);

  static constexpr double kFirstHeirs = 1;
  static constexpr double kEveryone = 2;

  double hot_ = kEveryone;
  Instant period_start_ = kLongAgo;
  Instant short_at_ = kLongAgo;
  std::uint64_t late_ticks_ = 0;
  std::array<double, 4> lately_busy_{};  ///< As many periods as a first heir's state may be old.
  Duration spare_{};
  Duration replaying_{};
  std::map<GameVersion, Costs> costs_;
};

}  // namespace tw
