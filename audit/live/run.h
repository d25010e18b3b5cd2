// One run of the audit on real processes.
#pragma once

#include <filesystem>
#include <ostream>

#include "audit/live/network.h"

namespace audit {

struct Plan {
  uint64_t seed = 1;
  Shape shape;
  uint32_t matches = 24;  // At once.
  uint32_t episodes = 10;
  std::string program;           // The relays' program, if not the one built with the audit.
  std::string upgrade_from;      // The program that the relays begin with, if not this release's.
  bool goes_back = false;        // Then they return to it, one by one.
  uint32_t raise_to = 0;         // The mesh file's `version` once all run this release, if it is raised.
  std::filesystem::path folder;  // Must be empty or absent. Gets the mesh file, disks and logs.
};

// Mostly five near sites and three seats. Other seeds have 3 or 7 sites, five seats, two threads or far
// sites.
Shape shape_for(uint64_t seed);

// Throws if it cannot run. The seed fixes the mesh and the faults, but not how they meet the matches.
Record run(const Plan& plan, std::ostream& progress);

}  // namespace audit
