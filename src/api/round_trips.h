// A player's `rtt_ms`.
#pragma once

#include <set>

#include "api/json_reader.h"
#include "mesh/player_trips.h"

namespace tw::api {

/// Throws BadRequest. It is a misfit unless it names a site of the mesh. Other names are added to
/// `ignored_sites`.
MeasuredTrips read_round_trips(const JsonObject& player, const Mesh& mesh,
                               std::set<std::string>& ignored_sites, Misfit& misfit);

std::vector<std::string> nearest_first(const MeasuredTrips& round_trips);

}  // namespace tw::api
