// What each game's matches cost this relay in each role, from what its threads and its peers have measured.
#pragma once

#include <map>
#include <vector>

#include "exchange/exchange.h"

namespace tw::control {

/// Of a ten-player match whose players have come, as a share of one thread's time.
struct Cost {
  double leading = 0;
  double standing_by = 0;  ///< Without the replay that a busy relay can give up.
  double replay = 0;       ///< That part, at the most that it has been. Nil for a game whose steps are cheap.
  /// In a mean, the part of `leading` that comes of ticking over 60 times a second. More ticks are more
  /// packets, and do not make a game heavy.
  double haste = 0;

  [[nodiscard]] SeatCosts published() const;
};

/// A thread times each seat's turns, and that is the game's own part. What is left of its busy time is
/// packets, mostly in the kernel, and is shared out by players. Waits for the core are kept out of both, and
/// are added back as they are now: they come and go with the machine, and can be measured without any
/// players. Peers are told costs without them, since an heir does not inherit another machine's waits.
///
/// A price is what a match would cost a full thread. See journal/false-refusals.md.
class Costs {
 public:
  explicit Costs(std::size_t threads) : threads_(static_cast<double>(threads)) {}

  /// The part of a thread's busy time that it could not give up.
  [[nodiscard]] static double essential_busy(const report::Load& load);
  /// The part that is waiting for a core, beyond late wake-ups.
  [[nodiscard]] static double unusual_waiting(const report::Load& load);
  /// The share of its busy time in which such a thread would have its core if it had more to do.
  [[nodiscard]] static double running_share(double busy, double waiting);

  void note(const report::Load& load);
  /// `costs` are in the order of `games`.
  void hear(RelayId peer, std::span<const GameVersion> games, std::span<const SeatCosts> costs);
  /// Forgets the relays and games that have left the mesh file.
  void keep_only(const Mesh& mesh, const GameList& games);

  /// As measured here, or else by a peer, or else so dear that only a few are tried.
  [[nodiscard]] Cost of(const GameVersion& game) const;
  /// What must be free for one more to be taken. Only a match can show that a dear game has become cheap, so
  /// once its cost is in doubt this is no more than an unknown game's.
  [[nodiscard]] Cost to_try(const GameVersion& game) const;
  /// What it would cost here to lead one of the matches that `authority` leads now.
  [[nodiscard]] double to_inherit(RelayId authority, const GameVersion& game) const;
  /// For our beacons, in the order of `games`.
  [[nodiscard]] std::vector<SeatCosts> published(const GameList& games) const;

 private:
  /// Both are smoothed alike, and stand still while there is nothing to measure.
  struct Ratio {
    double time = 0;
    double seats = 0;
    std::vector<double> latest;  ///< What the last reports of some weight have shown.

    /// From one of so many threads. The report counts by its `weight`.
    void note(double more_time, double more_seats, double threads, double weight = 1);
    [[nodiscard]] bool known() const { return seats > 0; }
    [[nodiscard]] double value() const { return time / seats; }
  };
  struct GameCosts {
    Ratio leading;
    Ratio standing_by;
    Ratio replay;
    double most_replay = 0;
    double brief = 0;     ///< Its turns in matches that ended too soon to be timed. 0 if there has been none.
    double peak = 0;      ///< The most that leading has lately cost, packets and waits included.
    bool played = false;  ///< `leading` comes from matches that had players.
    /// For how much longer `leading` is believed unless it is measured again.
    double trust_s = 0;
    std::map<RelayId, SeatCosts> peers;
    RelayId cheapest_peer = kNoRelay;
    SeatCosts least_of_peers;

    /// It is dear, and has gone unmeasured for as long as it was seen to be so.
    [[nodiscard]] bool is_doubted() const { return leading.known() && trust_s <= 0; }
    [[nodiscard]] bool is_measured() const { return leading.known() && !is_doubted(); }
  };

  void note_leading(GameCosts& costs, const report::GameLoad::Role& led, double running) const;
  [[nodiscard]] bool is_dear(const GameCosts& costs) const;
  [[nodiscard]] bool is_well_measured() const;
  [[nodiscard]] double packets() const;
  [[nodiscard]] Cost cost_of(const GameCosts& game) const;

  double threads_;
  std::map<GameVersion, GameCosts> games_;
  Ratio packets_;
  double running_ = 1;  ///< The share of their busy time in which the threads have lately had their cores.
  double mean_busy_ = 0;
};

}  // namespace tw::control
