#include "lab/scenario/scenario.h"

#include <algorithm>
#include <array>

namespace tw::lab {

std::string_view name_of(Fault::Kind kind) {
  constexpr std::array kNames{"kill", "crash",   "pause", "drain", "throttle",  "isolate",
                              "cut",  "degrade", "slow",  "surge", "reconnect", "grow"};
  return kNames.at(static_cast<std::size_t>(kind));
}

std::optional<RelayNumber> Scenario::find_relay(std::string_view name) const {
  const auto found = std::ranges::find(relays, name, &RelayPlan::name);
  if (found == relays.end()) return std::nullopt;
  return static_cast<RelayNumber>(found - relays.begin());
}

bool Scenario::has_entries() const {
  return std::ranges::any_of(relays, &RelayPlan::entry);
}

std::vector<RelayNumber> Scenario::relays_at(SiteNumber site) const {
  std::vector<RelayNumber> found;
  for (RelayNumber relay = 0; relay < relays.size(); ++relay) {
    if (relays[relay].site == site) found.push_back(relay);
  }
  return found;
}

}  // namespace tw::lab
