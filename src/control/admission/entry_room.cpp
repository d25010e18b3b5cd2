#include "control/admission/entry_room.h"

#include <map>

#include "mesh/cover.h"

namespace tw::control {
namespace {

/// With a lost site's players. An entry relay has no ticks to keep, and need only keep up.
constexpr double kBusyAfterALoss = 0.9;

/// Of the entry relays that are well.
struct Entries {
  double cores_used = 0;
  double threads = 0;
};

}  // namespace

bool entries_have_room(const std::set<std::string>& sites, const MeshView& view) {
  if (sites.empty()) return true;
  std::map<SiteIndex, Entries> up;
  for (const Relay& relay : view.mesh->relays) {
    if (!relay.entry || !view.of(relay).well()) continue;
    up[relay.site].cores_used += relay.threads * view.of(relay).load.busy_permille / 1000.0;
    up[relay.site].threads += relay.threads;
  }
  if (up.empty()) return true;
  const auto nearest_other = [&](SiteIndex site) {
    const auto distance = [&](const auto& other) {
      return std::pair(other.first == site, view.rtt_ms(site, other.first));
    };
    return std::ranges::min_element(up, {}, distance)->first;
  };

  std::set<SiteIndex> ways_in;
  for (const std::string& name : sites) {
    if (const std::optional<SiteIndex> site = view.mesh->find_site(name))
      ways_in.insert(up.contains(*site) ? *site : nearest_other(*site));
  }
  return std::ranges::none_of(up, [&](const auto& lost) {
    const auto& [site, its] = lost;
    if (ways_in.contains(site) && its.cores_used > kBusyLimit * its.threads) return true;
    const SiteIndex heir = nearest_other(site);
    return heir != site && (ways_in.contains(site) || ways_in.contains(heir)) &&
           its.cores_used + up.at(heir).cores_used > kBusyAfterALoss * up.at(heir).threads;
  });
}

}  // namespace tw::control
