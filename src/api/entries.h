// The `entries` of a request that issues a player's ticket.
#pragma once

#include "api/http.h"
#include "api/json_reader.h"
#include "control/admission/entries.h"

namespace tw::api {

/// The mesh hides its seats and has no entry relay. Whoever wishes for one then gets no_entry_relay().
[[nodiscard]] bool awaits_entries(const Mesh& mesh);
HttpResponse no_entry_relay();
/// The last entry relay may go while a call is under way, when it is too late to refuse.
std::shared_ptr<const MeshView> view_for_tickets(std::shared_ptr<const MeshView> when_asked,
                                                 std::shared_ptr<const MeshView> now);

enum class Unsaid : std::uint8_t { kDirect, kNearest };

/// Nothing if the player is to reach its seats directly. Throws BadRequest.
std::optional<control::EntryWish> read_entries(const JsonObject& player, const Mesh& mesh, Unsaid unsaid,
                                               Misfit& misfit);

/// The ticket as it may be handed out. The view's mesh may be newer than the one that the wish was read with.
Ticket with_entries(Ticket ticket, const std::optional<control::EntryWish>& wish, const MeshView& view);

}  // namespace tw::api
