#pragma once

#include <deque>

#include "control/results/homes.h"
#include "lab/fleet/doors.h"
#include "lab/trial/backend.h"

namespace tw::lab::fleet {

/// Gathers what will explain a match that ends without a result. A lost match's seats can no longer be asked
/// for, so it looks each running one up now and then.
class Inquest {
 public:
  /// All must outlive it.
  Inquest(const MeshFile& mesh, Backend& backend, Doors& doors)
      : mesh_(mesh), homes_(mesh.mesh()), backend_(backend), doors_(doors) {}

  /// `created` only ever grows.
  void follow(const std::vector<MatchId>& created, Instant now);
  /// Adds the homes and the last seats, and asks several relays once more. It must stay where it is until
  /// done().
  void hold(Unsaved& unsaved);
  [[nodiscard]] bool done() const { return calls_open_ == 0; }

 private:
  void look_up(const MatchId& match);

  const MeshFile& mesh_;
  Homes homes_;
  Backend& backend_;
  Doors& doors_;
  std::size_t followed_ = 0;
  std::deque<std::pair<Instant, MatchId>> due_;
  std::unordered_map<MatchId, std::vector<std::string>> seats_;
  std::size_t calls_open_ = 0;
};

}  // namespace tw::lab::fleet
