// A second seat at a site, for a group that can reach too few sites.
#include "mesh/placer.h"

namespace tw::placer {

/// Our own site comes last among equals: a standby there would commit records that no other site holds.
const Relay* Placer::site_mate() const {
  const SiteSet used = sites_of(mesh_, placing_.standbys).with(me_.site);
  const auto drawbacks = [&](const Relay& relay) {
    return std::tuple{
        std::ranges::count(used.all(), relay.site), relay.site == me_.site,
        cell_.has(relay.id) ? race(relay, view_.of(relay).load.spare_millicores() + 1.0) : kUnfit};
  };
  const Relay* best = nullptr;
  for (const SiteIndex site : used.all()) {
    for (const Relay* const relay : view_.cells->spares(cell_, site)) {
      if (relay == &me_ || !usable(*relay) || std::ranges::count(placing_.standbys, relay->id) != 0) continue;
      if (best == nullptr || drawbacks(*relay) < drawbacks(*best)) best = relay;
    }
  }
  return best;
}

}  // namespace tw::placer
