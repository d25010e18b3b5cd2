#pragma once

#include <span>

#include "mesh/mesh.h"
#include "protocol/ticket.h"

namespace tw::api {

/// Adds the mesh's gateways: those at the sites in `near`, or else nearest to the ticket's first relay. A
/// ping ticket gets one at every site.
Ticket with_gateways(Ticket ticket, const MeshView& view, std::span<const std::string> near = {});

/// Of a ping ticket's relays, and of its gateways, leaves only those of entry relays, if there are any.
void keep_to_entries(Ticket& ping, const Mesh& mesh);

}  // namespace tw::api
