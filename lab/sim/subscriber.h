// The backend's reading of the feed of endings, once a world has healed.
#pragma once

#include "lab/sim/world.h"

namespace tw::sim {

/// Every match that the backend was given must be there: as its result says, or else presumed lost.
void check_feed(World& world);

}  // namespace tw::sim
