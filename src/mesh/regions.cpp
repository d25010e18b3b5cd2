#include "mesh/regions.h"

namespace tw {
namespace {

struct Span {
  int rtt_ms = -1;
  SiteIndex from = 0;
  SiteIndex to = 0;
};

Span longest_between(const Region& first, const Region& second, const SiteDistances& distances) {
  Span longest;
  for (const SiteIndex a : first) {
    for (const SiteIndex b : second) {
      if (distances.between(a, b) > longest.rtt_ms) longest = {distances.between(a, b), a, b};
    }
  }
  return longest;
}

/// One step of complete-linkage clustering. False if no two are near enough.
bool merge_nearest(std::vector<Region>& clusters, const SiteDistances& distances) {
  int least_ms = kRegionDiameterMs + 1;
  auto kept = clusters.end();
  auto merged = clusters.end();
  for (auto a = clusters.begin(); a != clusters.end(); ++a) {
    for (auto b = std::next(a); b != clusters.end(); ++b) {
      if (const int rtt_ms = longest_between(*a, *b, distances).rtt_ms; rtt_ms < least_ms)
        std::tie(least_ms, kept, merged) = std::tuple(rtt_ms, a, b);
    }
  }
  if (kept == clusters.end()) return false;
  kept->insert(kept->end(), merged->begin(), merged->end());
  clusters.erase(merged);
  return true;
}

/// Into equal parts, along its longest axis.
void split(Region cluster, const SiteDistances& distances, std::size_t sites_min,
           std::vector<Region>& regions) {
  const Span axis = longest_between(cluster, cluster, distances);
  std::ranges::stable_sort(cluster, {}, [&](SiteIndex site) {
    return distances.between(site, axis.from) - distances.between(site, axis.to);
  });
  const std::size_t first = regions.size();
  const std::size_t parts =
      std::clamp<std::size_t>(cluster.size() / sites_min, 1, (cluster.size() - 1) / kRegionSitesMax + 1);
  regions.resize(first + parts);
  for (std::size_t place = 0; place < cluster.size(); ++place)
    regions[first + place * parts / cluster.size()].push_back(cluster[place]);
}

}  // namespace

std::vector<Region> divide_into_regions(const Mesh& mesh, const SiteDistances& distances) {
  std::vector<Region> clusters;
  for (const Relay& relay : mesh.relays) {
    const auto is_its = [&](const Region& cluster) { return cluster.front() == relay.site; };
    if (!relay.entry && std::ranges::none_of(clusters, is_its)) clusters.push_back({relay.site});
  }
  std::ranges::sort(clusters, {}, [&](const Region& one) { return mesh.sites[one.front()].name; });
  while (merge_nearest(clusters, distances)) {
  }
  std::vector<Region> regions;
  for (Region& cluster : clusters) split(std::move(cluster), distances, mesh.group_size() + 1, regions);
  return regions;
}

}  // namespace tw
