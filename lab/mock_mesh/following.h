// A backend that follows the feed of endings on a mock mesh, while the site of the keeper that it reads
// fails.
#pragma once

#include "lab/mock_mesh/mock_mesh.h"

namespace tw::lab {

struct FollowingFigures {
  std::size_t saved = 0;
  std::size_t missed = 0;
  std::size_t repeated = 0;
  Duration delay_p50{};  ///< From the end of a match to the backend's reading of it.
  Duration delay_max{};
  /// Of one keeper, before the failure. Time is that of the logic, without the kernel's or the disk's.
  double keeper_bytes_per_s = 0;
  double keeper_cpu_share = 0;
};

FollowingFigures follow_feed(const std::vector<MockMesh::SitePlan>& plan, std::size_t results_per_s,
                             Geography geography);

}  // namespace tw::lab
