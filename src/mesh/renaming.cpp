#include "mesh/renaming.h"

#include <map>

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

std::uint64_t print_with(std::uint64_t print, const Relay& relay) {
  print = scatter(scatter(print, static_cast<std::uint64_t>(relay.id)), relay.address.port);
  for (const std::uint8_t byte : relay.address.ip) print = scatter(print, byte);
  return print;
}

/// 0 if it has no listed relay, or one that could move with no edit of the file.
std::uint64_t print_of(const std::string& name, const Mesh& mesh) {
  const std::optional<SiteIndex> site = mesh.find_site(name);
  std::uint64_t print = 0;
  for (const Relay& relay : mesh.listed()) {
    if (relay.site != site) continue;
    if (relay.by_name) return 0;
    print = print_with(print, relay);
  }
  return print;
}

/// The match may have its names from a newer file than this seat's, and `before` may use them otherwise.
bool knew(const Mesh& before, const std::string& name, const SitePrints& prints) {
  const std::uint64_t print = print_of(name, before);
  return before.lists_site(name) && (print == prints.last || print == prints.first);
}

void follow(std::string& name, const SitePrints* prints, const MatchSpec& spec, FormerMeshes former,
            const Mesh& mesh) {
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
  if (since == former.rend() || std::any_of(former.rbegin(), since, knew_another)) return;
  if (prints != nullptr) {
    const auto knew_the_heir = [&](const auto& before) {
      return knew(*before, name, *prints) && was_at(name, *before, *heir);
    };
    if (std::ranges::none_of(former, knew_the_heir) || was_another(site, *prints, mesh)) return;
    // Another allowed site may be giving that name up, and follow_prints() changes both at once.
    if (spec.allows(site.name) && print_of(site.name, mesh) == prints->last) return;
  }
  name = site.name;
}

/// Its name is then free. But a file that lacks its relay too may be from before it was added.
bool is_renamed(const SitePrints::Other& other, const Mesh& mesh) {
  return mesh.find(other.relay) != nullptr && std::ranges::count(mesh.sites, other.name, digest_of) == 0;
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

/// Whether `site`, which has just the last relays of the allowed site `name`, is that site.
bool has_left_name(const std::string& name, const Site& site, const SitePrints& prints, const Mesh& mesh) {
  const auto namesake = std::ranges::find(prints.others, digest_of(site), &SitePrints::Other::name);
  if (namesake == prints.others.end()) return true;
  // The excluded site that had the new name must live on under another.
  if (!is_at(namesake->relay, site, mesh)) return mesh.find(namesake->relay) != nullptr;
  if (namesake->has_lost_one) return false;
  // The file may be from before that relay came to the allowed site.
  const auto has_come = [&](const SitePrints::Other& other) { return is_at(other.relay, {name}, mesh); };
  return !mesh.lists_site(name) || std::ranges::any_of(prints.others, has_come);
}

/// As it has when a renaming that goes a relay at a time has ended.
bool has_its_last_relay(const Site& site, const SitePrints& prints, const Mesh& mesh) {
  return std::ranges::any_of(mesh.listed(), [&](const Relay& relay) {
    return is_at(relay.id, site, mesh) && print_with(0, relay) == prints.last;
  });
}

const Site* site_with(std::uint64_t print, const Mesh& mesh) {
  const auto site =
      std::ranges::find(mesh.sites, print, [&](const Site& each) { return print_of(each.name, mesh); });
  return print != 0 && site != mesh.sites.end() ? &*site : nullptr;
}

const Site* heir_of(const std::string& name, const SitePrints& prints, const MatchSpec& spec,
                    const Mesh& mesh) {
  const bool has_gone = !mesh.lists_site(name);
  if (!has_gone && print_of(name, mesh) == prints.last) return nullptr;
  if (const Site* const same = site_with(prints.last, mesh))
    return has_left_name(name, *same, prints, mesh) ? same : nullptr;
  const Site* const whole = site_with(prints.first, mesh);
  const bool is_heir = whole != nullptr && (has_gone || has_its_last_relay(*whole, prints, mesh)) &&
                       !spec.allows(whole->name) && !was_another(*whole, prints, mesh);
  return is_heir ? whole : nullptr;
}

/// Former meshes tell more than the prints.
bool was_a_move(const std::string& name, const Site& heir, const SitePrints& prints, FormerMeshes former,
                const Mesh& mesh) {
  if (std::ranges::none_of(former, [&](const auto& before) { return before->lists_site(name); }))
    return false;
  const Mesh& last = *former.back();
  // A renaming in parts is left to follow(), unless this relay started after the first.
  if (print_of(heir.name, mesh) != prints.last) {
    return !knew(last, name, prints) || std::ranges::any_of(former, [&](const auto& before) {
      return !before->lists_site(heir.name) || was_another(heir, *before, mesh);
    });
  }
  // Its relays must have been a site before this edit too, and any site that had its name must live on.
  const auto had_the_name = [&](const Relay& relay) { return is_at(relay.id, heir, last); };
  return site_with(prints.last, last) == nullptr ||
         (last.lists_site(heir.name) && std::ranges::none_of(mesh.listed(), had_the_name));
}

/// New names by old ones.
using NewNames = std::map<std::string, std::string>;

/// All at once, since one site's new name may be another's old one. None gets a name that stays allowed.
void rename_sites(MatchSpec& spec, NewNames names) {
  const auto is_taken = [&](const auto& entry) {
    return spec.allows(entry.second) && !names.contains(entry.second);
  };
  for (auto taken = std::ranges::find_if(names, is_taken); taken != names.end();
       taken = std::ranges::find_if(names, is_taken))
    names.erase(taken);
  const auto rename = [&](std::string& name) {
    if (const auto entry = names.find(name); entry != names.end()) name = entry->second;
  };
  for (SiteLag& lag : spec.sites) rename(lag.site);
  rename(spec.pinned_site);
  for (std::string& name : spec.allowed_sites) rename(name);
}

}  // namespace

