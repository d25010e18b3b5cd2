// Takes the figures of one phase from relays' reports and players' experience.
#pragma once

#include "lab/house/house.h"
#include "lab/sim/world.h"

namespace tw::house {

class Meter {
 public:
  /// It takes the world's `on_report`.
  explicit Meter(sim::World& world);

  /// Runs the world for `span`.
  Phase measure(Duration span, std::optional<sim::Node> struck = {});
  /// The running relay that leads most matches.
  [[nodiscard]] sim::Node busiest() const;

 private:
  struct Count {
    double ticks = 0;
    double late = 0;
    double busy = 0;
    double reports = 0;
  };

  void hear(sim::Node relay, const report::Load& load);
  void hear(sim::Node relay, const report::Activity& line);
  void look(Instant began);
  [[nodiscard]] double late_share() const;
  [[nodiscard]] unsigned struck_seats() const;

  sim::World& world_;
  std::map<sim::Node, report::Load> last_;
  // Of the phase.
  std::optional<sim::Node> struck_;
  std::map<sim::Node, Count> counts_;
  std::map<MatchId, unsigned> moves_;
  Phase phase_;
};

}  // namespace tw::house
