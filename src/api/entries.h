// The `entries` of a request that issues a player's ticket.
#pragma once

#include "api/json_reader.h"
#include "control/admission/entries.h"

namespace tw::api {

enum class Unsaid : std::uint8_t { kDirect, kNearest };

/// Nothing if the player is to reach its seats directly. Throws BadRequest.
std::optional<control::EntryWish> read_entries(const JsonObject& player, const Mesh& mesh, Unsaid unsaid,
                                               Misfit& misfit);

/// The ticket as it may be handed out. The view's mesh may be newer than the one that the wish was read with.
Ticket with_entries(Ticket ticket, const std::optional<control::EntryWish>& wish, const MeshView& view);

}  // namespace tw::api
