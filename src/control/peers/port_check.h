// Finds the threads of this relay that other relays cannot reach or hear, as behind a firewall.
//
// Probes ask neighbours to call a thread that no relay has answered for a while. The call comes from
// their control port, so it is no answer in a flow that the thread itself has opened.
#pragma once

#include <map>
#include <vector>

#include "mesh/mesh.h"

namespace tw::control {

class PortCheck {
 public:
  void note(PortIndex port, bool is_quiet) {
    if (is_quiet) {
      rounds_.try_emplace(port, 0);
    } else {
      rounds_.erase(port);
    }
  }
  /// A relay that answers has been asked to greet them.
  void note_round() {
    for (auto& [port, rounds] : rounds_) rounds = std::min(rounds + 1, kRoundsToClose);
  }

  [[nodiscard]] std::vector<PortIndex> quiet() const { return unheard_for(0); }
  [[nodiscard]] std::vector<PortIndex> closed() const { return unheard_for(kRoundsToClose); }

 private:
  static constexpr int kRoundsToClose = 20;

  [[nodiscard]] std::vector<PortIndex> unheard_for(int least) const {
    std::vector<PortIndex> ports;
    for (const auto& [port, rounds] : rounds_) {
      if (rounds >= least) ports.push_back(port);
    }
    return ports;
  }

  std::map<PortIndex, int> rounds_;
};

}  // namespace tw::control
