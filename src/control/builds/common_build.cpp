#include "control/builds/common_build.h"

namespace tw::control {

std::size_t sites_offering(const GameVersion& build, const MeshView& view,
                           std::span<const std::string> allowed) {
  const std::size_t enough = view.mesh->group_size();
  const auto can_host = [&](const Relay* relay) { return view.of(*relay).can_host(build); };
  std::size_t sites = 0;
  for (std::size_t site = 0; site < view.site_relays.size() && sites < enough; ++site) {
    if (!allowed.empty() && std::ranges::count(allowed, view.mesh->sites[site].name) == 0) continue;
    sites += std::ranges::any_of(view.site_relays[site], can_host) ? 1 : 0;
  }
  return sites;
}

std::set<GameVersion> filed_builds(const MeshView& view) {
  std::set<GameVersion> builds;
  for (const Relay& relay : view.mesh->listed()) {
    const RelayCondition& its = view.of(relay);
    if (!its.up || !its.games) continue;
    // A relay offers those of its file first.
    builds.insert(its.games->begin(),
                  its.games->begin() + std::min(std::ssize(view.mesh->games), std::ssize(*its.games)));
  }
  return builds;
}

std::shared_ptr<const Game> common_build(std::shared_ptr<const Game> preferred, const GameList& fetched,
                                         const MeshView& view, std::span<const std::string> allowed) {
  std::size_t most = sites_offering(preferred->version(), view, allowed);
  for (const auto& game : fetched) {
    if (std::string_view(game->table().name) != preferred->table().name ||
        game->table().dialect != preferred->table().dialect)
      continue;
    const std::size_t sites = sites_offering(game->version(), view, allowed);
    if (sites > most && filed_builds(view).contains(game->version()))
      std::tie(preferred, most) = std::pair(game, sites);
  }
  return preferred;
}

}  // namespace tw::control
