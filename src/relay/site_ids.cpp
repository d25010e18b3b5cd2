#include "relay/site_ids.h"

#include <fmt/format.h>

namespace tw {

std::optional<std::string> objection_to_site_ids(const Mesh& next, const Roster& recorded) {
  for (const Roster::Site& before : recorded.sites) {
    for (const Roster::Member& member : before.relays) {
      const Relay* const relay = next.find(member.id);
      if (relay == nullptr) continue;
      const Site& site = next.sites[relay->site];
      if (site.name == before.name || site.own_label) continue;
      return fmt::format(
          "relay \"{0}\" was at the site whose id is \"{1}\", and is now at \"{2}\". If you are renaming "
          "that "
          "site, add id = \"{1}\" under name = \"{2}\" in [[sites]]. If the relay has moved, or other relays "
          "run with this file already, add id = \"{2}\" there",
          relay->name, before.name, site.name);
    }
  }
  return std::nullopt;
}

}  // namespace tw
