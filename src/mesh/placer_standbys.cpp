// Where standbys go, and when one is replaced.
#include "mesh/placer.h"

namespace tw::placer {
namespace {

/// Below these, nearer is no better: the gate never holds a frame, and a takeover is as quick as it gets.
constexpr double kNearEnoughMs = 12;
constexpr double kCloseEnoughMs = 16;
/// With the relays' own waits a longer commit misses the next tick, which costs more than its milliseconds.
constexpr double kGatedFromMs = 13;
constexpr double kGatedPenalty = 4;
/// Sites within this factor of the least spread share the standbys.
constexpr double kSpreadTolerance = 1.1;
/// And within this much of it, since a takeover can cross the longest link three times.
constexpr double kSpreadToleranceMaxMs = 8;
/// Replacing a standby must gain more than that tolerance, or a fair choice would be undone.
constexpr double kSpreadWorthAMove = 0.8;
/// What we give, in spread, to keep a standby off a site that could not take the match over.
constexpr double kCrowdedPenalty = 40;
/// A relay begins to count as crowded when it can spare less than this of each thread.
constexpr double kAmpleMillicores = 150;
/// What we give to have one standby that could: more than admission counts on, whatever else is crowded.
constexpr double kNoHeirPenalty = 100;
/// A partner that can spare this share of what another relay of its site can is as good as that one.
constexpr double kPartnerSpareMin = 0.6;
/// And so is one that is this little more crowded. Each further peer costs a thread 500 datagrams a second.
constexpr double kPartnerPenaltyMax = kCrowdedPenalty / 2;

}  // namespace

/// What a group's shape costs, in milliseconds. Every commit waits for the standby that completes a
/// majority, so that one counts double. Only a takeover waits for the longest link.
double Placer::spread(const SiteSet& standbys) const {
  std::array<std::uint16_t, SiteSet::kSitesMax> trips{};
  const std::span<std::uint16_t> used(trips.data(), standbys.all().size());
  std::ranges::transform(standbys.all(), used.begin(),
                         [&](SiteIndex site) { return view_.rtt_ms(me_.site, site); });
  const std::size_t needed = std::min(used.size(), group_size_ / 2);
  double commit_ms = kNearEnoughMs;
  if (needed > 0) {
    std::ranges::nth_element(used, used.begin() + static_cast<std::ptrdiff_t>(needed) - 1);
    commit_ms = std::max<double>(commit_ms, used[needed - 1]);
  }
  return 2 * commit_ms + (commit_ms > kGatedFromMs ? kGatedPenalty : 0) +
         std::max<double>(kCloseEnoughMs, diameter_ms(view_, standbys.with(me_.site)));
}

/// After a failure every group chooses at once, before any load is reported again. So each match reckons
/// as if a random part of that crowd had got there first, and a relay gets about as many as it can take.
double Placer::crowding(const Relay& relay) const {
  const RelayLoad& load = view_.of(relay).load;
  const double ahead = fraction_of(scatter(hash_)) * view_.influx_millicores[relay.site];
  const double shortfall =
      1 - std::max(0.0, load.spare_millicores() - ahead) / (kAmpleMillicores * relay.threads);
  const double excess = (1 - (load.free_millicores - ahead) / (kAmpleMillicores * relay.threads)) / 2;
  return kCrowdedPenalty * (std::max(0.0, shortfall) + std::clamp(excess, 0.0, 2.0));
}

/// A trunk datagram is full only if many matches go the same way, so a relay keeps to one or two partners on
/// each site. Every site's relays are laid along a line of the same length, each as long as it has threads.
/// The match takes a point on our stretch, and its partner is the relay at that point.
const Relay& Placer::partner_at(SiteIndex site) const {
  const auto threads_of = [&](SiteIndex of, const Relay* before) {
    double threads = 0;
    for (const Relay* relay : view_.site_relays[of]) {
      if (relay == before) break;
      threads += relay->threads;
    }
    return threads;
  };
  const double ours = threads_of(me_.site, &me_) + fraction_of(scatter(hash_ + 1)) * me_.threads;
  double left = ours / threads_of(me_.site, nullptr) * threads_of(site, nullptr);
  for (const Relay* relay : view_.site_relays[site]) {
    left -= relay->threads;
    if (left < 0) return *relay;
  }
  return *view_.site_relays[site].back();
}

/// Relays share the matches in proportion to what they can spare, so a stale load sends no herd to the
/// one that was idlest. Only a group in need takes a relay that is crowded, or one that is newly back.
const Relay* Placer::standby_beside(RelayId leaving, Need need) const {
  const SiteSet others = sites_of(mesh_, placing_.standbys, leaving);
  const bool must_inherit = others.all().size() + 2 >= group_size_ && !has_heir(leaving);
  const auto fit = [&](const Relay& relay) {
    if (need == Need::kSeat) return usable(relay);
    return steady(relay) && (need == Need::kHeir ? could_inherit(relay) : crowding(relay) == 0);
  };
  const auto penalty_of = [&](const Relay& relay) {
    return crowding(relay) + (must_inherit && !could_inherit(relay) ? kNoHeirPenalty : 0);
  };
  const auto for_each_candidate = [&](const double& limit, const auto& visit) {
    for (std::size_t index = 0; index < mesh_.sites.size(); ++index) {
      const auto site = static_cast<SiteIndex>(index);
      if (site == me_.site || others.contains(site)) continue;
      const double cost = spread(others.with(site));
      if (cost > limit) continue;
      for (const Relay* relay : view_.site_relays[site]) {
        const double penalty = penalty_of(*relay);
        if (cost + penalty <= limit && fit(*relay)) visit(*relay, cost + penalty);
      }
    }
  };

  double least = kUnfit;
  for_each_candidate(least, [&](const Relay&, double cost) { least = cost; });
  const Relay* winner = nullptr;
  double best_time = kUnfit;
  const auto enter = [&](const Relay& relay, double /*cost*/ = 0) {
    const double time = race(relay, view_.of(relay).load.spare_millicores() + 1.0);
    if (time < best_time) std::tie(winner, best_time) = std::pair(&relay, time);
  };
  for_each_candidate(std::min(least * kSpreadTolerance, least + kSpreadToleranceMaxMs), enter);
  if (winner == nullptr) return nullptr;

  // With the crowd after a failure reckoned in, a site's idlest relay may be the only one within the
  // tolerance, for every match at once. So all its mates run too.
  if (view_.influx_millicores[winner->site] > 0) {
    for (const Relay* mate : view_.site_relays[winner->site]) {
      if (fit(*mate)) enter(*mate);
    }
  }

  // The draw has chosen the site. Within it the partner goes first, unless it is clearly worse off.
  const Relay& partner = partner_at(winner->site);
  if (!fit(partner) || penalty_of(partner) > penalty_of(*winner) + kPartnerPenaltyMax) return winner;
  const auto spare = [&](const Relay& relay) {
    return (view_.of(relay).load.spare_millicores() + 1.0) / relay.threads;
  };
  return fraction_of(scatter(hash_ + 2)) * kPartnerSpareMin * spare(*winner) < spare(partner) ? &partner
                                                                                              : winner;
}

/// The one that the group would miss least. The only one that could inherit comes next to last, and one that
/// should be leading last of all.
RelayId Placer::least_useful_standby() const {
  return std::ranges::min(placing_.standbys, {}, [&](RelayId id) {
    const Relay* const relay = mesh_.find(id);
    if (relay == nullptr || !view_.of(*relay).well()) return std::tuple(0, 0.0, 0);
    const SiteSet rest = sites_of(mesh_, placing_.standbys, id);
    const bool doubled = relay->site == me_.site || rest.contains(relay->site);
    const int rank = doubled                                  ? 1
                     : clearly_better(relay->site)            ? 4
                     : could_inherit(*relay) && !has_heir(id) ? 3
                                                              : 2;
    return std::tuple(rank, rank == 4 ? -lag_ms(relay->site) : spread(rest) - crowding(*relay),
                      -view_.rtt_ms(me_.site, relay->site));
  });
}

const Relay* Placer::standby_to_inherit(RelayId leaving) const {
  const Relay* const heir = roomiest_heir();
  const Relay* const joining =
      heir != nullptr && heir_room(*heir) < 0 ? standby_beside(leaving, Need::kHeir) : nullptr;
  if (joining == nullptr || !our_turn_to_relieve(*heir, *joining)) return nullptr;
  const double present = spread(sites_of(mesh_, placing_.standbys));
  const SiteSet then = sites_of(mesh_, placing_.standbys, leaving).with(joining->site);
  return spread(then) <= present + kNoHeirPenalty ? joining : nullptr;
}

/// Also how a relay gets its reserve back when the loads around it have grown.
const Relay* Placer::better_standby() const {
  if (placing_.standbys.empty() || !our_turn(kMovedShareMax / 2)) return nullptr;
  const Relay* const leaving = mesh_.find(least_useful_standby());
  if (leaving == nullptr || clearly_better(leaving->site)) return nullptr;
  if (!has_heir(kNoRelay)) return standby_to_inherit(leaving->id);
  const double present = spread(sites_of(mesh_, placing_.standbys));
  const bool evicted = view_.of(*leaving).load.spare_millicores() == 0 && our_turn(kShedShare);
  const double worth_it = kSpreadWorthAMove * (present + (evicted ? crowding(*leaving) : 0));
  if (worth_it < spread({})) return nullptr;

  const SiteSet staying = sites_of(mesh_, placing_.standbys, leaving->id);
  const Relay* const joining = standby_beside(leaving->id, Need::kBetterSeat);
  if (joining == nullptr || spread(staying.with(joining->site)) > worth_it) return nullptr;
  return our_turn(share_for(*joining, Move::kBetterSite)) ? joining : nullptr;
}

}  // namespace tw::placer
