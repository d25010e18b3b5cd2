// The backend's orders to one match. Each is repeated, through any relay, until its outcome is known.
#pragma once

#include <deque>
#include <functional>

#include "lab/history/history.h"
#include "lab/sim/world.h"

namespace tw::sim {

class Orders {
 public:
  /// A backend that `insists` repeats each at a short period, however many copies are open.
  Orders(World& world, const MatchId& match, bool insists)
      : world_(world), match_(match), insists_(insists) {}

  /// Gives so many commands, at random times from now on.
  void give(unsigned count);
  /// Asks for any open place of that team. `seat` gets the first ticket that comes of it.
  void fill(std::uint8_t team, std::vector<SiteTrip> trips, std::function<void(const Ticket&)> seat);
  /// Gives no more.
  void stop() { left_ = 0; }

  [[nodiscard]] bool all_answered() const;
  /// Those that were applied, or may have been.
  [[nodiscard]] std::vector<history::Ordered> history() const;
  /// It must name those whose fills were applied, and no other newcomer.
  void check(const MatchResult& result) const;

 private:
  struct Given {
    BackendOrder order;
    Instant at;
    std::optional<Tick> tick{};  ///< 0 if it was refused.
    std::optional<PlayerIndex> filled{};
    std::function<void(const Ticket&)> seat{};
  };

  void give_next();
  void repeat(Given& given);
  void hear(Given& given, Tick tick);
  void hear_of_place(Given& given, const reply::Applied& applied);

  World& world_;
  MatchId match_;
  bool insists_;
  unsigned left_ = 0;
  std::deque<Given> given_;
};

}  // namespace tw::sim
