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
/// A relay keeps to this many partners on a site, since each further peer costs a thread up to 500 datagrams
/// a second.
constexpr std::size_t kPartnersMax = 2;
/// What we give to keep to the first. A relay whose spare merely wavers stays our partner.
constexpr double kFurtherPartnerPenalty = 45;
/// A standby takes little of a core but much of a link, whose limit shows only once it is met. So we give up
/// to this to keep off a relay with more seats than its neighbours: less than to keep off one with no time at
/// all.
constexpr double kHerdPenalty = 50;
/// That penalty rises between these multiples of the neighbours' seats.
constexpr double kHerdFrom = 1.1;
constexpr double kHerdAt = 1.4;
/// So few seats on a thread are no herd, whatever the neighbours have.
constexpr double kSeatsFew = 20;
constexpr int kRegionMs = 60;

/// Of the relays that are well.
struct SeatCount {
  double seats = 0;
  double threads = 0;

  void add(const MeshView& view, SiteIndex site) {
    for (const Relay* relay : view.site_relays[site]) {
      const RelayCondition& condition = view.of(*relay);
      if (!condition.well()) continue;
      seats += condition.load.leading + condition.load.standing_by;
      threads += relay->threads;
    }
  }
  [[nodiscard]] double each_thread() const { return threads > 0 ? seats / threads : 0; }
};

double tolerated(double spread) {
  return std::min(spread * kSpreadTolerance, spread + kSpreadToleranceMaxMs);
}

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
std::size_t Placer::partner_at(SiteIndex site) const {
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
  const std::vector<const Relay*>& relays = view_.site_relays[site];
  std::size_t place = 0;
  while (place + 1 < relays.size() && (left -= relays[place]->threads) >= 0) ++place;
  return place;
}

/// Further partners follow in an order that is the same for all our matches, so that those which the first
/// cannot take add one peer and not a whole site. Two sites count in opposite directions, which makes further
/// partners mutual. Each pair of sites starts that count elsewhere, so a lost relay's share falls on many.
Placer::Candidate Placer::candidate_at(SiteIndex site, const auto& penalty_of) const {
  const std::vector<const Relay*>& relays = view_.site_relays[site];
  const std::size_t count = relays.size();
  if (count == 0) return {};
  const std::size_t partner = partner_at(site);
  Candidate best;
  std::size_t passed = 0;
  for (std::size_t turn = 0; turn < count && passed < kPartnersMax; ++turn) {
    const double further = passed > 0 ? kFurtherPartnerPenalty : 0;
    if (further >= best.cost) break;
    const std::size_t away = turn == 0 ? 0 : 1 + (turn + site + me_.site) % (count - 1);
    const Relay* const relay = relays[(site > me_.site ? partner + away : partner + count - away) % count];
    if (const double cost = further + penalty_of(*relay); cost < best.cost) best = {relay, cost};
    if (usable(*relay)) ++passed;
  }
  return best;
}

/// The mean for a thread, over the sites that we would choose for their distance alone, or over our whole
/// region if that is more. So a site is never held to the share of those that are too far to be of use.
double Placer::fair_seats(const SiteSet& others) const {
  const auto is_open = [&](SiteIndex site) {
    return site != me_.site && !others.contains(site) &&
           std::ranges::any_of(view_.site_relays[site], [&](const Relay* relay) { return usable(*relay); });
  };
  double least = kUnfit;
  for (std::size_t index = 0; index < mesh_.sites.size(); ++index) {
    const auto site = static_cast<SiteIndex>(index);
    if (is_open(site)) least = std::min(least, spread(others.with(site)));
  }
  SeatCount nearest;
  SeatCount region;
  for (std::size_t index = 0; index < mesh_.sites.size(); ++index) {
    const auto site = static_cast<SiteIndex>(index);
    if (is_open(site) && spread(others.with(site)) <= tolerated(least)) nearest.add(view_, site);
    if (view_.rtt_ms(me_.site, site) <= kRegionMs) region.add(view_, site);
  }
  return std::max({nearest.each_thread(), region.each_thread(), kSeatsFew});
}

double Placer::herding(const Relay& relay, double fair) const {
  const RelayLoad& load = view_.of(relay).load;
  const double share = (load.leading + load.standing_by) / (fair * relay.threads);
  return kHerdPenalty * std::clamp((share - kHerdFrom) / (kHerdAt - kHerdFrom), 0.0, 1.0);
}

/// Sites share the matches by what our partners there can spare, times their size, so a stale load sends no
/// herd to the one that was idlest. Only a group in need takes a relay that is crowded, or one that is newly
/// back.
const Relay* Placer::standby_beside(RelayId leaving, Need need) const {
  const SiteSet others = sites_of(mesh_, placing_.standbys, leaving);
  const bool must_inherit = others.all().size() + 2 >= group_size_ && !has_heir(leaving);
  const double fair = fair_seats(others);
  const auto heir_penalty = [&](const Relay& relay) {
    return must_inherit && !could_inherit(relay) ? kNoHeirPenalty : 0;
  };
  // In a crowd that only decides between sites. A site's other relay would get every seat for having room to
  // inherit one.
  const bool in_crowd = placing_.lost_a_seat;
  const auto penalty_of = [&](const Relay& relay) {
    const double burden = crowding(relay) + herding(relay, fair);
    const bool fit = need == Need::kSeat
                         ? usable(relay)
                         : steady(relay) && (need == Need::kHeir ? could_inherit(relay) : burden == 0);
    return fit ? burden + (in_crowd ? 0 : heir_penalty(relay)) : kUnfit;
  };
  const auto for_each_candidate = [&](const double& limit, const auto& visit) {
    for (std::size_t index = 0; index < mesh_.sites.size(); ++index) {
      const auto site = static_cast<SiteIndex>(index);
      if (site == me_.site || others.contains(site)) continue;
      const double cost = spread(others.with(site));
      if (cost > limit) continue;
      const auto [relay, penalty] = candidate_at(site, penalty_of);
      if (relay == nullptr) continue;
      const double total = cost + penalty + (in_crowd ? heir_penalty(*relay) : 0);
      if (total <= limit) visit(*relay, total);
    }
  };

  double least = kUnfit;
  for_each_candidate(least, [&](const Relay&, double cost) { least = cost; });
  const Relay* winner = nullptr;
  double best_time = kUnfit;
  for_each_candidate(tolerated(least), [&](const Relay& relay, double /*cost*/) {
    SeatCount site;
    site.add(view_, relay.site);
    const double mates = std::max(site.threads / relay.threads, 1.0);
    const double time = race(relay, mates * (view_.of(relay).load.spare_millicores() + 1.0));
    if (time < best_time) std::tie(winner, best_time) = std::pair(&relay, time);
  });
  return winner;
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
