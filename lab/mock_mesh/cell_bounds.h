// Measures a mock mesh's matches against the bounds that cells are to keep.
#pragma once

#include "lab/mock_mesh/mock_mesh.h"

namespace tw::lab {

struct CellBounds {
  /// Keeps the worst of all its calls. It goes by where the seats are, and knows nothing of cells.
  void measure(MockMesh& world);

  std::size_t peers = 0;  ///< That one thread leads for, or stands by for.
  /// A thread's standbys, over the most that any would need to hold near it, were they spread ideally.
  double standbys_ratio = 0;
  std::string most_peers_at;
  std::string most_standbys_at;
  /// From the authority, on average over the matches.
  double nearest_standby_ms = 0;
  double farthest_standby_ms = 0;
  /// From the city that a match's reference names, beyond the nearest site that is up. Also on average.
  double regret_ms = 0;
  double far_flung_share = 0;
};

/// The matches that have no seat on a thread which shares a cell with some relays.
class Bystanders {
 public:
  Bystanders(MockMesh& world, std::span<const RelayId> struck);

  [[nodiscard]] std::size_t size() const { return epochs_.size(); }
  /// How many have since been lost, taken over or handed off.
  [[nodiscard]] std::size_t moved() const;

 private:
  MockMesh& world_;
  std::map<MatchId, Epoch> epochs_;
};

}  // namespace tw::lab
