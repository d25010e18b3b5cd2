// Gives each thread of a region its own cell.
//
// A lane selects thread `lane % threads` at every relay, so any run of `threads` lanes meets each of a
// relay's threads once. A region's cells have consecutive lanes, and each relay takes one such run of them.
#pragma once

#include "mesh/cells.h"

namespace tw {

std::size_t threads_of(std::span<const Relay* const> relays);

struct CellShape {
  std::size_t sites_wanted = 0;
  std::size_t threads_max = 0;  ///< This comes first.
};

struct CellLayout {
  std::vector<Cell> cells;
  std::vector<CellRun> runs;
};

/// As many cells as can have that shape, of even sizes, with each site spread evenly over them. A relay
/// leaves its `previous` run only to make them more even.
CellLayout lay_out_cells(std::span<const Relay* const> relays, CellShape shape,
                         std::span<const CellRun> previous);

}  // namespace tw
