#include "control/admission/entry_room.h"

#include "control/admission/costs.h"
#include "control/admission/entry_sites.h"
#include "mesh/cover.h"

namespace tw::control {
namespace {

/// With a lost site's players. An entry relay has no ticks to keep, and need only keep up.
constexpr double kBusyAfterALoss = 0.9;

/// With so many cores' work more. It adds its own waits to that, and does not inherit another machine's.
double busy_with(const EntrySites::Load& site, double more) {
  const auto threads = static_cast<double>(site.threads);
  const double waiting = site.cores_awaited / threads;
  return (site.cores_used + more) / threads /
         Costs::running_share(site.cores_used / threads + waiting, waiting);
}

}  // namespace

void spread_late_waking(report::Load& load) {
  const double work = load.busy - load.waiting;
  const double spared = load.waking * std::max(1 - work / kBusyAfterALoss, 0.0);
  for (double* const share : {&load.busy, &load.waiting, &load.waking}) *share -= spared;
}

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
    if (ways_in.contains(site) && busy_with(lost, 0) > kBusyLimit) return false;
    for (const auto& [heir, share] : entries.fallbacks(site)) {
      const EntrySites::Load& own = entries.well().at(heir);
      if ((ways_in.contains(site) || ways_in.contains(heir)) &&
          busy_with(own, share * lost.cores_used) > kBusyAfterALoss)
        return false;
    }
  }
  return true;
}

}  // namespace tw::control
