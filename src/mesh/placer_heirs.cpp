// In which order standbys succeed, so that the loss of our site overloads none of them.
#include "mesh/placer.h"

namespace tw::placer {
namespace {

/// A standby is half as likely to be first heir for each this much that it adds to the players' lag.
constexpr double kHeirHalvingMs = 10;

}  // namespace

/// While we drain, its reserve is for the very matches that are moving.
double Placer::heir_room(const Relay& relay) const {
  const RelayLoad& load = view_.of(relay).load;
  return view_.of(me_).draining ? load.free_millicores : load.left_after(view_.first_at(me_.site));
}

const Relay* Placer::roomiest_heir(RelayId but) const {
  const Relay* best = nullptr;
  for (const RelayId id : placing_.standbys) {
    const Relay* const relay = id != but ? mesh_.find(id) : nullptr;
    if (relay == nullptr || !view_.of(*relay).well()) continue;
    if (best == nullptr || heir_room(*relay) > heir_room(*best)) best = relay;
  }
  return best;
}

bool Placer::has_heir(RelayId but) const {
  const Relay* const heir = roomiest_heir(but);
  return heir != nullptr && could_inherit(*heir);
}

/// Heirs share by their room, times their sites' size, so that all run out together. Among those that have
/// none, the least overbooked is the likeliest.
double Placer::heir_time(RelayId id) const {
  const Relay* const relay = mesh_.find(id);
  if (relay == nullptr || !view_.of(*relay).well() || view_.of(*relay).load.is_ailing()) return kUnfit;
  if (mesh_.sites[relay->site].name == placing_.spec.pinned_site) return 0;
  const auto mates = std::ranges::count_if(view_.site_relays[relay->site],
                                           [&](const Relay* mate) { return view_.of(*mate).well(); });
  const double beyond = heir_room(*relay) - match_millicores();
  const double share =
      beyond >= 0 ? static_cast<double>(mates) * (beyond + 1) : 0.1 / std::pow(1 - beyond, 2);
  const double halvings = std::clamp((lag_ms(relay->site) - lag_ms(me_.site)) / kHeirHalvingMs, -50.0, 50.0);
  // A race of its own: the standbys are the winners of the other one.
  return race_time(scatter(~hash_, static_cast<std::uint64_t>(id)), share * std::exp2(-halvings));
}

std::vector<RelayId> Placer::ranking() const {
  std::vector<RelayId> ranked(placing_.standbys.begin(), placing_.standbys.end());
  const RelayId surplus = ranked.size() >= group_size_ ? least_useful_standby() : kNoRelay;
  std::ranges::sort(ranked, {}, [&](RelayId id) { return std::tuple(id == surplus, heir_time(id), id); });
  return ranked;
}

/// Every match that the heir would inherit from our site asks this. Half of the excess moves each time, or
/// one match if that is more.
bool Placer::our_turn_to_relieve(const Relay& heir, const Relay& other) const {
  const double moving = std::max(std::min(-heir_room(heir), heir_room(other)) / 2, match_millicores());
  return heir_room(heir) < 0 &&
         our_turn(moving / (view_.of(heir).load.reserve_for(view_.first_at(me_.site)) + 1));
}

bool Placer::is_overbooked(RelayId heir) const {
  const Relay* const first = mesh_.find(heir);
  const Relay* const other = roomiest_heir(heir);
  return first != nullptr && other != nullptr && could_relieve(*other, *first) &&
         our_turn_to_relieve(*first, *other) && ranking().front() != heir;
}

}  // namespace tw::placer
