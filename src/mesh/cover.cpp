#include "mesh/cover.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <map>

#include "mesh/cell_layout.h"

namespace tw {
namespace {

/// Beyond the sites that a group would choose if all had room. Placement goes this far to find an heir.
constexpr int kFurtherMs = 20;
/// Past this a thread cannot play its matches at their full rate at all.
constexpr double kBusySaturated = 0.98;
/// Of a site's usual reserve for new seats, toward those that limited matches force on it. The rest is slack,
/// since those also leave less choice of heirs.
constexpr double kReserveCounted = 0.5;

}  // namespace

/// A light match is mostly packets, which get cheaper as a thread fills. A heavy one is mostly its game,
/// which gets dearer then, and as play goes on. So a thread that filled at once keeps some room until its
/// matches have been `played` for a while. On a fast machine only its standbys' replay shows a game to be
/// heavy.
double busy_limit_in_real_time(double leading, double replay, double played) {
  constexpr double kLight = 0.008;
  constexpr double kHeavy = 0.012;
  constexpr double kHeavyReplay = 0.001;
  constexpr double kLimitIfHeavy = 0.70;
  constexpr double kLimitIfHeavyAndNew = 0.60;
  const double by_tick = (leading - kLight) / (kHeavy - kLight);
  const double weight = std::clamp(std::max(by_tick, replay / kHeavyReplay), 0.0, 1.0);
  return std::lerp(kBusyLimitInRealTime, std::lerp(kLimitIfHeavyAndNew, kLimitIfHeavy, played), weight);
}

Cover::Cover(std::shared_ptr<const MeshView> view, double limit)
    : view_(std::move(view)),
      sites_(view_->site_relays.size()),
      limit_(limit),
      group_size_(view_->mesh->group_size()) {
  find_shares();
  sites_up_ = std::ranges::count(sites_, true, &SiteState::up);
  // Otherwise no new seat would come here.
  if (std::cmp_less_equal(std::ranges::count(sites_, true, &SiteState::in_cells), group_size_)) return;

  for (std::size_t index = 0; index < sites_.size(); ++index) {
    SiteState& lost = sites_[index];
    if (!lost.in_cells) continue;
    const std::vector<SiteIndex> cover = covering(static_cast<SiteIndex>(index), nullptr);
    if (std::ranges::count(cover, view_->me().site) == 0) continue;
    const double ours = share_of_new_seats(lost.seats, cover);
    for (const auto& [relay, part] : lost.shares) {
      const RelayLoad& load = view_->of(*relay).load;
      lost.new_seats_here += 1e-6 * load.costs.standing_by * (load.leading + load.standing_by) * part * ours;
    }
  }
}

/// Threads share alike, but a site takes no second seat of a match. So where sites are few, a small one gets
/// what the large ones cannot.
double Cover::share_of_new_seats(double seats, std::vector<SiteIndex> cover) const {
  if (seats == 0) return 0;
  const auto most_for_a_thread = [&](SiteIndex site) {
    return std::max(matches_ - sites_[site].seats, 0.0) / sites_[site].threads;
  };
  std::ranges::sort(cover, {}, most_for_a_thread);
  double threads = 0;
  for (const SiteIndex site : cover) threads += sites_[site].threads;
  double left = seats;
  for (const SiteIndex site : cover) {
    const double each = std::min(left / threads, most_for_a_thread(site));
    if (site == view_->me().site) return each / seats;
    left -= each * sites_[site].threads;
    threads -= sites_[site].threads;
  }
  return 0;
}

void Cover::find_shares() {
  const Relay& me = view_->me();
  std::map<const Relay*, std::bitset<256>> ports;
  for (unsigned port = 1; port <= me.threads; ++port) {
    for (const Cell* const cell : view_->cells->of({me.id, static_cast<PortIndex>(port)})) {
      for (const Relay* const relay : cell->relays) ports[relay].set(cell->thread_at(*relay).port);
    }
  }
  double own_threads = 0;
  for (const auto& [relay, its] : ports) {
    const auto threads = static_cast<double>(its.count());
    if (relay->site == me.site) own_threads += threads;
    if (view_->of(*relay).well()) sites_[relay->site].shares.push_back({relay, threads / relay->threads});
  }
  for (std::size_t index = 0; index < sites_.size(); ++index) {
    SiteState& site = sites_[index];
    site.in_cells = !site.shares.empty();
    if (const std::vector<const Relay*>& relays = view_->site_relays[index];
        !site.in_cells && !relays.empty()) {
      const double part = std::min(1.0, own_threads / static_cast<double>(threads_of(relays)));
      for (const Relay* const relay : relays) {
        if (view_->of(*relay).well()) site.shares.push_back({relay, part});
      }
    }
    site.up = !site.shares.empty();
    for (const auto& [relay, part] : site.shares) {
      const RelayLoad& load = view_->of(*relay).load;
      site.threads += part * relay->threads;
      site.seats += part * (load.leading + load.standing_by);
      matches_ += site.in_cells ? part * load.leading : 0;
    }
  }
}

std::vector<SiteIndex> Cover::covering(SiteIndex lost, const MatchSpec* spec) const {
  std::vector<SiteIndex> sites;
  for (std::size_t index = 0; index < sites_.size(); ++index) {
    const auto site = static_cast<SiteIndex>(index);
    if (site != lost && is_up(site) && (spec == nullptr || spec->allows(view_->mesh->sites[site].name)))
      sites.push_back(site);
  }
  const std::size_t standbys = std::min(sites.size(), group_size_ - 1);
  const auto needed_end = sites.begin() + static_cast<std::ptrdiff_t>(standbys);
  std::ranges::partial_sort(sites, needed_end, {}, [&](SiteIndex site) {
    return std::tuple(!sites_[site].in_cells, view_->rtt_ms(lost, site), site);
  });
  int reach_ms = -1;
  for (const SiteIndex site : std::span(sites).first(standbys))
    reach_ms = std::max(reach_ms, view_->rtt_ms(lost, site) + kFurtherMs);
  const auto is_out = [&](SiteIndex site) {
    return !sites_[site].in_cells || view_->rtt_ms(lost, site) > reach_ms;
  };
  sites.erase(std::remove_if(needed_end, sites.end(), is_out), sites.end());
  return sites;
}

Cover::Room Cover::room_after(SiteIndex lost, const MatchSpec* spec) const {
  if (spec != nullptr) return add_up_room(lost, spec);
  std::optional<Room>& room = sites_[lost].room_for_any;
  if (!room) room = add_up_room(lost, nullptr);
  return *room;
}

double Cover::room_within(const MatchSpec& spec, double share) const {
  std::vector<SiteIndex> allowed;
  for (const std::string& name : spec.allowed_sites) {
    if (const auto site = view_->mesh->find_site(name); site && is_up(*site)) allowed.push_back(*site);
  }
  double least = std::numeric_limits<double>::infinity();
  if (allowed.size() <= group_size_ || allowed.size() == sites_up_) return least;
  const auto choices = static_cast<double>(allowed.size() - group_size_);
  for (const SiteIndex lost : allowed) {
    const double seats = sites_[lost].seats;
    const double usual_for_a_thread =
        kReserveCounted * seats / (room_after(lost).threads - sites_[lost].threads);
    for (const SiteIndex site : allowed) {
      const SiteState& heir = sites_[site];
      const double more =
          share * std::min(seats, matches_ - heir.seats) / choices - usual_for_a_thread * heir.threads;
      if (site == lost || more <= 0) continue;
      double left = -1e-6 * view_->of(view_->me()).load.costs.standing_by * more;
      for (const auto& [relay, part] : heir.shares)
        left += part * view_->of(*relay).load.left_after(view_->first_at(lost)) / 1000;
      least = std::min(least, left / heir.threads);
    }
  }
  return least;
}

Cover::Room Cover::add_up_room(SiteIndex lost, const MatchSpec* spec) const {
  Room room;
  for (const SiteIndex site : covering(lost, spec)) {
    for (const auto& [relay, part] : sites_[site].shares) {
      const RelayCondition& condition = view_->of(*relay);
      if (spec != nullptr && !condition.can_host(spec->game)) continue;
      room.cores += part * condition.load.left_after(view_->first_at(lost)) / 1000;
      room.threads += part * relay->threads;
    }
  }
  if (view_->site_relays[lost].size() > 1) {
    const double shortfall = kBusyOpen * sites_[lost].threads - (limit_ - kBusyOpen) * room.threads;
    room.cores += std::clamp(shortfall, 0.0, (kBusySaturated - limit_) * room.threads);
  }
  room.threads += sites_[lost].threads;
  return room;
}

}  // namespace tw
