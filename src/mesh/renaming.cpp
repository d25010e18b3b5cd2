#include "mesh/renaming.h"

#include "mesh/scatter.h"

namespace tw {
namespace {

bool was_at(const std::string& site, const Mesh& before, const Relay& relay) {
  const Relay* const old = before.find(relay.id);
  return old != nullptr && before.sites[old->site].name == site && old->address == relay.address &&
         !old->by_name && !relay.by_name;
}

std::uint32_t digest_of(const Site& site) {
  return static_cast<std::uint32_t>(scatter_text(site.name));
}

bool is_at(RelayId id, const Site& site, const Mesh& mesh) {
  const Relay* const relay = mesh.find(id);
  return relay != nullptr && mesh.sites[relay->site].name == site.name;
}

RelayId first_listed_at(const Site& site, const Mesh& mesh) {
  const auto relay = std::ranges::find(mesh.listed(), mesh.find_site(site.name), &Relay::site);
  return relay != mesh.listed().end() ? relay->id : kNoRelay;
}

/// A site that another is renamed to, a relay at a time, only gains relays. One that has lost any, or began
/// with none, is a site of its own.
bool was_another(const Site& site, const SitePrints& prints, const Mesh& mesh) {
  const auto other = std::ranges::find(prints.others, digest_of(site), &SitePrints::Other::name);
  return other != prints.others.end() && (other->has_lost_one || !is_at(other->relay, site, mesh));
}

bool was_another(const Site& site, const Mesh& before, const Mesh& mesh) {
  const std::optional<SiteIndex> index = before.find_site(site.name);
  return std::ranges::any_of(before.listed(), [&](const Relay& relay) {
    return relay.site == index && !is_at(relay.id, site, mesh);
  });
}

void follow(std::string& name, const SitePrints& prints, FormerMeshes former, const Mesh& mesh) {
  if (mesh.lists_site(name)) return;
  const auto last = std::find_if(former.rbegin(), former.rend(),
                                 [&](const auto& before) { return before->lists_site(name); });
  if (last == former.rend()) return;
  const auto heir =
      std::ranges::find_if(mesh.relays, [&](const Relay& relay) { return was_at(name, **last, relay); });
  if (heir == mesh.relays.end()) return;
  const Site& site = mesh.sites[heir->site];
  const auto had_all_its_relays = [&](const auto& before) {
    return !before->find_site(site.name) && std::ranges::all_of(mesh.relays, [&](const Relay& relay) {
      return relay.site != heir->site || was_at(name, *before, relay);
    });
  };
  const auto since = std::find_if(former.rbegin(), former.rend(), had_all_its_relays);
  const auto knew_another = [&](const auto& before) { return was_another(site, *before, mesh); };
  if (since != former.rend() && std::none_of(former.rbegin(), since, knew_another) &&
      !was_another(site, prints, mesh))
    name = site.name;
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

/// Its name is then free. But a file that lacks its relay too may be from before it was added.
bool is_renamed(const SitePrints::Other& other, const MatchSpec& spec, const Mesh& mesh) {
  const Relay* const relay = mesh.find(other.relay);
  return relay != nullptr && !spec.allows(mesh.sites[relay->site].name) &&
         std::ranges::count(mesh.sites, other.name, digest_of) == 0;
}

void note_others(const MatchSpec& spec, std::vector<SitePrints::Other>& others, const Mesh& mesh) {
  for (const Site& site : mesh.sites) {
    if (!site.in_file) continue;
    const auto other = std::ranges::find(others, digest_of(site), &SitePrints::Other::name);
    if (spec.allows(site.name)) {
      if (other != others.end()) others.erase(other);
    } else if (other == others.end()) {
      others.push_back({digest_of(site), first_listed_at(site, mesh)});
    } else if (!is_at(other->relay, site, mesh)) {
      *other = {other->name, first_listed_at(site, mesh), true};
    }
  }
}

void follow_one(MatchSpec& spec, std::string& name, SitePrints& prints, const Mesh& mesh) {
  std::erase_if(prints.others, [&](const SitePrints::Other& other) { return is_renamed(other, spec, mesh); });
  const bool has_gone = !mesh.lists_site(name);
  // An excluded site may have taken the name in the very edit that gave this one another.
  const auto has_come = [&](const SitePrints::Other& other) { return is_at(other.relay, {name}, mesh); };
  if (has_gone || std::ranges::any_of(prints.others, has_come)) {
    const auto heir = std::ranges::find_if(mesh.sites, [&](const Site& site) {
      const std::uint64_t print = print_of(site.name, mesh);
      return print != 0 && (print == prints.last || (has_gone && print == prints.first)) &&
             !spec.allows(site.name) && !was_another(site, prints, mesh);
    });
    if (heir != mesh.sites.end()) {
      for (SiteLag& lag : spec.sites) {
        if (lag.site == name) lag.site = heir->name;
      }
      if (spec.pinned_site == name) spec.pinned_site = heir->name;
      name = heir->name;
    } else if (has_gone) {
      return;
    }
  }
  prints.last = print_of(name, mesh);
  if (prints.first == 0) prints.first = prints.last;
  note_others(spec, prints.others, mesh);
}

}  // namespace

void follow_renaming(MatchSpec& spec, FormerMeshes former, const Mesh& mesh,
                     std::span<const SitePrints> prints) {
  const SitePrints none;
  const auto follow_name = [&](std::string& name) {
    const auto index =
        static_cast<std::size_t>(std::ranges::find(spec.allowed_sites, name) - spec.allowed_sites.begin());
    follow(name, index < prints.size() ? prints[index] : none, former, mesh);
  };
  for (SiteLag& lag : spec.sites) follow_name(lag.site);
  follow_name(spec.pinned_site);
  for (std::string& name : spec.allowed_sites) follow_name(name);  // Last, since they find the prints.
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
      prints[index].first = prints[index].last = 0;
    }
  }
}

}  // namespace tw
