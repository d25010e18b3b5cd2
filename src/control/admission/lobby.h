// A request for a match, checked, with every site ranked for its players. And the tickets that answer it.
#pragma once

#include <string>
#include <variant>
#include <vector>

#include "control/context.h"

namespace tw::control {

struct Lobby {
  /// The spec carries this many sites: enough to find the match a good one through several failures.
  static constexpr std::size_t kSpecSitesMax = 6;

  MatchSpec spec;
  std::string game_name;
  std::uint32_t dialect = 0;
  std::uint8_t tick_rate = 0;
  std::uint16_t view_bytes = 0;
  std::vector<SiteLag> sites;  ///< All that are allowed, the lowest worst-player lag first.
  /// The best of them that has the game, even if it is down, unless its whole region is. Outside that region
  /// the match is a guest.
  std::string own_site;
  std::vector<std::string> entry_sites;
  std::string preferred_relay;  ///< At any site. The spec has it only if that is the match's home.
  bool is_captive = false;      ///< Its players are all to come in by that relay's machine.
  bool record = false;
};

/// All but its game and seed. It checks nothing, so it serves for a request that the mesh has outgrown.
Lobby lobby_of(const request::Create& request, const MeshView& view);

/// The lobby, or what is wrong with the request.
std::variant<Lobby, std::string> read_lobby(const request::Create& request, const GameList& games,
                                            const MeshView& view, Random& random);

reply::Created issue_tickets(const Lobby& lobby, const Whereabouts& born, const MeshView& view,
                             const Context& context);

/// A repeat gets the keys that were first issued, for as long as they open anything.
const Secret& secret_with(const SecretMark& mark, const MatchId& match, const Mesh& mesh);

/// Adds a relay to those that the ticket names, unless it is null or there already.
void list_in(Ticket& ticket, const Relay* relay, const Mesh& mesh);

/// After its seats, adds any better ways in for a newcomer with these round trips.
void list_detours(Ticket& ticket, std::span<const SiteTrip> trips,
                  const std::vector<std::string>& allowed_sites, RelayId leader, const MeshView& view);

/// Adds the relays that a client asks when no seat answers: those of the first seat's cell, and its
/// outsiders. Each then writes to the seats, so a stall would bring a thread hundreds of peers if every match
/// had its own.
void list_fallbacks(Ticket& ticket, const MeshView& view);
/// The listed relays in the tickets of a match that the viewer founds.
std::vector<RelayId> listed_fallbacks(const MatchId& match, const MeshView& view);

/// Names one relay on each site.
Ticket issue_ping_ticket(const MeshView& view, Random& random);

}  // namespace tw::control
