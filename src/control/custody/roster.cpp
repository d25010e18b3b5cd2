#include "control/custody/roster.h"

#include "mesh/scatter.h"

namespace tw {

Roster Roster::of(const Mesh& mesh) {
  Roster roster;
  for (const Relay& relay : mesh.listed()) {
    if (!relay.entry) roster.add(mesh.sites[relay.site].name, {relay.id, relay.name});
  }
  if (roster.members().size() < 2) roster.copies = 1;
  return roster;
}

void Roster::add(std::string_view site, Member relay) {
  auto known = std::ranges::find(sites, site, &Site::name);
  if (known == sites.end()) known = sites.insert(known, {std::string(site)});
  known->relays.push_back(std::move(relay));
}

std::vector<Roster::Member> Roster::members() const {
  std::vector<Member> all;
  for (const Site& site : sites) all.insert(all.end(), site.relays.begin(), site.relays.end());
  return all;
}

bool Roster::includes(RelayId relay) const {
  return std::ranges::any_of(
      sites, [&](const Site& site) { return std::ranges::count(site.relays, relay, &Member::id) != 0; });
}

std::uint64_t Roster::layout() const {
  std::uint64_t hash = 0;
  for (const Site& site : sites) {
    const std::uint64_t key = scatter_text(site.name);
    for (const Member& relay : site.relays) hash ^= scatter(key, static_cast<std::uint64_t>(relay.id));
  }
  return hash;
}

}  // namespace tw
