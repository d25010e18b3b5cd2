// Strikes a world with faults drawn at random. Each storm has its own mix of kinds, most of them left out,
// so that over many seeds every few kinds get to pile up undiluted.
#pragma once

#include "lab/sim/faults.h"

namespace tw::sim {

class Storm {
 public:
  explicit Storm(World& world);

  /// One fault to a relay, of a kind that a match is promised to ride out within a second.
  void strike_once();
  /// Until `end`: at random times, and just after births, elections, changes of seats and endings.
  void rage_until(Instant end);

 private:
  struct Kind {
    double weight = 0;
    void (Storm::*strike)(Node) = nullptr;
  };

  void strike(Node relay);
  void keep_striking(Duration mean_gap);
  void consider(Node relay, const Report& report);
  Node draw_relay();
  Player& draw_player();
  Duration draw_span(bool may_last);
  fault::Way draw_way() { return static_cast<fault::Way>(dice_.below(3)); }

  void crash(Node relay);
  void drain(Node relay) { fault::drain(world_, relay, draw_span(true)); }
  void pause(Node relay) { fault::pause(world_, relay, draw_span(false)); }
  void pause_inside(Node relay) { fault::pause_inside(world_, relay, draw_span(false), dice_.chance(0.5)); }
  void isolate(Node relay);
  void pause_unheard(Node relay);
  void cut(Node relay);
  void partition(Node relay);
  void degrade(Node node);
  void throttle(Node relay);
  void strain(Node relay);
  void starve(Node relay);
  void retire_site(Node relay) { fault::retire_site(world_, relay, draw_span(true)); }
  void upset_clock(Node relay);
  void upset_disk(Node relay);
  void upset_player(Node relay);
  void end_match(Node relay);

  World& world_;
  lab::Dice& dice_;
  std::vector<Kind> kinds_;
  double lasting_share_;
  double ambush_share_;
  Instant end_ = kLongAgo;
  unsigned strikes_left_;
};

}  // namespace tw::sim
