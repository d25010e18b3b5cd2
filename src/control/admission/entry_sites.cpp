#include "control/admission/entry_sites.h"

#include "mesh/regions.h"
#include "mesh/scatter.h"

namespace tw::control {

std::vector<LinkedPlayers> linked_by_site(std::span<const report::Load> threads, const MeshView& view) {
  constexpr std::size_t kSitesMax = 5;
  std::map<SiteIndex, LinkedPlayers> sites;
  for (const report::Load& thread : threads) {
    for (const auto& [id, players] : thread.linked) {
      const Relay* const used = view.mesh->find(id);
      if (used != nullptr && (id == view.self || used->site != view.me().site))
        sites.try_emplace(used->site, LinkedPlayers{id}).first->second.players += players;
    }
  }
  std::vector<LinkedPlayers> most;
  most.reserve(sites.size());
  for (const auto& [site, linked] : sites) most.push_back(linked);
  std::ranges::stable_sort(most, std::greater{}, [&](const LinkedPlayers& linked) {
    return std::pair(linked.site == view.self, linked.players);
  });
  most.resize(std::min(most.size(), kSitesMax));
  return most;
}

EntrySites::EntrySites(const MeshView& view) : view_(view) {
  for (const Relay& relay : view.mesh->relays) {
    const RelayLoad& told = view.of(relay).load;
    if (!relay.entry || !view.of(relay).well() || told.is_ailing()) continue;
    Load& load = well_[relay.site];
    load.cores_used += relay.threads * std::max(told.busy_permille - told.waiting_permille, 0) / 1000.0;
    load.cores_awaited += relay.threads * told.waiting_permille / 1000.0;
    load.threads += relay.threads;
    for (const LinkedPlayers& linked : told.linked) {
      if (const Relay* const used = view.mesh->find(linked.site)) load.linked[used->site] += linked.players;
    }
  }
}

EntrySites::Shares EntrySites::dealt(SiteIndex site) const {
  std::vector<std::pair<int, SiteIndex>> others;
  for (const auto& [other, load] : well_) {
    if (other != site) others.emplace_back(view_.rtt_ms(site, other), other);
  }
  const std::size_t wanted = well_.contains(site) ? well_.at(site).threads : 1;
  std::size_t found = 0;
  Shares shares;
  while (found < wanted && !others.empty()) {
    const auto nearest = std::ranges::min_element(others);
    if (!shares.empty() && nearest->first > kRegionDiameterMs) break;
    const std::size_t threads = std::min(well_.at(nearest->second).threads, wanted - found);
    shares[nearest->second] = static_cast<double>(threads);
    found += threads;
    others.erase(nearest);
  }
  for (auto& [heir, share] : shares) share /= static_cast<double>(found);
  return shares;
}

std::optional<SiteIndex> EntrySites::dealt_to(SiteIndex site, const MatchId& match) const {
  constexpr std::size_t kLots = 1 << 16;
  const Shares shares = dealt(site);
  if (shares.size() < 2) return std::nullopt;
  // Scattered once, it picks the thread at that site.
  double lot = static_cast<double>(scatter(scatter(std::hash<MatchId>{}(match))) % kLots) / kLots;
  for (const auto& [heir, share] : shares) {
    lot -= share;
    if (lot < 0) return heir;
  }
  return shares.rbegin()->first;
}

EntrySites::Shares EntrySites::fallbacks(SiteIndex site) const {
  const auto linked_at = [&](const Load& load) {
    const auto found = load.linked.find(site);
    return found != load.linked.end() ? found->second : 0;
  };
  const double players = linked_at(well_.at(site));
  Shares shares;
  double unknown = 1;
  for (const auto& [other, load] : well_) {
    const double linked = linked_at(load);
    if (other != site && linked > 0) unknown -= shares[other] = linked / std::max(linked, players);
  }
  if (unknown <= 0) return shares;
  for (const auto& [heir, share] : dealt(site)) shares[heir] += unknown * share;
  return shares;
}

}  // namespace tw::control
