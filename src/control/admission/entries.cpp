#include "control/admission/entries.h"

#include <set>

#include "control/admission/entry_sites.h"
#include "control/admission/lobby.h"
#include "mesh/ways_back.h"

namespace tw::control {
namespace {

const Relay* public_relay(const Mesh& mesh, std::string_view name) {
  const auto named = std::ranges::find(mesh.relays, name, &Relay::name);
  return named != mesh.relays.end() && !named->is_private ? &*named : nullptr;
}

void list_way_in(Ticket& ticket, const Relay* relay, RelayId seat, const MeshView& view) {
  const std::size_t listed = ticket.relays.size();
  list_in(ticket, relay, *view.mesh);
  if (ticket.relays.size() == listed || !relay->entry) return;
  const std::vector<Cells::WayIn> ways = view.cells->entries(relay->site, ticket.match, seat);
  ticket.relays.back().address = std::ranges::find(ways, relay, &Cells::WayIn::relay)->address;
}

}  // namespace

bool has_entries(const Mesh& mesh) {
  return std::ranges::any_of(mesh.relays, &Relay::entry);
}

bool needs_entries(const Mesh& mesh) {
  return std::ranges::any_of(mesh.relays, &Relay::is_private);
}

bool is_way_in(const Mesh& mesh, std::string_view name) {
  const Site* const site = mesh.site_labelled(name);
  return public_relay(mesh, name) != nullptr || std::ranges::any_of(mesh.relays, [&](const Relay& relay) {
           return relay.entry && &mesh.sites[relay.site] == site;
         });
}

Cells::WayIn entry_at(const MeshView& view, std::string_view site, const MatchId& match, RelayId seat) {
  const std::optional<SiteIndex> index = view.mesh->find_site(site);
  if (!index) return {};
  const std::vector<Cells::WayIn> ways = view.cells->entries(*index, match, seat);
  const auto is_well = [&](const Cells::WayIn& way) {
    return std::pair(view.of(*way.relay).well(), !view.of(*way.relay).load.is_ailing());
  };
  return ways.empty() ? Cells::WayIn{} : std::ranges::max(ways, {}, is_well);
}

void lead_through_entries(Ticket& ticket, const EntryWish& wish, const MeshView& view) {
  const Mesh& mesh = *view.mesh;
  const std::vector<TicketRelay> before = std::exchange(ticket.relays, {});
  const RelayId seat = before.empty() ? kNoRelay : before.front().relay;
  const auto list = [&](const Relay* relay) { list_way_in(ticket, relay, seat, view); };
  for (const std::string& name : wish.named) {
    if (const Relay* const named = public_relay(mesh, name)) {
      list(named);
    } else if (const Site* const site = mesh.site_labelled(name)) {
      list(entry_at(view, site->name, ticket.match, seat).relay);
    }
  }

  const auto is_entry = [&](const TicketRelay& relay) { return mesh.find(relay.relay)->entry; };
  // If too few are well, the ticket may outlast the others' trouble.
  for (const bool must_be_well : {true, false}) {
    const auto will_do = [&](const Relay& relay) {
      return relay.entry && (!must_be_well || (view.of(relay).well() && !view.of(relay).load.is_ailing()));
    };
    const auto counts = [&](const TicketRelay& relay) { return will_do(*mesh.find(relay.relay)); };
    std::set<std::string> sites;
    for (const TicketRelay& relay : ticket.relays) {
      if (counts(relay)) sites.insert(mesh.sites[mesh.find(relay.relay)->site].name);
    }
    const auto consider = [&](const std::string& site) {
      if (sites.size() >= 2 || sites.contains(site)) return;
      const Relay* const entry = entry_at(view, site, ticket.match, seat).relay;
      if (entry == nullptr || !will_do(*entry)) return;
      sites.insert(site);
      list(entry);
    };
    if (!wish.named.empty() && sites.size() == 1) {
      if (const auto heir = EntrySites(view).dealt_to(*mesh.find_site(*sites.begin()), ticket.match))
        consider(mesh.sites[*heir].name);
    }
    for (const std::string& site : wish.near) consider(site);
    for (const TicketRelay& relay : before) {
      if (const Site* const site = mesh.site_labelled(relay.site)) consider(site->name);
    }
    for (const Site& site : mesh.sites) consider(site.name);
    // Where only one site has any, a second relay there is the next best.
    for (const Relay& relay : mesh.relays) {
      if (will_do(relay) && std::ranges::count_if(ticket.relays, counts) < 2) list(&relay);
    }
  }
  for (TicketRelay& relay : ticket.relays) {
    if (is_entry(relay)) relay.site = TicketRelay::kEntry;
  }
  ticket.seat_count = static_cast<std::uint8_t>(ticket.relays.size());
  ticket.detour_count = 0;
  for (const Relay* const relay : ways_back(mesh, ticket)) list(relay);
}

std::string first_entry_site(const EntryWish& wish, const MeshView& view) {
  const Mesh& mesh = *view.mesh;
  Ticket ticket;
  lead_through_entries(ticket, wish, view);
  const auto first = std::ranges::find(ticket.relays, TicketRelay::kEntry, &TicketRelay::site);
  return first != ticket.relays.end() ? mesh.sites[mesh.find(first->relay)->site].name : "";
}

}  // namespace tw::control
