#include "control/joining/messages.h"

#include <fmt/format.h>

#include "base/loopback.h"
#include "mesh/scatter.h"

namespace tw::joining {
namespace {

std::string no_such_site(std::string_view label, const Mesh& mesh) {
  std::vector<std::string> labels(mesh.sites.size());
  std::ranges::transform(mesh.sites, labels.begin(), &Site::label);
  return fmt::format("the mesh has no site \"{}\"; its sites are {}", label, fmt::join(labels, ", "));
}

}  // namespace

Member Member::of(const Relay& relay, const Mesh& mesh) {
  return {relay, mesh.sites[relay.site].name, mesh.sites[relay.site].own_label};
}

std::optional<std::string> Member::apply_to(const Mesh& mesh) {
  const Site* const named = mesh.site_labelled(site);
  if (named == nullptr) return no_such_site(site, mesh);
  site = named->name;
  return objection_in(mesh);
}

std::optional<std::string> Member::objection_in(const Mesh& mesh) const {
  const std::optional<SiteIndex> index = mesh.find_site(site);
  if (!index) {
    const std::string label = site_label.value_or(site);
    if (mesh.site_labelled(label) == nullptr) return no_such_site(label, mesh);
    return fmt::format("the site that it joined has gone, and \"{}\" is now the name of another", label);
  }
  if (!relay.entry && !mesh.sites[*index].holds_seats)
    return fmt::format("the mesh file lists only entry relays at site \"{}\", so only those can join there",
                       mesh.sites[*index].label());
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
