#include "spectate/tickets.h"

#include "mesh/ways_back.h"

namespace tw::spectate {
namespace {

constexpr std::size_t kSecondRelaysUpTo = 64;

}  // namespace

Ticket issue_ticket(const Mesh& mesh, const MatchId& match, watch::Grant grant,
                    std::span<const RelayId> seats) {
  Ticket ticket{.match = match,
                .player = kSpectatorPlayer,
                .key = watch::spectator_key(mesh.secret, match, grant.pass()),
                .pass = grant.pass()};
  const auto add = [&](const Relay* relay) {
    if (relay == nullptr || relay->is_private ||
        std::ranges::count(ticket.relays, relay->id, &TicketRelay::relay) != 0)
      return;
    // A client has no use for the site's name.
    ticket.relays.push_back({relay->id, {}, relay->address.plus_ports(relay->port_for(match))});
  };
  for (const RelayId seat : seats) {
    ticket.sources.push_back(number_of(seat));
    add(mesh.find(seat));
  }

  std::vector<std::vector<const Relay*>> by_site(mesh.sites.size());
  for (const Relay& relay : mesh.relays) {
    if (!relay.is_private) by_site[relay.site].push_back(&relay);
  }
  for (std::size_t choice = 0; choice < 2; ++choice) {
    for (const std::vector<const Relay*>& relays : by_site) {
      if (!relays.empty() && (choice == 0 || ticket.relays.size() < kSecondRelaysUpTo))
        add(relays[(grant.serial + choice) % relays.size()]);
    }
  }
  for (const Relay* const relay : ways_back(mesh, ticket)) add(relay);
  return ticket;
}

}  // namespace tw::spectate
