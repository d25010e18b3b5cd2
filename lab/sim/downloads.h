// A backend that downloads recordings as the API does, and replays them.
#pragma once

#include "lab/sim/world.h"

namespace tw::sim {

/// Runs the world until it has the file. Returns why not, if it cannot be had. A file that does not replay to
/// `result` is one of the world's failures.
std::optional<recording::Missing> verify_recording(
    World& world, const MatchResult& result, Node via, const std::function<void()>& once_located = [] {});

/// Once the world has concluded: a recorded match that is saved has its whole recording.
void check_recordings(World& world);

}  // namespace tw::sim