SitesMeant SitesMeant::by(const Mesh& mesh, const MatchSpec& spec) {
  SitesMeant meant;
  for (const std::string& name : spec.allowed_sites) meant.digests.push_back(print_of(name, mesh));
  note_others(spec, meant.others, mesh);
  return meant;
}

std::vector<SitePrints> SitesMeant::prints() const {
  std::vector<SitePrints> all;
  all.reserve(digests.size());
  for (const std::uint64_t digest : digests) all.push_back({digest, digest, others});
  return all;
}

void follow_renaming(MatchSpec& spec, FormerMeshes former, const Mesh& mesh,
                     std::span<const SitePrints> prints) {
  const auto follow_name = [&](std::string& name) {
    const auto index =
        static_cast<std::size_t>(std::ranges::find(spec.allowed_sites, name) - spec.allowed_sites.begin());
    follow(name, index < prints.size() ? &prints[index] : nullptr, spec, former, mesh);
  };
  for (SiteLag& lag : spec.sites) follow_name(lag.site);
  follow_name(spec.pinned_site);
  for (std::string& name : spec.allowed_sites) follow_name(name);  // Last, since they find the prints.
}

void follow_prints(MatchSpec& spec, std::vector<SitePrints>& prints, FormerMeshes former, const Mesh& mesh) {
  prints.resize(spec.allowed_sites.size());
  NewNames names;
  for (std::size_t index = 0; index < prints.size(); ++index) {
    const std::string& name = spec.allowed_sites[index];
    SitePrints& own = prints[index];
    const Site* const heir = heir_of(name, own, spec, mesh);
    if (!mesh.lists_site(name) && (heir == nullptr || was_a_move(name, *heir, own, former, mesh)))
      own.first = own.last = 0;  // No later edit makes a renaming of it, here or at a seat that we invite.
    else if (heir != nullptr && std::ranges::count(names, heir->name, &NewNames::value_type::second) == 0)
      names.emplace(name, heir->name);
  }
  rename_sites(spec, std::move(names));
  for (std::size_t index = 0; index < prints.size(); ++index) {
    const std::string& name = spec.allowed_sites[index];
    if (!mesh.lists_site(name)) continue;
    SitePrints& own = prints[index];
    own.last = print_of(name, mesh);
    if (own.first == 0) own.first = own.last;
    std::erase_if(own.others, [&](const SitePrints::Other& other) { return is_renamed(other, mesh); });
    note_others(spec, own.others, mesh);
  }
}

}  // namespace tw
