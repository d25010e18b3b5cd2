#include "control/joining/messages.h"

#include <fmt/format.h>

#include "mesh/scatter.h"

namespace tw::joining {

std::optional<std::string> Member::objection_in(const Mesh& mesh) const {
  const std::optional<SiteIndex> index = mesh.find_site(site);
  if (!index) {
    std::vector<std::string> names(mesh.sites.size());
    std::ranges::transform(mesh.sites, names.begin(), &Site::name);
    return fmt::format("the mesh has no site \"{}\"; its sites are {}", site, fmt::join(names, ", "));
  }
  if (!relay.entry && !mesh.sites[*index].holds_seats)
    return fmt::format("the mesh file lists only entry relays at site \"{}\", so only those can join there",
                       site);
  if (relay.is_private && std::ranges::none_of(mesh.listed(), &Relay::entry))
    return "the mesh file lists no entry relay, so a relay needs an address that players can reach";
  return std::nullopt;
}

Relay Member::relay_in(const Mesh& mesh) const {
  Relay placed = relay;
  placed.site = mesh.find_site(site).value();
  return placed;
}

RelayId draw_id(Random& random) {
  const RelayId number{0x8000 | random() % 0x8000};
  return joined_id(number, random());
}

Terms Terms::of(const Mesh& whole) {
  Terms terms{whole};
  terms.mesh.relays.resize(whole.listed().size());
  std::erase_if(terms.mesh.sites, [](const Site& site) { return !site.in_file; });
  return terms;
}

std::uint64_t Terms::digest() const {
  return scatter_text(text_of(encode(*this)));
}

std::uint32_t Page::digest_of(RelayId id) {
  return static_cast<std::uint32_t>(scatter(static_cast<std::uint64_t>(id)));
}

}  // namespace tw::joining
