#include "mesh/placer.h"

namespace tw::placer {
namespace {

/// A site serves players clearly better if their worst round trip is this much shorter.
constexpr int kClearlyBetterMs = 5;

}  // namespace

SiteSet sites_of(const Mesh& mesh, std::span<const RelayId> relays, RelayId but) {
  SiteSet sites;
  for (const RelayId id : relays) {
    if (const Relay* relay = mesh.find(id); relay != nullptr && id != but) sites = sites.with(relay->site);
  }
  return sites;
}

int diameter_ms(const MeshView& view, const SiteSet& sites) {
  int longest = 0;
  for (const SiteIndex a : sites.all()) {
    for (const SiteIndex b : sites.all()) longest = std::max<int>(longest, view.rtt_ms(a, b));
  }
  return longest;
}

/// The worst player's round trip. For a site that the spec leaves out, by way of the best one.
int Placer::lag_ms(SiteIndex site) const {
  const std::vector<SiteLag>& lags = placing_.spec.sites;
  const auto worst = [](const SiteLag& lag) { return lag.rtt_ms.empty() ? 0 : std::ranges::max(lag.rtt_ms); };
  const auto listed = std::ranges::find(lags, mesh_.sites[site].name, &SiteLag::site);
  if (listed != lags.end()) return worst(*listed);
  if (lags.empty()) return 0;
  const std::optional<SiteIndex> best = mesh_.find_site(lags.front().site);
  return std::max<int>(worst(lags.back()), best ? worst(lags.front()) + view_.rtt_ms(*best, site) : 0);
}

bool Placer::clearly_better(SiteIndex site) const {
  const std::string& pin = placing_.spec.pinned_site;
  if (site == me_.site || mesh_.sites[me_.site].name == pin) return false;
  return mesh_.sites[site].name == pin || lag_ms(site) + kClearlyBetterMs <= lag_ms(me_.site);
}

bool Placer::able(const Relay& relay) const {
  const RelayCondition& condition = view_.of(relay);
  const bool stays =
      !condition.draining || view_.drain_order(placing_.relieves) < view_.drain_order(relay.id);
  if (condition.load.is_ailing() && ailing_ == Ailing::kShunned) return false;
  return condition.up && stays && condition.offers(placing_.spec.game) &&
         !condition.load.is_closed(relay.port_for(placing_.match)) &&
         is_within(placing_.spec.allowed_sites, view_, relay) &&
         std::ranges::count(placing_.refusers, relay.id) == 0;
}

bool Placer::usable(const Relay& relay) const {
  return able(relay) && std::ranges::count(placing_.avoid, relay.id) == 0;
}

bool Placer::steady(const Relay& relay) const {
  return usable(relay) && placing_.now >= view_.of(relay).steady_at;
}

/// True for about this share of matches, and for others in the next period.
bool Placer::our_turn(double share) const {
  const auto period = static_cast<std::uint64_t>(placing_.now.time_since_epoch() / kLoadAgeMax);
  return fraction_of(scatter(period, hash_)) < std::min(share, kMovedShareMax);
}

/// Our neighbours are sending it matches too, on the strength of the same report. And a relay that has
/// just started knows less than we do about what they cost.
double Placer::share_for(const Relay& target, Move move) const {
  const RelayLoad& theirs = view_.of(target).load;
  double matches = theirs.free_millicores / (match_millicores() + 0.001);
  if (move == Move::kWithinSite) {
    matches = theirs.spare_millicores() / (match_millicores() + 0.001);
  } else if (!uses_reserve(move)) {
    matches = std::min<double>(matches, theirs.room);
  }
  return matches / (2.0 * view_.of(me_).load.leading + 1);
}

}  // namespace tw::placer
