#include "mesh/renaming.h"

namespace tw {
namespace {

bool was_at(const std::string& site, const Mesh& before, const Relay& relay) {
  const Relay* const old = before.find(relay.id);
  return old != nullptr && before.sites[old->site].name == site && old->address == relay.address &&
         !old->by_name && !relay.by_name;
}

void follow(std::string& name, FormerMeshes former, const Mesh& mesh) {
  if (mesh.lists_site(name)) return;
  const auto last = std::find_if(former.rbegin(), former.rend(),
                                 [&](const auto& before) { return before->lists_site(name); });
  if (last == former.rend()) return;
  const auto heir =
      std::ranges::find_if(mesh.relays, [&](const Relay& relay) { return was_at(name, **last, relay); });
  if (heir == mesh.relays.end()) return;
  const std::string& new_name = mesh.sites[heir->site].name;
  const auto had_all_its_relays = [&](const auto& before) {
    return !before->find_site(new_name) && std::ranges::all_of(mesh.relays, [&](const Relay& relay) {
      return relay.site != heir->site || was_at(name, *before, relay);
    });
  };
  if (std::ranges::any_of(former, had_all_its_relays)) name = new_name;
}

}  // namespace

void follow_renaming(MatchSpec& spec, FormerMeshes former, const Mesh& mesh) {
  for (std::string& name : spec.allowed_sites) follow(name, former, mesh);
  for (SiteLag& lag : spec.sites) follow(lag.site, former, mesh);
  follow(spec.pinned_site, former, mesh);
}

}  // namespace tw
