// What a large mesh costs its joined relays, at rest and while they come and go.
#pragma once

#include "lab/mock_mesh/mock_mesh.h"

namespace tw::lab {

struct ElasticFigures {
  /// For each relay and second. Time is that of the logic, without the kernel's.
  struct Costs {
    double datagrams = 0;
    double cpu_share = 0;
  };

  Costs joined_at_rest;
  Costs listed_at_rest;
  Costs joined_in_churn;  ///< One joins and one vanishes every five seconds.
  Costs listed_in_churn;
  Duration known_to_all_after{};  ///< The slowest of those joins.
};

ElasticFigures measure_elastic(std::vector<MockMesh::SitePlan> plan, Geography geography);

}  // namespace tw::lab
