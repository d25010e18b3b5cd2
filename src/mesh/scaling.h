// How many joined relays a site should have, for an autoscaler.
#pragma once

#include "mesh/mesh.h"

namespace tw {

struct SiteScale {
  std::uint32_t joined_threads = 0;  ///< Of those that hold seats, are up and are not draining.
  std::uint32_t threads_wanted = 0;  ///< What that should be.
  RelayId cheapest_to_stop = kNoRelay;
};

SiteScale scale_of(const MeshView& view, SiteIndex site);

}  // namespace tw
