// Which relays a match may use: the members of its cell, and spares while too few of those are up.
#include "mesh/placer.h"

namespace tw::placer {
namespace {

/// What a spare must save, to be taken though the cell has another site up.
constexpr double kSpreadWorthAPeer = 50;

}  // namespace

/// A thread that is lent to other cells may lead their matches too.
const Cell& Placer::find_cell() const {
  static const Cell none;
  const MatchSpec& spec = placing_.spec;
  const auto is_at_best_site = [&](const Relay* relay) {
    const std::string& site = mesh_.sites[relay->site].name;
    return spec.pinned_site.empty() ? !spec.sites.empty() && site == spec.sites.front().site
                                    : site == spec.pinned_site;
  };
  const auto fit = [&](const Cell* cell) {
    return std::tuple(cell->lane == placing_.match.lane(), std::ranges::any_of(cell->relays, is_at_best_site),
                      std::ranges::count_if(placing_.standbys, [&](RelayId id) { return cell->has(id); }));
  };
  const std::span<const Cell* const> cells = view_.cells->of({me_.id, me_.port_for(placing_.match)});
  return cells.empty() ? none : **std::ranges::max_element(cells, {}, fit);
}

bool Placer::has_able_member(SiteIndex site) const {
  return std::ranges::any_of(cell_.relays,
                             [&](const Relay* relay) { return relay->site == site && able(*relay); });
}

const Relay* Placer::spare_at(SiteIndex site) const {
  for (const Relay* const relay : view_.cells->spares(cell_, site)) {
    if (usable(*relay)) return relay;
  }
  return nullptr;
}

/// By the distances that all relays share, so that a cell's threads choose alike, and again the next time.
const Relay* Placer::nearest_spare(const SiteSet& others, bool for_a_member) const {
  const SiteSet used = others.with(me_.site);
  const Relay* nearest = nullptr;
  std::pair<int, int> least;
  for (std::size_t index = 0; index < mesh_.sites.size(); ++index) {
    const auto site = static_cast<SiteIndex>(index);
    if (used.contains(site) || (for_a_member && (!cell_.has_site(site) || has_able_member(site)))) continue;
    const SiteDistances& distances = view_.cells->distances();
    std::pair distance(
        0, distances.between(me_.site, site) == SiteDistances::kUnknown ? +view_.rtt_ms(me_.site, site) : 0);
    for (const SiteIndex seat : used.all()) distance.first += distances.between(seat, site);
    if (nearest != nullptr && distance >= least) continue;
    if (const Relay* const spare = spare_at(site)) std::tie(nearest, least) = std::pair(spare, distance);
  }
  return nearest;
}

/// A member that is up counts even if it is slow or busy, or has just failed this match. Otherwise congestion
/// would gain a thread peers, whose datagrams would add to it.
std::vector<const Relay*> Placer::candidates_beside(const SiteSet& others) const {
  const auto is_open = [&](const Relay* relay) {
    return relay != nullptr && relay->site != me_.site && !others.contains(relay->site) && able(*relay);
  };
  std::vector<const Relay*> open;
  std::ranges::copy_if(cell_.relays, std::back_inserter(open), is_open);
  if (open.empty() && is_open(cell_.spare) && usable(*cell_.spare)) open.push_back(cell_.spare);

  // The loss of one relay does not send a seat across an ocean while its site has another.
  if (const Relay* const stand_in = nearest_spare(others, true)) {
    const double reach = spread(others.with(stand_in->site)) + kSpreadWorthAPeer;
    if (std::ranges::all_of(open,
                            [&](const Relay* relay) { return spread(others.with(relay->site)) > reach; }))
      return {stand_in};
  }
  if (const Relay* const any = open.empty() ? nearest_spare(others, false) : nullptr) return {any};
  return open;
}

}  // namespace tw::placer
