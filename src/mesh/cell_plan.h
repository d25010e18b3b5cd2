// Plans the cells of a whole mesh: lays out each region's, and has those that lack sites borrow threads.
#pragma once

#include "mesh/cells.h"

namespace tw {

struct CellPlan {
  std::vector<Cell> cells;
  std::vector<CellRun> runs;
  std::vector<std::size_t> cells_near;  ///< By site: how many its region has, or the nearest.
  std::vector<std::size_t> regions;     ///< By site, for those that hold seats.
};

CellPlan plan_cells(const Mesh& mesh, const SiteDistances& distances, std::span<const CellRun> previous);

}  // namespace tw
