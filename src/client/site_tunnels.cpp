#include "client/site_tunnels.h"

#include <map>

namespace tw::client {
namespace {

/// With many more under way, Chromium holds each new connection back for seconds.
constexpr unsigned kOpeningAtOnce = 8;

}  // namespace

SiteTunnels::SiteTunnels(const Ticket& ticket, const Dialer& dialer) : relays_(ticket.relays) {
  std::map<std::string, std::vector<std::string>> by_site;
  for (const TicketGateway& gateway : ticket.gateways) by_site[gateway.site].push_back(gateway.url);
  for (const auto& [name, urls] : by_site) sites_.push_back({name, Tunnel(urls, 1, dialer)});
}

void SiteTunnels::update(Instant now) {
  opening_ = 0;
  for (Site& site : sites_) {
    if (site.dialed_at == kNever && opening_ >= kOpeningAtOnce) return;
    site.dialed_at = std::min(site.dialed_at, now);
    site.tunnel.update(now);
    if (site.opened_in) continue;
    if (site.tunnel.way_of(0) != nullptr) {
      site.opened_in = now - site.dialed_at;
      if (quickest_ == nullptr || site.opened_in < quickest_->opened_in) quickest_ = &site;
    } else if (now < site.dialed_at + tunnel::kOpeningMax / 2 && site.tunnel.trouble().empty()) {
      ++opening_;
    }
  }
}

void SiteTunnels::send(std::uint32_t /*via*/, const Address& to, ByteView datagram) {
  const std::string& name = std::ranges::find(relays_, to, &TicketRelay::address)->site;
  const auto own = std::ranges::find(sites_, name, &Site::name);
  (own != sites_.end() && own->opened_in ? *own : *quickest_).tunnel.send(0, to, datagram);
}

std::optional<Socket::Arrival> SiteTunnels::receive(ByteSpan buffer) {
  for (Site& site : sites_) {
    if (const auto arrival = site.tunnel.receive(buffer)) return arrival;
  }
  return std::nullopt;
}

std::string SiteTunnels::trouble() const {
  const auto has_hope = [](const Site& site) { return site.tunnel.trouble().empty(); };
  return sites_.empty() || std::ranges::any_of(sites_, has_hope) ? "" : sites_.front().tunnel.trouble();
}

}  // namespace tw::client
