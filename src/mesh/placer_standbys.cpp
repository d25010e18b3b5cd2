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
/// The most spread that a group takes on for the sake of load: more than admission counts on.
constexpr double kReach = 100;
/// A thread's quota of standbys is a little over the candidates' mean. Each match draws one from a range, so
/// that they do not all turn away at once. Seats that no commit waits for turn away first.
constexpr double kQuotaRange = 0.04;
/// So few standbys on a thread are not worth a longer takeover, or a longer commit, whatever the others have.
constexpr double kStandbysFew = 20;
constexpr double kStandbysWorthACommit = 60;
/// A thread with this much to spare is held only to the latter.
constexpr double kAmpleMillicores = 300;
/// Standbys leave a thread that has this many times the mean, as after a site's return.
constexpr double kQuotaPassed = 1.12;
/// Times the quota. Or every group would go to a relay that alone has room to inherit, as after its pause.
constexpr double kQuotaForHeirs = 1.3;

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

/// Of the thread that this match would use.
double Placer::standbys_on(const Relay& relay) const {
  const RelayCondition& condition = view_.of(relay);
  if (condition.thread_standbys && condition.thread_standbys->size() == relay.threads)
    return (*condition.thread_standbys)[relay.port_for(placing_.match) - 1];
  return static_cast<double>(condition.load.standing_by) / relay.threads;
}

/// Other threads are taken to have asked it for as many as we have: those of our site, or after a loss the
/// whole cell's.
double Placer::standbys_coming(const Relay& relay) const {
  if (placing_.recruits == nullptr) return 0;
  const auto asking = std::ranges::count_if(cell_.relays, [&](const Relay* member) {
    return (placing_.lost_a_seat ? member->site != relay.site : member->site == me_.site) &&
           view_.of(*member).up;
  });
  return placing_.recruits->at(relay.id, placing_.now) * static_cast<double>(asking);
}

double Placer::quota_among(std::span<const Relay* const> candidates, bool commits_wait) const {
  double standbys = 0;
  for (const Relay* const relay : candidates) standbys += standbys_on(*relay) + standbys_coming(*relay);
  const double multiple = 1 + kQuotaRange * (fraction_of(scatter(hash_)) + (commits_wait ? 1 : 0));
  return std::max(commits_wait ? kStandbysWorthACommit : kStandbysFew,
                  multiple * standbys / static_cast<double>(candidates.size()));
}

Placer::Drawbacks Placer::drawbacks(const Relay& relay, double quota) const {
  const RelayLoad& load = view_.of(relay).load;
  const double coming = standbys_coming(relay);
  const double coming_millicores = coming * relay.threads * view_.of(me_).load.costs.standing_by / 1000;
  if (load.spare_millicores() > kAmpleMillicores * relay.threads)
    quota = std::max(quota, kStandbysWorthACommit);
  return {.full = load.free_millicores <= coming_millicores,
          .over_quota = standbys_on(relay) + coming > quota,
          .uses_reserve = load.spare_millicores() <= coming_millicores};
}

/// The nearest of those with the fewest drawbacks share the matches by what they can spare, so a stale load
/// sends no herd to the one that was idlest. Only a group in need takes a relay that is crowded, or one that
/// is newly back.
const Relay* Placer::standby_beside(RelayId leaving, Need need) const {
  const SiteSet others = sites_of(mesh_, placing_.standbys, leaving);
  const bool must_inherit = others.all().size() + 2 >= group_size_ && !has_heir(leaving);
  const auto spread_with = [&](const Relay* relay) { return spread(others.with(relay->site)); };
  const auto least_spread = [&](std::span<const Relay* const> relays) {
    return spread_with(std::ranges::min(relays, {}, spread_with));
  };
  std::vector<const Relay*> open = candidates_beside(others);
  if (open.empty()) return nullptr;
  const double nearest = least_spread(open);
  const auto is_near = [&](const Relay* relay) { return spread_with(relay) <= nearest + kReach; };
  const double quota = quota_among({open.begin(), std::partition(open.begin(), open.end(), is_near)},
                                   others.all().size() < group_size_ / 2);
  const auto would_do_as_heir = [&](const Relay& relay) {
    const bool has_room = need == Need::kHeir ? could_relieve(relay, *roomiest_heir()) : could_inherit(relay);
    return has_room && standbys_on(relay) + standbys_coming(relay) <= kQuotaForHeirs * quota;
  };
  const auto drawbacks_of = [&](const Relay* relay) {
    Drawbacks all = drawbacks(*relay, quota);
    all.leaves_no_heir = must_inherit && !would_do_as_heir(*relay);
    return all;
  };
  std::erase_if(open, [&](const Relay* relay) {
    if (need == Need::kSeat) return !usable(*relay);
    if (need == Need::kHeir) return !steady(*relay) || !would_do_as_heir(*relay);
    return !steady(*relay) ||
           (need == Need::kBetterSeat ? drawbacks_of(relay).is_crowded() : drawbacks_of(relay).full);
  });
  if (open.empty()) return nullptr;

  const auto rank = [&](const Relay* relay) {
    return is_near(relay) ? std::pair(false, drawbacks_of(relay)) : std::pair(true, Drawbacks{});
  };
  const auto best = rank(std::ranges::min(open, {}, rank));
  std::erase_if(open, [&](const Relay* relay) { return rank(relay) != best; });
  const double limit = best.second.is_crowded() ? kUnfit : tolerated(least_spread(open));
  std::erase_if(open, [&](const Relay* relay) { return spread_with(relay) > limit; });
  return draw(std::move(open));
}

