#include "lab/mock_mesh/cell_bounds.h"

#include "mesh/cells.h"
#include "mesh/placement.h"

namespace tw::lab {
namespace {

/// An ideal spread may use any site this near to the authority, and any other that its matches do use.
constexpr int kSpreadWithinMs = 30;
/// The sites around one whose subsets are searched.
constexpr std::size_t kSitesSearched = 10;
/// Fewer standbys than this on a thread are not worth spreading.
constexpr double kStandbysWorthSpreading = 40;

using SiteBits = std::bitset<256>;

struct SiteTally {
  double threads = 0;  ///< That are up.
  double leading = 0;
  SiteBits standbys_at;
};

std::shared_ptr<const MeshView> any_view(MockMesh& world) {
  const auto is_up = [&](const Relay& relay) { return world.machine(relay.id).plane != nullptr; };
  return world.machine(std::ranges::find_if(world.mesh().relays, is_up)->id).plane->view();
}

/// A set of sites must hold the standbys for which their matches have no site outside it. The fullest set
/// bounds every spread.
double best_spread_around(SiteIndex centre, std::span<const SiteTally> sites, const MeshView& view) {
  std::vector<SiteIndex> near;
  for (std::size_t site = 0; site < sites.size(); ++site) {
    if (sites[site].threads > 0) near.push_back(static_cast<SiteIndex>(site));
  }
  std::ranges::stable_sort(near, {}, [&](SiteIndex site) { return view.rtt_ms(centre, site); });
  near.resize(std::min(near.size(), kSitesSearched));
  const std::size_t standbys = view.mesh->group_size() - 1;
  double most = kStandbysWorthSpreading;
  for (unsigned choice = 1; choice < 1U << near.size(); ++choice) {
    SiteBits set;
    double threads = 0;
    for (std::size_t place = 0; place < near.size(); ++place) {
      if ((choice >> place & 1U) == 0) continue;
      set.set(near[place]);
      threads += sites[near[place]].threads;
    }
    double forced = 0;
    for (const SiteTally& site : sites)
      forced += site.leading *
                static_cast<double>(standbys - std::min(standbys, (site.standbys_at & ~set).count()));
    most = std::max(most, forced / threads);
  }
  return most;
}

int regret_of(const MatchSpec& spec, SiteIndex led_at, std::span<const SiteTally> sites,
              const MeshView& view) {
  const SiteIndex city = view.mesh->find_site(spec.reference).value();
  int regret_ms = 0;
  for (std::size_t site = 0; site < sites.size(); ++site) {
    if (sites[site].threads > 0)
      regret_ms =
          std::max(regret_ms, view.rtt_ms(city, led_at) - view.rtt_ms(city, static_cast<SiteIndex>(site)));
  }
  return regret_ms;
}

}  // namespace

void CellBounds::measure(MockMesh& world) {
  const Mesh& mesh = world.mesh();
  const std::shared_ptr<const MeshView> view = any_view(world);
  std::vector<SiteTally> sites(mesh.sites.size());
  for (const Relay& relay : mesh.relays) {
    if (relay.entry || !world.machine(relay.id).plane) continue;
    sites[relay.site].threads += relay.threads;
    for (std::size_t site = 0; site < sites.size(); ++site) {
      if (site != relay.site && view->rtt_ms(static_cast<SiteIndex>(site), relay.site) <= kSpreadWithinMs)
        sites[site].standbys_at.set(relay.site);
    }
  }

  std::map<Peer, std::set<Peer>> known;
  std::map<Peer, double> standbys;
  std::pair<double, double> trips_ms;
  double regrets_ms = 0;
  double far_flung = 0;
  for (const auto& [id, match] : world.shards().matches()) {
    const Relay* const authority = mesh.find(match.authority());
    if (authority == nullptr) continue;
    ++sites[authority->site].leading;
    regrets_ms += regret_of(match.spec, authority->site, sites, *view);
    far_flung += is_far_flung(*view, match.whereabouts.seats) ? 1 : 0;
    const Peer leader{authority->id, authority->port_for(id)};
    std::vector<int> its_trips_ms;
    for (const RelayId seat : std::span(match.whereabouts.seats).subspan(1)) {
      const Relay* const relay = mesh.find(seat);
      if (relay == nullptr) continue;
      const Peer standby{seat, relay->port_for(id)};
      known[leader].insert(standby);
      known[standby].insert(leader);
      ++standbys[standby];
      sites[authority->site].standbys_at.set(relay->site);
      its_trips_ms.push_back(view->rtt_ms(authority->site, relay->site));
    }
    if (its_trips_ms.empty()) continue;
    trips_ms.first += std::ranges::min(its_trips_ms);
    trips_ms.second += std::ranges::max(its_trips_ms);
  }
  const auto matches = static_cast<double>(world.shards().matches().size());
  regret_ms = std::max(regret_ms, regrets_ms / matches);
  far_flung_share = std::max(far_flung_share, far_flung / matches);
  nearest_standby_ms = std::max(nearest_standby_ms, trips_ms.first / matches);
  farthest_standby_ms = std::max(farthest_standby_ms, trips_ms.second / matches);

  for (const auto& [thread, its] : known) {
    if (its.size() > peers)
      std::tie(peers, most_peers_at) = std::pair(its.size(), mesh.find(thread.relay)->name);
  }
  std::map<SiteIndex, double> best;
  for (const auto& [thread, count] : standbys) {
    const Relay& relay = *mesh.find(thread.relay);
    if (!best.contains(relay.site)) best[relay.site] = best_spread_around(relay.site, sites, *view);
    if (const double ratio = count / best[relay.site]; ratio > standbys_ratio)
      std::tie(standbys_ratio, most_standbys_at) = std::pair(ratio, relay.name);
  }
}

Bystanders::Bystanders(MockMesh& world, std::span<const RelayId> struck) : world_(world) {
  const std::shared_ptr<const MeshView> view = any_view(world);
  std::set<Peer> near;
  for (const RelayId id : struck) {
    for (unsigned port = 1; port <= view->mesh->find(id)->threads; ++port) {
      for (const Cell* const cell : view->cells->of({id, static_cast<PortIndex>(port)})) {
        for (const Relay* const relay : cell->relays) near.insert(cell->thread_at(*relay));
      }
    }
  }
  for (const auto& [id, match] : world.shards().matches()) {
    const Whereabouts& where = match.whereabouts;
    const auto is_near = [&](RelayId seat) {
      return near.contains({seat, view->mesh->find(seat)->port_for(where.match)});
    };
    if (std::ranges::none_of(where.seats, is_near)) epochs_[id] = where.epoch;
  }
}

std::size_t Bystanders::moved() const {
  const auto& matches = world_.shards().matches();
  return std::ranges::count_if(epochs_, [&](const auto& before) {
    const auto now = matches.find(before.first);
    return now == matches.end() || now->second.whereabouts.epoch != before.second;
  });
}

}  // namespace tw::lab
