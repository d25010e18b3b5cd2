#include "mesh/mesh.h"

namespace tw {
namespace {

/// By then lost seats have been replaced, and show in the loads.
constexpr Duration kRegroupingTime = 2s;
constexpr std::uint16_t kInfluxReachMs = 60;

}  // namespace

MeshView::MeshView(std::shared_ptr<const Mesh> described, RelayId viewer)
    : mesh(std::move(described)),
      self(viewer),
      relays(mesh->relays.size()),
      site_relays(mesh->sites.size()),
      site_rtt_ms(mesh->sites.size() * mesh->sites.size(), kGuessedRttMs),
      influx_millicores(mesh->sites.size()) {
  for (const Relay& relay : mesh->relays) {
    if (!relay.entry) site_relays[relay.site].push_back(&relay);
  }
  for (std::size_t site = 0; site < site_relays.size(); ++site)
    site_rtt_ms[site * (site_relays.size() + 1)] = 0;
}

void MeshView::foresee_influx(Instant now) {
  for (const Relay& relay : mesh->relays) {
    const RelayCondition& gone = of(relay);
    if (gone.well() || now >= gone.since + kRegroupingTime) continue;
    const double seats = gone.load.leading + gone.load.standing_by;
    const double millicores = seats * gone.load.costs.standing_by / 1000;
    for (std::size_t site = 0; site < site_relays.size(); ++site) {
      if (rtt_ms(relay.site, static_cast<SiteIndex>(site)) > kInfluxReachMs || site_relays[site].empty())
        continue;
      influx_millicores[site] += millicores / static_cast<double>(site_relays[site].size());
    }
  }
}

}  // namespace tw
