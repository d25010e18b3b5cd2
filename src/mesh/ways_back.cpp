#include "mesh/ways_back.h"

namespace tw {

std::vector<const Relay*> ways_back(const Mesh& mesh, const Ticket& ticket) {
  constexpr std::size_t kWanted = 2;
  std::vector<const Relay*> added;
  if (std::ranges::none_of(ticket.relays, is_joined, &TicketRelay::relay)) return added;

  const bool through_entries = std::ranges::any_of(ticket.relays, &TicketRelay::is_entry);
  const auto is_of_its_kind = [&](const Relay& relay) {
    return relay.entry == through_entries && !relay.is_private;
  };
  const bool keeps_to_its_kind = std::ranges::all_of(ticket.relays, &TicketRelay::is_entry) ||
                                 std::ranges::any_of(mesh.listed(), is_of_its_kind);
  std::vector<SiteIndex> sites;
  std::vector<const Relay*> others;
  for (const Relay& relay : mesh.listed()) {
    if (std::ranges::count(ticket.relays, relay.id, &TicketRelay::relay) != 0) {
      sites.push_back(relay.site);
    } else if (keeps_to_its_kind ? is_of_its_kind(relay) : !relay.is_private) {
      others.push_back(&relay);
    }
  }
  while (sites.size() < kWanted && !others.empty()) {
    added.push_back(std::ranges::min(others, {}, [&](const Relay* relay) {
      const auto mate = std::ranges::find_if(ticket.relays, [&](const TicketRelay& named) {
        const Relay* const known = mesh.find(named.relay);
        return known != nullptr && known->site == relay->site;
      });
      return std::pair(std::ranges::count(sites, relay->site), mate);
    }));
    sites.push_back(added.back()->site);
    std::erase(others, added.back());
  }
  return added;
}

}  // namespace tw
