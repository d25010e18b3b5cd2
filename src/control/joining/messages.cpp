#include "control/joining/messages.h"

#include <fmt/format.h>

#include "base/loopback.h"
#include "mesh/scatter.h"

namespace tw::joining {

Member Member::of(const Relay& relay, const Mesh& mesh) {
  Member member{relay, mesh.sites[relay.site].name};
  for (const Relay& listed : mesh.listed()) {
    if (listed.site == relay.site && member.neighbours.size() < kNeighboursMax)
      member.neighbours.push_back(listed.id);
  }
  return member;
}

bool Member::has_lost_its_name_in(const Mesh& mesh) const {
  bool one_is_elsewhere = false;
  for (const RelayId id : neighbours) {
    const Relay* const neighbour = mesh.find(id);
    if (neighbour == nullptr) continue;
    if (mesh.sites[neighbour->site].name == site) return false;
    one_is_elsewhere = true;
  }
  return one_is_elsewhere && mesh.lists_site(site);
}

std::optional<std::string> Member::objection_in(const Mesh& mesh) const {
  const std::optional<SiteIndex> index = mesh.find_site(site);
  if (!index) {
    std::vector<std::string> names(mesh.sites.size());
    std::ranges::transform(mesh.sites, names.begin(), &Site::name);
    return fmt::format("the mesh has no site \"{}\"; its sites are {}", site, fmt::join(names, ", "));
  }
  if (has_lost_its_name_in(mesh))
    return fmt::format("the relays that site \"{}\" had are now at another, and others have its name", site);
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

Mesh listed_part_of(Mesh whole) {
  whole.relays.resize(whole.listed().size());
  std::erase_if(whole.sites, [](const Site& site) { return !site.in_file; });
  return whole;
}

Terms Terms::of(const Mesh& whole) {
  Terms terms{listed_part_of(whole), name_of_secret(whole.secret)};
  if (whole.other_secret) terms.other_secret_name = name_of_secret(*whole.other_secret);
  terms.mesh.told_public_key = whole.public_key();
  terms.mesh.signing_key = terms.mesh.secret = {};
  terms.mesh.other_secret.reset();
  return terms;
}

Secret Terms::statement(std::uint64_t challenge) const {
  return derive({}, "terms", challenge, *this);
}

void Terms::correct_loopback(const Address& asked) {
  if (is_loopback(asked)) return;
  for (Relay& relay : mesh.relays) {
    if (!is_loopback(relay.trunk_address)) continue;
    if (relay.address.ip == relay.trunk_address.ip) relay.address.ip = asked.ip;
    relay.trunk_address.ip = asked.ip;
  }
}

bool Terms::names(const Secret& secret) const {
  const Secret name = name_of_secret(secret);
  return name == secret_name || name == other_secret_name;
}

bool Terms::fill_in(std::span<const Secret> held) {
  const auto find = [&](const std::optional<Secret>& name) {
    const auto found =
        std::ranges::find_if(held, [&](const Secret& each) { return name_of_secret(each) == name; });
    return found != held.end() ? std::optional(*found) : std::nullopt;
  };
  const std::optional<Secret> first = find(secret_name);
  const std::optional<Secret> other = find(other_secret_name);
  mesh.secret = first ? *first : other.value();
  mesh.other_secret = first ? other : std::nullopt;
  return first && (other || !other_secret_name);
}

std::uint64_t Terms::digest() const {
  return scatter_text(text_of(encode(*this)));
}

std::uint32_t Page::digest_of(RelayId id) {
  return static_cast<std::uint32_t>(scatter(static_cast<std::uint64_t>(id)));
}

}  // namespace tw::joining
