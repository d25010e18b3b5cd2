#include "mesh/placement.h"

namespace tw {

std::optional<RelayId> choose_standby(const Placing& placing) {
  const Mesh& mesh = *placing.view.mesh;
  for (const Relay& relay : mesh.relays) {
    const auto shares_site = [&](RelayId id) {
      return mesh.find(id) != nullptr && mesh.find(id)->site == relay.site;
    };
    if (!shares_site(placing.view.self) && std::ranges::none_of(placing.standbys, shares_site) &&
        std::ranges::count(placing.avoid, relay.id) == 0) {
      return relay.id;
    }
  }
  return std::nullopt;
}

std::vector<RelayId> rank_standbys(const Placing& placing) {
  return {placing.standbys.begin(), placing.standbys.end()};
}

std::optional<RelayId> better_authority(const Placing& /*placing*/) {
  return std::nullopt;
}

std::optional<RelayId> better_standby(const Placing& /*placing*/) {
  return std::nullopt;
}

Duration round_trip_to(const MeshView& /*view*/, RelayId /*relay*/) {
  return 50ms;
}

}  // namespace tw
