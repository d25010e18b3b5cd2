// Tickets that lead through entry relays, and name no other relay unless the backend did.
#pragma once

#include "mesh/cells.h"
#include "protocol/ticket.h"

namespace tw::control {

/// How a backend wants one player to come in.
struct EntryWish {
  static constexpr std::size_t kNamedMax = 4;

  /// Entry relays or their sites, the first choice first. Any other relay is used only while it leads the
  /// match.
  std::vector<std::string> named;
  std::vector<std::string> near;  ///< Sites, the nearest first.
};

[[nodiscard]] bool has_entries(const Mesh& mesh);
/// Whether some relay is private, so that every player must come through an entry relay.
[[nodiscard]] bool needs_entries(const Mesh& mesh);

/// Whether it names a relay that is not private, or a site with an entry relay.
[[nodiscard]] bool is_way_in(const Mesh& mesh, std::string_view name);

/// An entry relay at that site, one that is well if any is, or none. All the players of a match get the same,
/// so that a frame crosses the trunk once.
[[nodiscard]] Cells::WayIn entry_at(const MeshView& view, std::string_view site, const MatchId& match,
                                    RelayId seat);

/// Replaces the ticket's relays with those that were named. Then it adds entry relays until two sites have
/// one that is well, so that a player outlasts the loss of one: at the `near` sites, or else at those that
/// the ticket named, or else anywhere. A list that names only a large site is dealt its second
/// (EntrySites). The mesh must have an entry relay.
void lead_through_entries(Ticket& ticket, const EntryWish& wish, const MeshView& view);

/// The site of the first entry relay that such a ticket would name.
[[nodiscard]] std::string first_entry_site(const EntryWish& wish, const MeshView& view);

}  // namespace tw::control
