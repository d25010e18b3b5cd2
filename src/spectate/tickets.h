#pragma once

#include "mesh/mesh.h"
#include "protocol/spectating.h"
#include "protocol/ticket.h"

namespace tw::spectate {

/// Names the seats, one relay of each site, and a second of each while the ticket stays small. Which ones
/// depends on the grant's serial, so that a crowd spreads over a site. Any relay can check the ticket, so it
/// needs no record anywhere.
Ticket issue_ticket(const Mesh& mesh, const MatchId& match, watch::Grant grant,
                    std::span<const RelayId> seats);

}  // namespace tw::spectate
