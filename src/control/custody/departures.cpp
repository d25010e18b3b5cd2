#include "control/custody/departures.h"

namespace tw {

void Departures::note(const Roster& last, const Roster& next, RelayId self) {
  for (const Roster::Member& member : last.members()) {
    if (!going_back_from && !next.includes(member.id)) dropped.insert(member.id);
  }
  const auto is_dropped = [&](const Roster::Member& member) { return dropped.contains(member.id); };
  // An entry relay saves nothing, and nobody waits for it, so its last roster may be long gone.
  if (!next.includes(self) || std::ranges::none_of(next.members(), is_dropped)) {
    accept(next);
  } else if (!going_back_from) {
    going_back_from = last;
  }
}

bool Departures::has_majority(const std::function<bool(RelayId)>& backs) const {
  const std::vector<Roster::Site>& sites = going_back_from.value().sites;
  const auto backers_at = [&](const Roster::Site& site) {
    return std::ranges::count_if(site.relays, backs, &Roster::Member::id);
  };
  if (sites.size() == 1) return 2 * backers_at(sites.front()) > std::ssize(sites.front().relays);
  return 2 * std::ranges::count_if(sites, backers_at) > std::ssize(sites);
}

void Departures::accept(const Roster& present) {
  going_back_from.reset();
  for (const Roster::Member& member : present.members()) dropped.erase(member.id);
}

}  // namespace tw
