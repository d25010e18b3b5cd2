#include "control/admission/entries.h"

#include <set>

#include "control/admission/lobby.h"
#include "mesh/scatter.h"

namespace tw::control {
namespace {

const Relay* entry_at(const Mesh& mesh, std::string_view site_name, const MatchId& match) {
  const std::optional<SiteIndex> site = mesh.find_site(site_name);
  const auto draw = [&](const Relay* relay) {
    return scatter(digest_of(match), static_cast<std::uint64_t>(relay->id));
  };
  const Relay* winner = nullptr;
  for (const Relay& relay : mesh.relays) {
    if (relay.entry && relay.site == site && (winner == nullptr || draw(&relay) < draw(winner)))
      winner = &relay;
  }
  return winner;
}

}  // namespace

bool has_entries(const Mesh& mesh) {
  return std::ranges::any_of(mesh.relays, &Relay::entry);
}

bool needs_entries(const Mesh& mesh) {
  return std::ranges::any_of(mesh.relays, &Relay::is_private);
}

const Relay* find_entry(const Mesh& mesh, std::string_view name, const MatchId& match) {
  const auto named = std::ranges::find(mesh.relays, name, &Relay::name);
  return named != mesh.relays.end() && !named->is_private ? &*named : entry_at(mesh, name, match);
}

void lead_through_entries(Ticket& ticket, const EntryWish& wish, const Mesh& mesh) {
  const std::vector<TicketRelay> before = std::exchange(ticket.relays, {});
  for (const std::string& name : wish.named) list_in(ticket, find_entry(mesh, name, ticket.match), mesh);

  const auto is_entry = [&](const TicketRelay& relay) { return mesh.find(relay.relay)->entry; };
  std::set<std::string> sites;
  for (const TicketRelay& relay : ticket.relays) {
    if (is_entry(relay)) sites.insert(relay.site);
  }
  const auto consider = [&](const std::string& site) {
    if (sites.size() >= 2 || sites.contains(site)) return;
    const Relay* const entry = entry_at(mesh, site, ticket.match);
    if (entry != nullptr) sites.insert(site);
    list_in(ticket, entry, mesh);
  };
  for (const std::string& site : wish.near) consider(site);
  for (const TicketRelay& relay : before) consider(relay.site);
  for (const Site& site : mesh.sites) consider(site.name);
  // Where only one site has any, a second relay there is the next best.
  for (const Relay& relay : mesh.relays) {
    if (relay.entry && std::ranges::count_if(ticket.relays, is_entry) < 2) list_in(ticket, &relay, mesh);
  }
  for (TicketRelay& relay : ticket.relays) {
    if (is_entry(relay)) relay.site = TicketRelay::kEntry;
  }
  ticket.seat_count = static_cast<std::uint8_t>(ticket.relays.size());
  ticket.detour_count = 0;
}

std::string first_entry_site(const EntryWish& wish, const Mesh& mesh) {
  Ticket ticket;
  lead_through_entries(ticket, wish, mesh);
  const auto first = std::ranges::find(ticket.relays, TicketRelay::kEntry, &TicketRelay::site);
  return first != ticket.relays.end() ? mesh.sites[mesh.find(first->relay)->site].name : "";
}

}  // namespace tw::control
