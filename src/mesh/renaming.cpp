#include "mesh/renaming.h"

namespace tw {
namespace {

void follow(std::string& name, const Mesh& before, const Mesh& after) {
  const std::optional<SiteIndex> old_site = before.find_site(name);
  if (!old_site || after.find_site(name)) return;
  const auto was_there = [&](const Relay& relay) {
    const Relay* const old = before.find(relay.id);
    return old != nullptr && old->site == *old_site && old->address == relay.address && !old->by_name &&
           !relay.by_name;
  };
  const auto heir = std::ranges::find_if(after.relays, was_there);
  if (heir == after.relays.end() || before.find_site(after.sites[heir->site].name)) return;
  const auto is_stranger = [&](const Relay& relay) { return relay.site == heir->site && !was_there(relay); };
  if (std::ranges::none_of(after.relays, is_stranger)) name = after.sites[heir->site].name;
}

}  // namespace

void follow_renaming(MatchSpec& spec, const Mesh& before, const Mesh& after) {
  for (std::string& name : spec.allowed_sites) follow(name, before, after);
  for (SiteLag& lag : spec.sites) follow(lag.site, before, after);
  follow(spec.pinned_site, before, after);
}

}  // namespace tw
