// A large mesh on bad machines, which saves results while it loses a site and many disks.
#pragma once

#include "control/results/homes.h"
#include "lab/mock_mesh/mock_mesh.h"

namespace tw::lab {

struct UpheavalFigures {
  /// For the median relay and each second, before the failure. Time is that of the logic alone.
  double datagrams = 0;
  double cpu_share = 0;

  std::size_t saved = 0;
  /// Results that were saved over ten seconds before the failure, by how many homes then held them.
  std::array<std::size_t, kHomesMax + 1> held_by{};
  std::size_t lost = 0;     ///< On no relay that is up, at the end.
  std::size_t denied = 0;   ///< Called lost, running or unknown, when they were read back.
  std::size_t delayed = 0;  ///< The first reading was unavailable.
};

UpheavalFigures go_through_upheaval(const std::vector<MockMesh::SitePlan>& plan, std::uint64_t seed,
                                    Geography geography);

}  // namespace tw::lab
