// One match, as the studio's backend runs it: asked for, handed to players, ended, and read back.
#pragma once

#include "lab/history/history.h"
#include "lab/sim/orders.h"
#include "lab/sim/watchdog.h"
#include "lab/sim/world.h"

namespace tw::sim {

class Fixture {
 public:
  Fixture(World& world, MatchPlan plan);

  [[nodiscard]] const MatchPlan& plan() const { return plan_; }
  [[nodiscard]] bool is_created() const { return auditor_.has_value(); }
  /// These need it to be created.
  [[nodiscard]] const MatchId& id() const { return history_.match; }
  [[nodiscard]] Auditor& auditor() { return auditor_.value(); }
  [[nodiscard]] const Watchdog& watchdog() const { return watchdog_.value(); }
  [[nodiscard]] const Roll& roll() const { return world_.roll(id()); }
  [[nodiscard]] Node authority() const { return node_of(roll().newest().seats.at(0)); }
  /// The relays that a player's ticket names.
  [[nodiscard]] NodeSet ways_in(std::size_t player) const { return ways_in_.at(player); }

  /// Asks any relay to end it, until the result is saved.
  void end() { ending_ = true; }
  [[nodiscard]] bool is_ending() const { return ending_; }
  /// As the API last gave it.
  [[nodiscard]] const std::optional<MatchResult>& result() const { return result_; }

  /// Nothing more is owed: the result is read back and its players and orders are answered, or it is beyond
  /// saving.
  [[nodiscard]] bool is_settled() const;
  /// Says what is still owed, and checks the history as a trial would.
  void conclude();

  /// Checked with the players' diaries.
  [[nodiscard]] std::vector<history::Watching>& spectators() { return history_.spectators; }

  std::vector<std::unique_ptr<Player>> players;
  std::size_t repeats_answered = 0;  ///< Of its creation.

 private:
  Machine& any_machine();
  [[nodiscard]] std::vector<SiteTrip> trips_of(const Entrant& entrant) const;
  void request();
  void hand_out(const reply::Created& created);
  void seat(Ticket ticket);
  void follow_up();
  void record(Instant asked, const Reply& reply);
  [[nodiscard]] bool owes_result() const;
  [[nodiscard]] bool owes_answers() const;
  [[nodiscard]] std::optional<std::size_t> player_left_waiting() const;

  World& world_;
  MatchPlan plan_;
  history::MatchHistory history_;
  std::optional<Auditor> auditor_;
  std::optional<Watchdog> watchdog_;
  std::optional<Orders> orders_;
  std::vector<NodeSet> ways_in_;
  std::optional<MatchResult> result_;
  bool ending_ = false;
  bool ever_saved_ = false;
};

}  // namespace tw::sim
