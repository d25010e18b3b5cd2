// What promise 2 turns on when a match changes hands: which authority decided that an input was late, what
// the log that it inherited had closed, and when the input reached it, perhaps as a standby.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "group/messages.h"
#include "lab/sim/network.h"
#include "protocol/link.h"
#include "protocol/terms.h"

namespace tw::sim {

class Successions {
 public:
  /// A run of one player's inputs, as a relay's socket took it.
  struct Run {
    InputSeq from;
    InputSeq end;
    Instant at;
    Instant clock;  ///< The relay's.
    const Hello* link = nullptr;
  };

  /// How an input came to lose its tick.
  struct Loss {
    Epoch epoch;
    InputSeq first_decided;  ///< The player's first input that the epoch's inherited log lacked.
    Tick closed;             ///< By that log.
    Tick due;                ///< When the verdict was logged.
    /// The epoch's first record to tell of a slip.
    std::optional<LogIndex> first_slip{};
  };

  explicit Successions(std::uint32_t window_ticks) : window_ticks_(window_ticks) {}

  void overhear(const seat::Append& append);
  void came_up(Node relay, const Run& run) { runs_[{relay, run.link->player}].push_back(run); }

  /// The last record before the epoch's own, once that has been overheard.
  [[nodiscard]] std::optional<Position> inherited_by(Epoch epoch) const {
    return offices_.contains(epoch) ? offices_.at(epoch).inherited : std::nullopt;
  }
  /// The last tick of its pause that the epoch has to play through, by the log that it inherited.
  [[nodiscard]] Tick owed_through(Epoch epoch) const;
  /// Nothing if the verdict is not for its timing, or no record was overheard to hold it.
  [[nodiscard]] std::optional<Loss> find_loss(PlayerIndex player, InputSeq seq, Tick stamp,
                                              const Verdict& verdict, Epoch told_by) const;
  /// The run that gave a relay the last of a connection's inputs from `first` through `last`. Those before
  /// `since` do not count.
  [[nodiscard]] const Run* completing(Node relay, Instant since, PlayerIndex player, ConnectionId connection,
                                      InputSeq first, InputSeq last) const;

 private:
  struct Lateness {
    PlayerIndex player = 0;
    Tick stamp;
    Verdict verdict;
    std::uint32_t decided_before = 0;  ///< Of the player's inputs, in the same epoch.
    Tick due;
  };

  struct Office {
    std::optional<Position> inherited;
    std::optional<Tick> inherited_closed;
    LogIndex read_through;
    std::array<std::uint32_t, TW_PLAYERS_MAX> decided{};
    std::vector<Lateness> late;
    std::optional<LogIndex> first_slip;
  };

  static void read_entries(Reader entries, Tick due, Office& office);

  std::uint32_t window_ticks_;
  std::map<std::pair<Epoch, LogIndex>, Tick> closed_{
      {{Epoch{}, LogIndex{}}, Tick{}}};                      ///< By each record, and those before it.
  std::map<std::pair<Epoch, LogIndex>, Tick> owed_through_;  ///< Likewise.
  std::map<Epoch, Office> offices_;
  std::map<std::pair<Node, PlayerIndex>, std::vector<Run>> runs_;
};

}  // namespace tw::sim
