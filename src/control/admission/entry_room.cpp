#include "control/admission/entry_room.h"

#include "control/admission/entry_sites.h"
#include "mesh/cover.h"

namespace tw::control {
namespace {

/// With a lost site's players. An entry relay has no ticks to keep, and need only keep up.
constexpr double kBusyAfterALoss = 0.9;

}  // namespace

bool entries_have_room(const std::set<std::string>& sites, const MeshView& view) {
  if (sites.empty()) return true;
  const EntrySites entries(view);
  if (entries.well().empty()) return true;

  std::set<SiteIndex> ways_in;
  for (const std::string& name : sites) {
    if (const std::optional<SiteIndex> site = view.mesh->find_site(name))
      ways_in.insert(entries.well().contains(*site) ? *site : entries.dealt(*site).begin()->first);
  }
  for (const auto& [site, lost] : entries.well()) {
    if (ways_in.contains(site) && lost.cores_used > kBusyLimit * static_cast<double>(lost.threads))
      return false;
    for (const auto& [heir, share] : entries.fallbacks(site)) {
      const EntrySites::Load& own = entries.well().at(heir);
      if ((ways_in.contains(site) || ways_in.contains(heir)) &&
          own.cores_used + share * lost.cores_used > kBusyAfterALoss * static_cast<double>(own.threads))
        return false;
    }
  }
  return true;
}

}  // namespace tw::control
