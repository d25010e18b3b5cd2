#include "mesh/cover.h"

namespace tw {
namespace {

/// Beyond the sites that a group would choose if all had room. Placement goes this far to find an heir.
constexpr int kFurtherMs = 20;
/// Past this a thread cannot play its matches at their full rate at all.
constexpr double kBusySaturated = 0.98;

}  // namespace

Cover::Cover(std::shared_ptr<const MeshView> view, double limit)
    : view_(std::move(view)),
      sites_(view_->site_relays.size()),
      limit_(limit),
      group_size_(view_->mesh->group_size()) {
  std::vector<double> seat_cores(sites_.size());
  for (const Relay& relay : view_->mesh->relays) {
    const RelayCondition& condition = view_->of(relay);
    if (relay.entry || !condition.well()) continue;
    const RelayLoad& load = condition.load;
    sites_[relay.site].threads += relay.threads;
    seat_cores[relay.site] += 1e-6 * load.costs.standing_by * (load.leading + load.standing_by);
  }
  sites_up_ = std::ranges::count_if(sites_, [](const SiteState& site) { return site.threads > 0; });
  // Otherwise no new seat would come here.
  if (sites_up_ <= group_size_ || view_->me().entry) return;

  const SiteIndex here = view_->me().site;
  for (std::size_t index = 0; index < sites_.size(); ++index) {
    const auto lost = static_cast<SiteIndex>(index);
    if (seat_cores[lost] == 0 || !may_stand_by(here, lost, nullptr)) continue;
    const int reach = reach_ms(lost, nullptr);
    if (view_->rtt_ms(lost, here) > reach) continue;
    double threads = 0;
    for (std::size_t site = 0; site < sites_.size(); ++site) {
      if (site != lost && view_->rtt_ms(lost, static_cast<SiteIndex>(site)) <= reach)
        threads += sites_[site].threads;
    }
    sites_[lost].new_seats_here = seat_cores[lost] / threads;
  }
}

bool Cover::may_stand_by(SiteIndex site, SiteIndex lost, const MatchSpec* spec) const {
  return site != lost && is_up(site) && (spec == nullptr || spec->allows(view_->mesh->sites[site].name));
}

int Cover::reach_ms(SiteIndex lost, const MatchSpec* spec) const {
  std::vector<int> trips;
  trips.reserve(sites_.size());
  for (std::size_t index = 0; index < sites_.size(); ++index) {
    const auto site = static_cast<SiteIndex>(index);
    if (may_stand_by(site, lost, spec)) trips.push_back(view_->rtt_ms(lost, site));
  }
  const std::size_t standbys = std::min(trips.size(), group_size_ - 1);
  if (standbys == 0) return 0;
  const auto farthest = trips.begin() + static_cast<std::ptrdiff_t>(standbys) - 1;
  std::ranges::nth_element(trips, farthest);
  return *farthest + kFurtherMs;
}

Cover::Room Cover::room_after(SiteIndex lost, const MatchSpec* spec) const {
  if (spec != nullptr) return add_up_room(lost, spec);
  std::optional<Room>& room = sites_[lost].room_for_any;
  if (!room) room = add_up_room(lost, nullptr);
  return *room;
}

Cover::Room Cover::add_up_room(SiteIndex lost, const MatchSpec* spec) const {
  Room room;
  const int reach = reach_ms(lost, spec);
  for (std::size_t index = 0; index < sites_.size(); ++index) {
    const auto site = static_cast<SiteIndex>(index);
    if (!may_stand_by(site, lost, spec) || view_->rtt_ms(lost, site) > reach) continue;
    for (const Relay* const relay : view_->site_relays[site]) {
      const RelayCondition& condition = view_->of(*relay);
      if (!(spec != nullptr ? condition.can_host(spec->game) : condition.well())) continue;
      room.cores += condition.load.left_after(view_->first_at(lost)) / 1000;
      room.threads += relay->threads;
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
