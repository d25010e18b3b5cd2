// When a running match should be led from somewhere else.
#include "mesh/placer.h"

namespace tw::placer {
namespace {

/// A relay on a busy host has room one moment and none the next. Moving matches to it only adds work.
constexpr Duration kRespite = 5s;
/// A relay that has come back takes the matches that it serves best before any others. It seems to have room
/// until they have arrived, and their states take over a second to cross a full link.
constexpr Duration kHomecoming = 4s;
/// Others may be sending it matches too.
constexpr double kMatchesOfRoomMin = 2;
/// Away from its site, a match waits this long for the relay that it prefers before another there will do.
/// That outlasts a restart, and a first quarantine.
constexpr Duration kWaitForPreferred = 2min;

}  // namespace

/// Relief may use a relay's reserve: an overload that is certain is worse than one that a failure would
/// bring. So may a better site while we are pressed, since the mesh's reserve is none the smaller for that.
bool Placer::welcomes(const Relay& relay, Move move) const {
  const RelayCondition& condition = view_.of(relay);
  if (!steady(relay)) return false;
  if (move == Move::kPinned) return true;
  if (move >= Move::kRelief && placing_.now < condition.steady_at + kHomecoming) return false;
  // When links are the limit, every relay may be pressed. One that has room is better off all the same.
  if (move == Move::kLinkRelief)
    return condition.load.free_millicores > kMatchesOfRoomMin * match_millicores();
  if (placing_.now < condition.pressed_at + kRespite) return false;
  // Its `room` also counts what others could inherit from the site, which such a move leaves as it is.
  if (move == Move::kWithinSite)
    return condition.load.spare_millicores() > kMatchesOfRoomMin * match_millicores();
  return uses_reserve(move) || condition.load.room > 0;
}

/// A group has one seat on a site, so if it has one there already, it is that relay or none. Only a pin takes
/// a match out of its cell.
std::vector<const Relay*> Placer::leaders_at(SiteIndex site, Move move) const {
  std::vector<const Relay*> leaders;
  for (const RelayId id : placing_.standbys) {
    if (const Relay* const relay = mesh_.find(id); relay != nullptr && relay->site == site)
      leaders.push_back(relay);
  }
  if (!leaders.empty()) return leaders;
  if (move == Move::kPinned && !has_able_member(site)) {
    const Relay* const spare = spare_at(site);
    return spare != nullptr ? std::vector{spare} : view_.site_relays[site];
  }
  std::ranges::copy_if(cell_.relays, std::back_inserter(leaders),
                       [&](const Relay* relay) { return relay->site == site; });
  return leaders;
}

const Relay* Placer::leader_at(SiteIndex site, Move move) const {
  std::vector<const Relay*> leaders = leaders_at(site, move);
  std::erase_if(leaders, [&](const Relay* relay) { return !welcomes(*relay, move); });
  if (leaders.empty()) return nullptr;
  return std::ranges::min(leaders, {}, [&](const Relay* relay) { return race(*relay, 1); });
}

/// The best other site for the players, or the match would soon move again.
const Relay* Placer::relief() const {
  const PortIndex port = me_.port_for(placing_.match);
  const bool short_of_link = view_.shedding.short_of_link[port];
  if (!short_of_link && !view_.shedding.overloaded[port]) return nullptr;
  const Move move = short_of_link ? Move::kLinkRelief : Move::kRelief;
  double share = 0;
  for (const SiteLag& lag : placing_.spec.sites) {
    const std::optional<SiteIndex> site = mesh_.find_site(lag.site);
    if (!site || *site == me_.site) continue;
    const Relay* const leader = leader_at(*site, move);
    if (leader == nullptr) continue;
    share += share_for(*leader, move);
    if (our_turn(std::min(short_of_link ? kLinkShedShare : kShedShare, share))) return leader;
    // For a link the nearest may have little room, so the next takes some too.
    if (!short_of_link) break;
  }
  return nullptr;
}

/// Its pin, or else the site that serves its players best. One that has left the mesh file does not count.
std::optional<SiteIndex> Placer::home() const {
  std::optional<SiteIndex> site = mesh_.find_site(placing_.spec.pinned_site);
  for (const SiteLag& lag : placing_.spec.sites) {
    if (!site) site = mesh_.find_site(lag.site);
  }
  return site;
}

/// By name, since a joined relay comes back with another id.
const Relay* Placer::preferred_at(SiteIndex site) const {
  const std::vector<const Relay*>& relays = view_.site_relays[site];
  const auto found = std::ranges::find(relays, placing_.spec.preferred_relay, &Relay::name);
  return found != relays.end() ? *found : nullptr;
}

/// Outside the match's cell it would gain a peer for each seat. One that the mesh has forgotten may come
/// back. And a match that has settled for a mate of it stays there.
bool Placer::keeps_preference(SiteIndex site) const {
  if (placing_.spec.preferred_relay.empty() || (site == me_.site && placing_.was_sent_here)) return false;
  const Relay* const preferred = preferred_at(site);
  return preferred == nullptr || (preferred != &me_ && cell_.has(preferred->id));
}

/// A match that cannot be at home stays where it is. Any site on the way would be one more move, and after
/// each fault nearby another would seem the best. So would a mate of the relay that it prefers.
const Relay* Placer::better_authority() const {
  const std::optional<SiteIndex> site = home();
  if (!site) return relief();
  const bool pinned = mesh_.sites[*site].name == placing_.spec.pinned_site;
  const bool is_at_site = site == me_.site;
  if (pinned && is_at_site && view_.shedding.ailing)
    return our_turn(1) ? leader_at(me_.site, Move::kPinned) : nullptr;

  const Move move = is_at_site ? Move::kWithinSite : pinned ? Move::kPinned : Move::kBetterSite;
  const auto in_turn = [&](const Relay* leader) {
    return our_turn(move == Move::kPinned ? 1 : share_for(*leader, move)) ? leader : nullptr;
  };
  const bool prefers = keeps_preference(*site);
  // A handoff needs a steady line, so without one it would be seated in vain.
  if (const Relay* const preferred = prefers ? preferred_at(*site) : nullptr;
      preferred != nullptr && welcomes(*preferred, move) &&
      view_.of(*preferred).load.symptoms.usual_line_pct == 0)
    return in_turn(preferred);
  if (pinned && is_at_site) return nullptr;
  const bool waits = prefers && !pinned && placing_.tenure < kWaitForPreferred;
  const Relay* const leader = !waits && clearly_better(*site) ? leader_at(*site, move) : nullptr;
  return leader != nullptr ? in_turn(leader) : relief();
}

}  // namespace tw::placer
