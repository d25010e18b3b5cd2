#include "mesh/renaming.h"

#include "mesh/scatter.h"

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

/// 0 if it has no listed relay, or one that could move with no edit of the file.
std::uint64_t print_of(const std::string& name, const Mesh& mesh) {
  const std::optional<SiteIndex> site = mesh.find_site(name);
  std::uint64_t print = 0;
  for (const Relay& relay : mesh.listed()) {
    if (relay.site != site) continue;
    if (relay.by_name) return 0;
    print = scatter(scatter(print, static_cast<std::uint64_t>(relay.id)), relay.address.port);
    for (const std::uint8_t byte : relay.address.ip) print = scatter(print, byte);
  }
  return print;
}

std::uint32_t digest_of(const Site& site) {
  return static_cast<std::uint32_t>(scatter_text(site.name));
}

void follow_one(MatchSpec& spec, std::string& name, SitePrints& prints, const Mesh& mesh) {
  if (!mesh.lists_site(name)) {
    const auto heir = std::ranges::find_if(mesh.sites, [&](const Site& site) {
      const std::uint64_t print = print_of(site.name, mesh);
      return print != 0 && (print == prints.first || print == prints.last) && !spec.allows(site.name) &&
             std::ranges::count(prints.others, digest_of(site)) == 0;
    });
    if (heir == mesh.sites.end()) return;
    for (SiteLag& lag : spec.sites) {
      if (lag.site == name) lag.site = heir->name;
    }
    if (spec.pinned_site == name) spec.pinned_site = heir->name;
    name = heir->name;
  }
  prints.last = print_of(name, mesh);
  if (prints.first == 0) prints.first = prints.last;
  // Otherwise a new site may be made of this one's relays.
  if (prints.first != prints.last) return;
  for (const Site& site : mesh.sites) {
    if (site.in_file && !spec.allows(site.name) && std::ranges::count(prints.others, digest_of(site)) == 0)
      prints.others.push_back(digest_of(site));
  }
}

}  // namespace

void follow_renaming(MatchSpec& spec, FormerMeshes former, const Mesh& mesh) {
  for (std::string& name : spec.allowed_sites) follow(name, former, mesh);
  for (SiteLag& lag : spec.sites) follow(lag.site, former, mesh);
  follow(spec.pinned_site, former, mesh);
}

void follow_prints(MatchSpec& spec, std::vector<SitePrints>& prints, FormerMeshes former, const Mesh& mesh) {
  prints.resize(spec.allowed_sites.size());
  for (std::size_t index = 0; index < prints.size(); ++index) {
    std::string& name = spec.allowed_sites[index];
    const auto lists_it = [&](const auto& before) { return before->lists_site(name); };
    // Former meshes tell more, such as that the new name was another site's.
    if (mesh.lists_site(name) || std::ranges::none_of(former, lists_it)) {
      follow_one(spec, name, prints[index], mesh);
    } else {
      prints[index] = {};
    }
  }
}

}  // namespace tw
