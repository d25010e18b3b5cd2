#include "lab/mock_mesh/elastic.h"

namespace tw::lab {
namespace {

constexpr Duration kChurnGap = 5s;
constexpr int kChurnRounds = 3;

/// Of the relays that ran throughout: the joined ones', and the listed ones'.
std::pair<ElasticFigures::Costs, ElasticFigures::Costs> costs_during(MockMesh& world, const auto& action) {
  std::map<RelayId, std::pair<std::uint64_t, Duration>> before;
  for (const Relay& relay : world.mesh().relays)
    before[relay.id] = {world.machine(relay.id).datagrams_sent, world.machine(relay.id).cpu};
  const Instant began = world.now();
  action();
  std::erase_if(before, [&](const auto& entry) { return !world.machine(entry.first).plane; });
  const auto mean = [&](bool joined) {
    ElasticFigures::Costs sum;
    double relay_seconds = 0;
    for (const auto& [id, was] : before) {
      if (is_joined(id) != joined) continue;
      sum.datagrams += static_cast<double>(world.machine(id).datagrams_sent - was.first);
      sum.cpu_share += to_seconds(world.machine(id).cpu - was.second);
      relay_seconds += to_seconds(world.now() - began);
    }
    return ElasticFigures::Costs{sum.datagrams / relay_seconds, sum.cpu_share / relay_seconds};
  };
  return {mean(true), mean(false)};
}

bool is_up_for_all(MockMesh& world, RelayId id) {
  return std::ranges::all_of(world.mesh().relays, [&](const Relay& viewer) {
    if (!world.machine(viewer.id).plane) return true;
    const std::shared_ptr<const MeshView> view = world.machine(viewer.id).plane->view();
    const Relay* const relay = view->mesh->find(id);
    return relay != nullptr && view->of(*relay).up;
  });
}

}  // namespace

ElasticFigures measure_elastic(std::vector<MockMesh::SitePlan> plan, Geography geography) {
  MockMesh world(plan, 1, std::move(geography));
  world.run_for(2 * kChurnGap);
  ElasticFigures figures;
  std::tie(figures.joined_at_rest, figures.listed_at_rest) =
      costs_during(world, [&] { world.run_for(kChurnGap); });
  std::tie(figures.joined_in_churn, figures.listed_in_churn) = costs_during(world, [&] {
    for (MockMesh::SitePlan& site : std::span(plan).first(kChurnRounds)) {
      const Instant next = world.now() + kChurnGap;
      world.kill(world.relay_at(site.city, site.relays + site.joined++ - 1));
      world.rewrite_mesh(plan);
      const RelayId newcomer = world.mesh().relays.back().id;
      const Duration took =
          world.run_until([&] { return is_up_for_all(world, newcomer); }, kChurnGap).value_or(kChurnGap);
      figures.known_to_all_after = std::max(figures.known_to_all_after, took);
      world.run_for(next - world.now());
    }
  });
  return figures;
}

}  // namespace tw::lab
