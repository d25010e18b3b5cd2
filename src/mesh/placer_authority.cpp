// When a running match should be led from somewhere else.
#include "mesh/placer.h"

namespace tw::placer {
namespace {

/// A better site that went away this lately may be restarting. Waiting for it saves a handoff.
constexpr Duration kPatience = 30s;
/// A relay on a busy host has room one moment and none the next. Moving matches to it only adds work.
constexpr Duration kRespite = 5s;

}  // namespace

bool Placer::welcoming(const Relay& relay) const {
  return steady(relay) && placing_.now >= view_.of(relay).pressed_at + kRespite;
}

/// A group has one seat on a site, so if it has one there already, it is that relay or none.
const Relay* Placer::leader_at(SiteIndex site, bool pinned) const {
  const bool seated = sites_of(mesh_, placing_.standbys).contains(site);
  const Relay* winner = nullptr;
  double best_time = kUnfit;
  for (const Relay* relay : view_.site_relays[site]) {
    if (seated && std::ranges::count(placing_.standbys, relay->id) == 0) continue;
    if (!(pinned ? steady(*relay) : welcoming(*relay))) continue;
    const double time = race(*relay, relay->threads);
    if (time < best_time) std::tie(winner, best_time) = std::pair(relay, time);
  }
  return winner;
}

/// The best other site for the players, or the match would soon move again.
const Relay* Placer::relief() const {
  if (!view_.shedding[me_.port_for(placing_.match)]) return nullptr;
  for (const SiteLag& lag : placing_.spec.sites) {
    const std::optional<SiteIndex> site = mesh_.find_site(lag.site);
    const Relay* const leader = site && *site != me_.site ? leader_at(*site, false) : nullptr;
    if (leader != nullptr) return our_turn(std::min(kShedShare, share_for(*leader))) ? leader : nullptr;
  }
  return nullptr;
}

const Relay* Placer::better_authority() const {
  const MatchSpec& spec = placing_.spec;
  const std::string& here = mesh_.sites[me_.site].name;
  if (here == spec.pinned_site) return nullptr;

  for (std::size_t i = spec.pinned_site.empty() ? 1 : 0; i <= spec.sites.size(); ++i) {
    const bool pinned = i == 0;
    const std::string& name = pinned ? spec.pinned_site : spec.sites[i - 1].site;
    if (name == here) break;
    const std::optional<SiteIndex> site = mesh_.find_site(name);
    if (!site || !clearly_better(*site)) continue;

    if (const Relay* const leader = leader_at(*site, pinned)) {
      return our_turn(pinned ? 1 : share_for(*leader)) ? leader : nullptr;
    }
    const bool expected = std::ranges::any_of(view_.site_relays[*site], [&](const Relay* relay) {
      const RelayCondition& condition = view_.of(*relay);
      if (condition.well() && std::ranges::count(placing_.avoid, relay->id) != 0) return true;
      return placing_.now < (condition.well() ? condition.steady_at : condition.since + kPatience);
    });
    if (expected) break;
  }
  return relief();
}

}  // namespace tw::placer
