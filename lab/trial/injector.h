#pragma once

#include <ostream>

#include "lab/mesh/rig.h"
#include "lab/trial/matchmaker.h"

namespace tw::lab {

/// Starts and undoes a scenario's faults on time, and keeps the list of what it did.
class Injector {
 public:
  Injector(Circumstances& circumstances, Rig& rig, Matchmaker& matchmaker, std::ostream& log);

  void poll(Instant now);
  /// Undoes, ahead of its time, every fault that is not for good.
  void relent(Instant now);

 private:
  /// One direction of a trunk, on which a fault in force should let nothing more through.
  struct Silence {
    const Fault* fault;
    RelayNumber sender;
    RelayNumber receiver;
  };

  void expect_silence(const Strike& strike);
  void listen();
  void start(const Fault& fault, Instant now);
  void undo(Strike& strike, Instant now);
  std::vector<RelayNumber> choose(const Target& target, const std::vector<RelayNumber>& avoid);
  void watch_closely(Instant now);
  void announce(const Strike& strike, Instant now, std::string_view what);

  Circumstances& around_;
  const Scenario& scenario_;
  Rig& rig_;
  Matchmaker& matchmaker_;
  std::ostream& log_;
  Dice dice_;
  std::vector<Silence> silences_;
  std::size_t next_ = 0;
  Instant next_close_look_;
  bool timed_ = false;
};

}  // namespace tw::lab
