#include "control/admission/guests.h"

#include <set>

namespace tw::control {

void Guests::add(const MatchId& match, Sites entry_sites) {
  if (!entry_sites.empty()) entry_sites_[match] = std::move(entry_sites);
}

void Guests::keep_only(const std::function<bool(const MatchId&)>& is_here) {
  std::erase_if(entry_sites_, [&](const auto& entry) { return !is_here(entry.first); });
}

Guests::Ports Guests::ports_for(const Sites& entry_sites, const Relay& me) const {
  using Names = std::set<std::string_view>;
  std::vector<Names> by_port(me.threads + 1U);
  for (const auto& [match, sites] : entry_sites_)
    by_port[me.port_for(match)].insert(sites.begin(), sites.end());
  Ports ports;
  for (std::size_t port = 1; port < by_port.size(); ++port) {
    const std::size_t most = std::max({kEntrySitesMax, by_port[port].size(), entry_sites.size()});
    by_port[port].insert(entry_sites.begin(), entry_sites.end());
    ports[port] = by_port[port].size() <= most;
  }
  return ports;
}

}  // namespace tw::control
