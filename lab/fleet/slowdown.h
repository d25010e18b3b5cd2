// A fleet's `slow` fault, on the machine that it strikes.
#pragma once

#include <sys/types.h>

#include <thread>

#include "lab/scenario/scenario.h"

namespace tw::lab::fleet {

/// Stops its victims as a host that takes their cores would: for slices of 2 to 30 ms that add up to `share`
/// of the time, and for 60 to 140 ms about every 3 s. They run on once it is gone.
class Thief {
 public:
  /// Each victim is the leader of a process group.
  Thief(std::vector<pid_t> victims, double share, std::uint64_t seed);

 private:
  std::jthread thread_;
};

/// While it lives, a card carries only so many packets a second to and from the fleet's ports, in and out
/// together, behind a queue of 250 ms. Its other traffic passes by. It needs root, `ip` and `tc`.
class NarrowLink {
 public:
  /// Throws std::runtime_error if it cannot.
  NarrowLink(std::string card, double packets_per_s);
  ~NarrowLink();
  NarrowLink(const NarrowLink&) = delete;
  NarrowLink& operator=(const NarrowLink&) = delete;

 private:
  std::string card_;
};

}  // namespace tw::lab::fleet
