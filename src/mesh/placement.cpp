#include "mesh/placement.h"

#include <limits>

#include "mesh/scatter.h"

namespace tw {
namespace {

/// Below these, nearer is no better: the gate never holds a frame, and a takeover is as quick as it gets.
constexpr double kNearEnoughMs = 12;
constexpr double kCloseEnoughMs = 16;
/// Sites within this factor of the least spread share the standbys.
constexpr double kSpreadTolerance = 1.1;
/// Replacing a standby must gain more than that tolerance, or a fair choice would be undone.
constexpr double kSpreadWorthAMove = 0.8;
/// What we give, in spread, to keep a standby off a site that could not take the match over.
constexpr double kCrowdedPenalty = 40;
/// A relay begins to count as crowded when it can spare less than this of each thread.
constexpr double kAmpleMillicores = 150;

/// A site serves players clearly better if their worst round trip is this much shorter.
constexpr int kClearlyBetterMs = 5;
/// A standby is half as likely to be first heir for each this much that it adds to the players' lag.
constexpr double kHeirHalvingMs = 10;
constexpr double kIdleWeight = 0.1;
/// A better site that went away this lately may be restarting. Waiting for it saves a handoff.
constexpr Duration kPatience = 5s;
/// Loads are at most about this stale, so moves are rationed by it.
constexpr Duration kRationPeriod = 500ms;
constexpr double kMovedShareMax = 0.5;
constexpr double kShedShare = 0.05;
/// Well below the load at which a relay sheds, so that a match does not go back and forth.
constexpr std::uint16_t kWelcomingBusyPermille = 700;

constexpr double kUnfit = std::numeric_limits<double>::infinity();

/// The sites of a group's standbys, with no allocation.
class SiteSet {
 public:
  static constexpr std::size_t kSitesMax = 8;

  [[nodiscard]] SiteSet with(SiteIndex site) const {
    SiteSet more = *this;
    if (count_ < kSitesMax) more.sites_[more.count_++] = site;
    return more;
  }
  [[nodiscard]] std::span<const SiteIndex> all() const { return {sites_.data(), count_}; }
  [[nodiscard]] bool contains(SiteIndex site) const { return std::ranges::count(all(), site) != 0; }

 private:
  std::array<SiteIndex, kSitesMax> sites_{};
  std::size_t count_ = 0;
};

SiteSet sites_of(const Mesh& mesh, std::span<const RelayId> relays, RelayId but = kNoRelay) {
  SiteSet sites;
  for (const RelayId id : relays) {
    if (const Relay* relay = mesh.find(id); relay != nullptr && id != but) sites = sites.with(relay->site);
  }
  return sites;
}

/// The longest round trip among the sites.
int diameter_ms(const MeshView& view, const SiteSet& sites) {
  int longest = 0;
  for (const SiteIndex a : sites.all()) {
    for (const SiteIndex b : sites.all()) longest = std::max<int>(longest, view.rtt_ms(a, b));
  }
  return longest;
}

class Placer {
 public:
  explicit Placer(const Placing& placing)
      : placing_(placing),
        view_(placing.view),
        mesh_(*view_.mesh),
        me_(view_.me()),
        hash_(std::hash<MatchId>{}(placing.match)) {}

  [[nodiscard]] const Relay* standby_beside(const SiteSet& others, bool in_need) const;
  [[nodiscard]] std::vector<RelayId> ranking() const;
  [[nodiscard]] const Relay* better_authority() const;
  [[nodiscard]] const Relay* better_standby() const;

 private:
  [[nodiscard]] double spread(const SiteSet& standbys) const;
  [[nodiscard]] int lag_ms(SiteIndex site) const;
  [[nodiscard]] bool clearly_better(SiteIndex site) const;
  [[nodiscard]] bool usable(const Relay& relay) const;
  [[nodiscard]] bool steady(const Relay& relay) const;
  [[nodiscard]] bool welcoming(const Relay& relay) const;
  [[nodiscard]] double heir_time(RelayId id) const;
  [[nodiscard]] RelayId least_useful_standby() const;
  [[nodiscard]] const Relay* leader_at(SiteIndex site, bool pinned) const;
  [[nodiscard]] const Relay* relief() const;
  [[nodiscard]] double share_for(const Relay& leader) const;
  [[nodiscard]] bool our_turn(double share) const;

  [[nodiscard]] double crowding(const Relay& relay) const;
  [[nodiscard]] double cores_below(int busy_permille, const Relay& relay) const {
    return relay.threads * std::max(0, busy_permille - view_.of(relay).load.busy_permille) / 1000.0;
  }
  [[nodiscard]] double race(const Relay& relay, double weight) const {
    return race_time(scatter(hash_, static_cast<std::uint64_t>(relay.id)), weight);
  }

