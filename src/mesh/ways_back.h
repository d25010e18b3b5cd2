#pragma once

#include "mesh/mesh.h"
#include "protocol/ticket.h"

namespace tw {

/// Joined relays may not outlast a match. These are the listed ones that a ticket which names any must add,
/// to have two that its holder can come back by. They are near, so that all a cell's matches share a few.
/// None is private. A ticket with only entry relays gets no other, even if the file lists none.
std::vector<const Relay*> ways_back(const Mesh& mesh, const Ticket& ticket);

}  // namespace tw
