#include "recording/places.h"

namespace tw::recording {

void Places::note(RelayId relay, bool stores) {
  if (stores) {
    without_room_.erase(relay);
  } else {
    without_room_.insert(relay);
  }
}

/// One is spare.
bool Places::are_enough(const MatchId& match, std::span<const RelayId> relays) const {
  return std::cmp_greater_equal(std::ranges::count_if(relays, [&](RelayId relay) { return stores(relay); }),
                                std::min(host_.homes(match).size(), host_.copies_wanted(match) + 1));
}

bool Places::needs_substitutes(const MatchId& match) const {
  return !are_enough(match, host_.homes(match));
}

void Places::add_substitutes(const MatchId& match, std::vector<RelayId>& relays) const {
  if (!needs_substitutes(match)) return;
  for (const RelayId other : host_.others(match)) {
    const auto is_beside = [&](RelayId relay) { return stores(relay) && !host_.are_apart(relay, other); };
    if (are_enough(match, relays)) return;
    if (stores(other) && host_.stays(other) && std::ranges::none_of(relays, is_beside))
      relays.push_back(other);
  }
}

}  // namespace tw::recording