  const Placing& placing_;
  const MeshView& view_;
  const Mesh& mesh_;
  const Relay& me_;
  std::uint64_t hash_;
};

/// What a group's shape costs, in milliseconds. Every commit waits for the standby that completes a
/// majority, so that one counts double. Only a takeover waits for the longest link.
double Placer::spread(const SiteSet& standbys) const {
  std::array<std::uint16_t, SiteSet::kSitesMax> trips{};
  const std::span<std::uint16_t> used(trips.data(), standbys.all().size());
  std::ranges::transform(standbys.all(), used.begin(),
                         [&](SiteIndex site) { return view_.rtt_ms(me_.site, site); });
  const std::size_t needed = std::min(used.size(), mesh_.group_size() / 2);
  double commit_ms = kNearEnoughMs;
  if (needed > 0) {
    std::ranges::nth_element(used, used.begin() + static_cast<std::ptrdiff_t>(needed) - 1);
    commit_ms = std::max<double>(commit_ms, used[needed - 1]);
  }
  return 2 * commit_ms + std::max<double>(kCloseEnoughMs, diameter_ms(view_, standbys.with(me_.site)));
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

bool Placer::usable(const Relay& relay) const {
  return view_.of(relay).can_host(placing_.spec.game) && std::ranges::count(placing_.avoid, relay.id) == 0;
}

bool Placer::steady(const Relay& relay) const {
  return usable(relay) && placing_.now >= view_.of(relay).steady_at;
}

bool Placer::welcoming(const Relay& relay) const {
  const RelayLoad& load = view_.of(relay).load;
  return steady(relay) && load.room > 0 && load.busy_permille <= kWelcomingBusyPermille;
}

/// It rises by degrees: after a failure every group chooses at once, before any load is reported again.
double Placer::crowding(const Relay& relay) const {
  const RelayLoad& load = view_.of(relay).load;
  const double shortfall = std::max(0.0, 1 - load.spare_millicores / (kAmpleMillicores * relay.threads));
  const double excess =
      std::max(0, load.busy_permille - kWelcomingBusyPermille) / (1000.0 - kWelcomingBusyPermille);
  return kCrowdedPenalty * (shortfall + excess);
}

/// True for about this share of matches, and for others in the next period.
bool Placer::our_turn(double share) const {
  const auto period = static_cast<std::uint64_t>(placing_.now.time_since_epoch() / kRationPeriod);
  return fraction_of(scatter(period, hash_)) < std::min(share, kMovedShareMax);
}

/// Relays share the matches in proportion to what they can spare, so a stale load sends no herd to the
/// one that was idlest. Only a group in need takes a relay that is crowded or newly back.
const Relay* Placer::standby_beside(const SiteSet& others, bool in_need) const {
  const auto fit = [&](const Relay& relay) {
    return in_need ? usable(relay) : steady(relay) && crowding(relay) == 0;
  };
  const auto for_each_candidate = [&](const double& limit, const auto& visit) {
    for (std::size_t index = 0; index < mesh_.sites.size(); ++index) {
      const auto site = static_cast<SiteIndex>(index);
      if (site == me_.site || others.contains(site)) continue;
      const double cost = spread(others.with(site));
      if (cost > limit) continue;
      for (const Relay* relay : view_.site_relays[site]) {
        const double penalty = crowding(*relay);
        if (cost + penalty <= limit && fit(*relay)) visit(*relay, cost + penalty);
      }
    }
  };

  double least = kUnfit;
  for_each_candidate(least, [&](const Relay&, double cost) { least = cost; });
  const Relay* winner = nullptr;
  double best_time = kUnfit;
  for_each_candidate(least * kSpreadTolerance, [&](const Relay& relay, double) {
    const double time = race(relay, view_.of(relay).load.spare_millicores + 1.0);
    if (time < best_time) std::tie(winner, best_time) = std::pair(&relay, time);
  });
  return winner;
}

/// A whole site can fail, so heirs share by what their sites can spare. Idle time counts a little too:
/// when nobody can spare anything, or when the reserve is for the very matches that a drain is moving.
double Placer::heir_time(RelayId id) const {
  const Relay* const relay = mesh_.find(id);
  if (relay == nullptr || !view_.of(*relay).well()) return kUnfit;
  if (mesh_.sites[relay->site].name == placing_.spec.pinned_site) return 0;
  double cores = 0.001;
  for (const Relay* mate : view_.site_relays[relay->site]) {
    if (!view_.of(*mate).well()) continue;
    cores += view_.of(*mate).load.spare_millicores / 1000.0 + kIdleWeight * cores_below(1000, *mate);
  }
  const double halvings = std::clamp((lag_ms(relay->site) - lag_ms(me_.site)) / kHeirHalvingMs, -50.0, 50.0);
  // A race of its own: the standbys are the winners of the other one.
  return race_time(scatter(~hash_, static_cast<std::uint64_t>(id)), cores * std::exp2(-halvings));
}

/// The one that the group would miss least. A standby that should be leading comes last of all.
RelayId Placer::least_useful_standby() const {
  return std::ranges::min(placing_.standbys, {}, [&](RelayId id) {
    const Relay* const relay = mesh_.find(id);
    if (relay == nullptr || !view_.of(*relay).well()) return std::tuple(0, 0.0, 0);
    const SiteSet rest = sites_of(mesh_, placing_.standbys, id);
    const bool doubled = relay->site == me_.site || rest.contains(relay->site);
    const int rank = doubled ? 1 : clearly_better(relay->site) ? 3 : 2;
    return std::tuple(rank, rank == 3 ? -lag_ms(relay->site) : spread(rest) - crowding(*relay),
                      -view_.rtt_ms(me_.site, relay->site));
  });
}

std::vector<RelayId> Placer::ranking() const {
  std::vector<RelayId> ranked(placing_.standbys.begin(), placing_.standbys.end());
  const RelayId surplus = ranked.size() >= mesh_.group_size() ? least_useful_standby() : kNoRelay;
  std::ranges::sort(ranked, {}, [&](RelayId id) { return std::tuple(id == surplus, heir_time(id), id); });
  return ranked;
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

/// Our neighbours are sending it matches too, on the strength of the same report. And a relay that has
/// just started knows less than we do about what they cost.
double Placer::share_for(const Relay& leader) const {
  const RelayLoad& ours = view_.of(me_).load;
  const double affordable =
      1e6 * cores_below(kWelcomingBusyPermille + 100, leader) / (ours.match_microcores + 1);
  return std::min<double>(view_.of(leader).load.room, affordable) / (2.0 * ours.leading + 1);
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

/// Also how a relay gets its reserve back when the loads around it have grown.
const Relay* Placer::better_standby() const {
  if (placing_.standbys.empty() || !our_turn(kMovedShareMax / 2)) return nullptr;
  const Relay* const leaving = mesh_.find(least_useful_standby());
  if (leaving == nullptr || clearly_better(leaving->site)) return nullptr;
  const double present = spread(sites_of(mesh_, placing_.standbys));
  const bool evicted = view_.of(*leaving).load.spare_millicores == 0 && our_turn(kShedShare);
  const double worth_it = kSpreadWorthAMove * (present + (evicted ? crowding(*leaving) : 0));
  if (worth_it < spread({})) return nullptr;

  const SiteSet staying = sites_of(mesh_, placing_.standbys, leaving->id);
  const Relay* const joining = standby_beside(staying, false);
  if (joining == nullptr || spread(staying.with(joining->site)) > worth_it) return nullptr;
  return our_turn(share_for(*joining)) ? joining : nullptr;
}

std::optional<RelayId> id_of(const Relay* relay) {
  return relay != nullptr ? std::optional(relay->id) : std::nullopt;
}

}  // namespace

std::optional<RelayId> choose_standby(const Placing& placing) {
  return id_of(Placer(placing).standby_beside(sites_of(*placing.view.mesh, placing.standbys), true));
}

std::vector<RelayId> rank_standbys(const Placing& placing) {
  return Placer(placing).ranking();
}

std::optional<RelayId> better_authority(const Placing& placing) {
  return id_of(Placer(placing).better_authority());
}

std::optional<RelayId> better_standby(const Placing& placing) {
  return id_of(Placer(placing).better_standby());
}

Duration round_trip_to(const MeshView& view, RelayId relay) {
  const Duration guess = std::chrono::milliseconds(MeshView::kGuessedRttMs);
  const Relay* const found = view.mesh->find(relay);
  return found != nullptr ? view.of(*found).rtt.value_or(guess) : guess;
}

bool is_far_flung(const MeshView& view, std::span<const RelayId> seats) {
  if (seats.size() < 3) return true;
  // The lease runs out. Then the heir needs a pre-vote, a vote and a commit, and may defer for a round.
  const int lease_ms = std::max(150, diameter_ms(view, sites_of(*view.mesh, seats)) + 100);
  return lease_ms + 4 * diameter_ms(view, sites_of(*view.mesh, seats.subspan(1))) > 950;
}

}  // namespace tw