/// In proportion to what their threads can spare. Each has one stretch of a busy thread's cycle, so the
/// matches of a beat share a few peers, and their records a few datagrams. Each thread has its own order.
const Relay* Placer::draw(std::vector<const Relay*> relays) const {
  const auto spare = [&](const Relay* relay) {
    return (view_.of(*relay).load.spare_millicores() + 1.0) / relay->threads;
  };
  if (!placing_.beat)
    return std::ranges::min(relays, {}, [&](const Relay* relay) { return race(*relay, spare(relay)); });
  const std::uint64_t thread = Peer{me_.id, me_.port_for(placing_.match)}.key();
  std::ranges::sort(
      relays, {}, [&](const Relay* relay) { return scatter(thread, static_cast<std::uint64_t>(relay->id)); });
  double all = 0;
  for (const Relay* const relay : relays) all += spare(relay);
  const auto [from, until] = *placing_.beat;
  double left = all * std::lerp(from, until, fraction_of(scatter(hash_, thread)));
  for (const Relay* const relay : relays) {
    left -= spare(relay);
    if (left < 0) return relay;
  }
  return relays.back();
}

bool Placer::is_overburdened(const Relay& standby) const {
  if (view_.of(standby).load.spare_millicores() == 0) return true;
  if (standbys_on(standby) <= kStandbysWorthACommit) return false;
  double standbys = 0;
  double threads = 0;
  const double reach = spread(SiteSet{}.with(standby.site)) + kReach;
  for (const Relay* const member : cell_.relays) {
    if (member->site == me_.site || !able(*member) || spread(SiteSet{}.with(member->site)) > reach) continue;
    standbys += standbys_on(*member);
    ++threads;
  }
  return threads * standbys_on(standby) > kQuotaPassed * standbys;
}

/// As if the group were seated again, the nearest first.
bool Placer::is_misplaced(const Relay& standby) const {
  if (cell_.has(standby.id)) return false;
  SiteSet seated;
  while (seated.all().size() + 1 < group_size_) {
    const std::vector<const Relay*> open = candidates_beside(seated);
    if (open.empty() || std::ranges::count(open, &standby) != 0) return false;
    const auto spread_with = [&](const Relay* relay) { return spread(seated.with(relay->site)); };
    seated = seated.with(std::ranges::min(open, {}, spread_with)->site);
  }
  return true;
}

/// The one that the group would miss least. The only one that could inherit comes next to last, and one that
/// should be leading last of all.
RelayId Placer::least_useful_standby() const {
  return std::ranges::min(placing_.standbys, {}, [&](RelayId id) {
    const Relay* const relay = mesh_.find(id);
    if (relay == nullptr || !view_.of(*relay).well()) return std::tuple(-1, 0.0, 0);
    if (view_.of(*relay).load.is_ailing()) return std::tuple(0, 0.0, 0);
    const SiteSet rest = sites_of(mesh_, placing_.standbys, id);
    const bool doubled = relay->site == me_.site || rest.contains(relay->site);
    const int misplaced = is_misplaced(*relay) ? 1 : 0;
    const int rank = doubled                                  ? 2 - misplaced
                     : clearly_better(relay->site)            ? 6
                     : misplaced != 0                         ? 3
                     : could_inherit(*relay) && !has_heir(id) ? 5
                                                              : 4;
    const double relief = is_overburdened(*relay) ? kReach : 0;
    return std::tuple(rank, rank == 6 ? -lag_ms(relay->site) : spread(rest) - relief,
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
  return spread(then) <= present + kReach ? joining : nullptr;
}

/// Also how a relay gets its reserve back when the loads around it have grown.
const Relay* Placer::better_standby() const {
  if (placing_.standbys.empty() || !our_turn(kMovedShareMax / 2)) return nullptr;
  const Relay* const leaving = mesh_.find(least_useful_standby());
  if (leaving != nullptr && view_.of(*leaving).load.is_ailing()) {
    const Relay* const joining = standby_beside(leaving->id, Need::kCell);
    const SiteSet staying = sites_of(mesh_, placing_.standbys, leaving->id);
    const double reach = spread(staying.with(leaving->site)) + kReach;
    return joining != nullptr && spread(staying.with(joining->site)) <= reach ? joining : nullptr;
  }
  if (leaving == nullptr || clearly_better(leaving->site)) return nullptr;
  if (is_misplaced(*leaving)) return standby_beside(leaving->id, Need::kCell);
  if (!has_heir(kNoRelay)) return standby_to_inherit(leaving->id);
  const double present = spread(sites_of(mesh_, placing_.standbys));
  const bool evicted = our_turn(kShedShare) && is_overburdened(*leaving);
  const double worth_it = kSpreadWorthAMove * (present + (evicted ? kReach : 0));
  if (worth_it < spread({})) return nullptr;

  const SiteSet staying = sites_of(mesh_, placing_.standbys, leaving->id);
  const Relay* const joining = standby_beside(leaving->id, Need::kBetterSeat);
  if (joining == nullptr || joining == leaving || spread(staying.with(joining->site)) > worth_it)
    return nullptr;
  if (is_overburdened(*joining)) return nullptr;
  return our_turn(share_for(*joining, Move::kBetterSite)) ? joining : nullptr;
}

}  // namespace tw::placer
