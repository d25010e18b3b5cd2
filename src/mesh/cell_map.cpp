#include "mesh/cell_map.h"

#include "mesh/scatter.h"

namespace tw {
namespace {

std::uint32_t hash_of(const Site& site) {
  return static_cast<std::uint32_t>(scatter_text(site.name));
}

bool is_clearly_shorter(int measured_ms, int known_ms) {
  return known_ms == SiteDistances::kUnknown || measured_ms + std::max(3, known_ms / 4) < known_ms;
}

}  // namespace

RelayId lasting_id(const Relay& relay) {
  if (!is_joined(relay.id) || relay.trunk_address.is_wildcard()) return relay.id;
  const std::uint64_t place =
      scatter(scatter_text(text_of(relay.trunk_address.ip)), relay.trunk_address.port);
  return joined_id(RelayId{relay.threads}, place);
}

SiteDistances CellMap::distances_in(const Mesh& mesh) const {
  SiteDistances distances(mesh.sites.size());
  std::vector<std::pair<SiteIndex, std::size_t>> listed;
  for (std::size_t site = 0; site < mesh.sites.size(); ++site) {
    const auto found = std::ranges::find(sites, hash_of(mesh.sites[site]));
    if (found != sites.end()) listed.emplace_back(static_cast<SiteIndex>(site), found - sites.begin());
  }
  for (const auto& [a, row] : listed) {
    for (const auto& [b, column] : listed) {
      if (column < row) distances.set(a, b, rtt_ms[row * (row - 1) / 2 + column]);
    }
  }
  return distances;
}

std::optional<CellMap> CellMap::revised(const Mesh& mesh, const Measurement& measured_ms,
                                        std::vector<CellRun> planned) const {
  const SiteDistances known = distances_in(mesh);
  CellMap next{.runs = std::move(planned)};
  bool has_news = next.runs != runs;
  for (std::size_t row = 0; row < mesh.sites.size(); ++row) {
    const auto a = static_cast<SiteIndex>(row);
    next.sites.push_back(hash_of(mesh.sites[a]));
    for (SiteIndex b = 0; b < a; ++b) {
      int trip_ms = known.between(a, b);
      if (const std::optional<int> fresh = measured_ms(a, b); fresh && is_clearly_shorter(*fresh, trip_ms)) {
        trip_ms = std::min(*fresh, SiteDistances::kUnknown - 1);
        has_news = true;
      }
      next.rtt_ms.push_back(static_cast<std::uint8_t>(trip_ms));
    }
  }
  if (!has_news) return std::nullopt;
  const Bytes contents = encode(next);
  next.version = ((version >> 32) + 1) << 32 | static_cast<std::uint32_t>(scatter_text(text_of(contents)));
  return next;
}

}  // namespace tw
