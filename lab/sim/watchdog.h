// Sees to it that a match is played whenever it can be: while a majority of its seats can talk to each
// other and one of them to a player, that player must get confirmed ticks and have inputs applied.
#pragma once

#include "lab/sim/roll.h"

namespace tw::sim {

class Fixture;
class World;

class Watchdog {
 public:
  /// After one fault, with a whole group: promise 5.
  static constexpr Duration kResumeMax = 1s;
  /// After any series of faults. Leases may have doubled, and a client may have to find the match anew.
  static constexpr Duration kRecoveryMax = 5s;

  Watchdog(World& world, Fixture& fixture);

  /// A majority of the seats still exist, however long they have been apart.
  [[nodiscard]] bool group_survives() const;
  /// Of some player, as of the last look.
  [[nodiscard]] bool expects_play() const {
    return std::ranges::any_of(could_play_since_, [](Instant since) { return since != kNever; });
  }

  /// A relay that has drained must not take with it a vote that the match needs.
  void see_off(const Machine& relay) const;

 private:
  /// A wait that has been reported, and goes on.
  struct Overdue {
    Instant since;
    std::string_view rule;
    std::size_t line = 0;
  };

  void look();
  void look_at(std::size_t index, bool is_served);
  /// Whether some majority can talk among itself, and one of it to the node `also`.
  [[nodiscard]] bool majority_can_talk(std::optional<Node> also) const;
  /// Those that work, and that the player's node, if there is one, can talk to.
  [[nodiscard]] NodeSet relays_open_to(std::optional<Node> player) const;
  [[nodiscard]] bool reaches_a_majority(std::size_t index) const;
  [[nodiscard]] bool is_fit_for_promise() const;

  World& world_;
  Fixture& fixture_;
  std::vector<Instant> could_play_since_;        ///< By player. kNever if it cannot.
  std::vector<bool> must_resume_;                ///< By player: it was playing when the lone fault struck.
  std::vector<std::optional<Overdue>> overdue_;  ///< By player.
  std::optional<Instant> lone_fault_;
  bool was_fit_ = false;
};

}  // namespace tw::sim
