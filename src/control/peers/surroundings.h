// What a relay works out about its own place in the mesh.
#pragma once

#include "control/messages.h"

namespace tw::control {

/// The relays of our cells and the next few of our own site. Then one from each of the nearest sites, and
/// round again if there are few. Each relay of a site starts from its own position, so that every relay is
/// somebody's neighbour.
std::vector<RelayId> choose_neighbours(const MeshView& view);

/// For an entry relay, the others at its own site and at those of its neighbours.
std::vector<RelayId> fellow_entries(const MeshView& view, std::span<const RelayId> neighbours);

/// The other relays of our machine, as their site and address show.
std::vector<RelayId> housemates(const MeshView& view);

/// The least round trip to each other site that has been measured.
std::vector<Distance> distances_from_here(const MeshView& view);

}  // namespace tw::control
