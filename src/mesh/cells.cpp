#include "mesh/cells.h"

#include "mesh/cell_layout.h"
#include "mesh/cell_plan.h"
#include "mesh/regions.h"
#include "mesh/scatter.h"

namespace tw {
namespace {

/// The place of the relay that has this thread, counting through all their threads and round again.
std::size_t owner_of(std::size_t thread, std::span<const Relay* const> relays) {
  std::size_t place = 0;
  for (thread %= threads_of(relays); thread >= relays[place]->threads; ++place)
    thread -= relays[place]->threads;
  return place;
}

/// Until it has been measured, a mesh that could be one region is taken for one.
SiteDistances distances_for(const Mesh& mesh, const CellMap& map) {
  if (map.version != 0 || mesh.sites.size() > kRegionSitesMax) return map.distances_in(mesh);
  const auto near = [](SiteIndex /*a*/, SiteIndex /*b*/) { return 0; };
  return map.revised(mesh, near).value_or(map).distances_in(mesh);
}

}  // namespace

Cells::Cells(std::shared_ptr<const Mesh> mesh, const CellMap& map)
    : mesh_(std::move(mesh)),
      distances_(distances_for(*mesh_, map)),
      sites_(mesh_->sites.size()),
      of_thread_(*mesh_) {
  for (const Relay& relay : mesh_->relays)
    (relay.entry ? sites_[relay.site].entries : sites_[relay.site].seats).push_back(&relay);
  CellPlan plan = plan_cells(*mesh_, distances_, map.runs);
  cells_ = std::move(plan.cells);
  runs_ = std::move(plan.runs);
  for (std::size_t site = 0; site < sites_.size(); ++site) {
    sites_[site].cells = plan.cells_near[site];
    sites_[site].region = plan.regions[site];
  }
  for (Cell& cell : cells_) {
    name_outsiders(cell);
    for (std::size_t place = 0; place < cell.relays.size(); ++place) {
      std::vector<const Cell*>& its = of_thread_.in_lane(*cell.relays[place], cell.lane);
      its.insert(place + cell.borrowed < cell.relays.size() ? its.begin() : its.end(), &cell);
    }
  }
}

void Cells::name_outsiders(Cell& cell) const {
  const auto has_room = [&] { return cell.relays.size() + cell.outsiders.size() < kPartnersMax; };
  const auto add_one_of = [&](const std::vector<const Relay*>& relays) {
    const auto fresh = std::ranges::find_if(relays, [&](const Relay* relay) {
      return !cell.has(relay->id) && std::ranges::count(cell.outsiders, relay) == 0;
    });
    if (fresh != relays.end()) cell.outsiders.push_back(*fresh);
  };
  if (cell.spare != nullptr) add_one_of({cell.spare});
  if (!has_room()) return;
  std::vector<std::tuple<bool, int, SiteIndex>> near;
  for (std::size_t index = 0; index < sites_.size(); ++index) {
    const auto site = static_cast<SiteIndex>(index);
    near.emplace_back(cell.has_site(site), distances_.between(cell.relays.front()->site, site), site);
  }
  std::ranges::sort(near);
  for (const bool entry : {false, true}) {
    for (std::size_t turn = 0; turn < kPartnersMax * near.size() && has_room(); ++turn) {
      const auto site = std::get<SiteIndex>(near[turn % near.size()]);
      add_one_of(entry ? sites_[site].entries : spares(cell, site));
    }
  }
}

std::span<const Cell* const> Cells::of(Peer thread) const {
  const Relay* const relay = mesh_->find(thread.relay);
  if (relay == nullptr || thread.port == kControlPort || thread.port > relay->threads) return {};
  return of_thread_.in_lane(*relay, thread.port - 1U);
}

std::vector<Peer> Cells::partners(Peer thread) const {
  std::vector<Peer> all;
  const Relay* const own = mesh_->find(thread.relay);
  for (const Cell* const cell : of(thread)) {
    for (const Relay* const relay : cell->relays) {
      if (relay->site != own->site) all.push_back(cell->thread_at(*relay));
    }
  }
  std::ranges::sort(all);
  all.erase(std::unique(all.begin(), all.end()), all.end());
  return all;
}

/// Each cell starts elsewhere, so that no spare gains many peers.
std::vector<const Relay*> Cells::spares(const Cell& cell, SiteIndex site) const {
  std::vector<const Relay*> relays = sites_[site].seats;
  if (relays.empty()) return relays;
  const auto member = std::ranges::find(cell.relays, site, &Relay::site);
  const auto first = member != cell.relays.end()
                         ? std::ranges::find(relays, *member)
                         : relays.begin() + static_cast<std::ptrdiff_t>(owner_of(cell.number, relays));
  std::rotate(relays.begin(), first, relays.end());
  return relays;
}

const Cell* Cells::cell_of(const MatchId& match, RelayId seat) const {
  const Relay* const relay = mesh_->find(seat);
  if (relay == nullptr || relay->entry) return nullptr;
  return std::ranges::max(of({seat, relay->port_for(match)}), {},
                          [&](const Cell* cell) { return cell->has_lane(match.lane()); });
}

std::vector<Cells::WayIn> Cells::entries(SiteIndex site, const MatchId& match, RelayId seat) const {
  const std::vector<const Relay*>& relays = sites_[site].entries;
  std::vector<WayIn> ways;
  if (relays.empty()) return ways;
  const std::size_t threads = threads_of(relays);
  std::size_t thread = scatter(std::hash<MatchId>{}(match));
  // The site's threads are dealt to the cells in turn.
  if (const Cell* const cell = cell_of(match, seat)) {
    const std::size_t first = cell->number % threads;
    const std::size_t cells = sites_[site].cells;
    thread = first + cells * (thread % ((threads - 1 - first) / cells + 1));
  }
  thread %= threads;
  const std::size_t owner = owner_of(thread, relays);
  for (std::size_t step = 0; step < relays.size(); ++step) {
    const Relay* const relay = relays[(owner + step) % relays.size()];
    ways.push_back({relay, relay->address.plus_ports(relay->port_for_lane(thread))});
  }
  return ways;
}

std::vector<Cells::WayIn> Cells::entries(const MatchId& match, RelayId seat) const {
  std::vector<WayIn> ways;
  for (std::size_t site = 0; site < sites_.size(); ++site)
    std::ranges::copy(entries(static_cast<SiteIndex>(site), match, seat), std::back_inserter(ways));
  return ways;
}

std::vector<const Relay*> Cells::detours(SiteIndex site, const MatchId& match, RelayId seat) const {
  const Cell* const cell = cell_of(match, seat);
  const auto any = static_cast<std::uint32_t>(scatter(std::hash<MatchId>{}(match)));
  return cell != nullptr ? spares(*cell, site) : spares({.number = any}, site);
}

}  // namespace tw
