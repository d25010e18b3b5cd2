#include "net/xdp/route_watcher.h"

#include <linux/fib_rules.h>
#include <linux/rtnetlink.h>
#include <net/if.h>
#include <pthread.h>

#include <algorithm>
#include <cstring>

#include "net/clock.h"
#include "net/interfaces.h"
#include "net/xdp/netlink.h"

namespace tw::net {
namespace {

/// However busy the tables are, they are read no more often.
constexpr Duration kRestMin = 20ms;
/// In case an announcement was lost, or the datagram that was to refresh a stale neighbour.
constexpr Duration kRestMax = 2s;

/// Policy routing can send any datagram anywhere, so with a rule beyond the standard ones we do not guess.
bool has_standard_rules(std::uint8_t family) {
  return dump<fib_rule_hdr>(RTM_GETRULE, family, [](const Row<fib_rule_hdr>& row) {
    const std::uint32_t priority = row.number(FRA_PRIORITY);
    return (priority == 0 && row.header.table == RT_TABLE_LOCAL) ||
           (priority == 32766 && row.header.table == RT_TABLE_MAIN) || priority >= 32767;
  });
}

std::vector<NextHops::Route> read_routes(std::uint8_t family, unsigned interface_index) {
  std::vector<NextHops::Route> routes;
  const bool complete = dump<rtmsg>(RTM_GETROUTE, family, [&](const Row<rtmsg>& row) {
    const rtmsg& route = row.header;
    // A dump also has what the kernel has learnt of single hosts, such as their paths' MTUs.
    if (route.rtm_family != family || (route.rtm_flags & RTM_F_CLONED) != 0) return true;
    if (route.rtm_table != RT_TABLE_MAIN && route.rtm_table != RT_TABLE_LOCAL) return true;
    const bool plain = route.rtm_type == RTN_UNICAST && route.rtm_src_len == 0 && route.rtm_tos == 0 &&
                       (route.rtm_flags & (RTNH_F_DEAD | RTNH_F_LINKDOWN)) == 0 && !row.has(RTA_MULTIPATH) &&
                       !row.has(RTA_VIA) && !row.has(RTA_ENCAP);
    routes.push_back(
        {.prefix = row.ip(RTA_DST, family),
         .prefix_bits = static_cast<std::uint8_t>(route.rtm_dst_len + (family == AF_INET ? 96 : 0)),
         .ipv4 = family == AF_INET,
         .local = route.rtm_table == RT_TABLE_LOCAL,
         .metric = row.number(RTA_PRIORITY),
         .ours = plain && row.number(RTA_OIF) == interface_index});
    if (row.has(RTA_GATEWAY)) routes.back().gateway = row.ip(RTA_GATEWAY, family);
    if (row.has(RTA_PREFSRC)) routes.back().source = row.address(RTA_PREFSRC, family);
    return routes.size() <= NextHops::kRoutesMax;
  });
  if (!complete || !has_standard_rules(family)) routes.clear();
  return routes;
}

std::vector<NextHops::Neighbour> read_neighbours(unsigned interface_index) {
  constexpr int kUsable = NUD_REACHABLE | NUD_STALE | NUD_DELAY | NUD_PROBE | NUD_PERMANENT | NUD_NOARP;
  std::vector<NextHops::Neighbour> neighbours;
  dump<ndmsg>(RTM_GETNEIGH, AF_UNSPEC, [&](const Row<ndmsg>& row) {
    const ndmsg& entry = row.header;
    if (static_cast<unsigned>(entry.ndm_ifindex) != interface_index || (entry.ndm_state & kUsable) == 0 ||
        row.bytes(NDA_LLADDR).size() != sizeof(Mac)) {
      return true;
    }
    neighbours.push_back({.ip = row.ip(NDA_DST, entry.ndm_family), .stale = entry.ndm_state == NUD_STALE});
    std::memcpy(neighbours.back().mac.data(), row.bytes(NDA_LLADDR).data(), sizeof(Mac));
    return neighbours.size() < NextHops::kNeighboursMax;
  });
  return neighbours;
}

std::optional<Address> only_address(const Interface& interface, bool ipv4) {
  const auto own = std::span(interface.addresses).first(interface.own_addresses);
  if (std::ranges::count(own, ipv4, &Address::is_v4) != 1) return std::nullopt;
  return *std::ranges::find(own, ipv4, &Address::is_v4);
}

}  // namespace

NextHops read_next_hops(unsigned interface_index) try {
  std::vector<NextHops::Route> routes = read_routes(AF_INET, interface_index);
  std::ranges::copy(read_routes(AF_INET6, interface_index), std::back_inserter(routes));
  return {std::move(routes), read_neighbours(interface_index)};
} catch (const std::system_error&) {
  return {};
}

std::string interface_for(const Address& address) {
  const std::set<unsigned> holders = interfaces_with(address);
  unsigned index = holders.empty() ? 0 : *holders.begin();
  // The kernel lists default routes in its order of preference.
  dump<rtmsg>(RTM_GETROUTE, AF_UNSPEC, [&](const Row<rtmsg>& row) {
    if (index == 0 && row.header.rtm_table == RT_TABLE_MAIN && row.header.rtm_dst_len == 0)
      index = row.number(RTA_OIF);
    return index == 0;
  });
  std::array<char, IF_NAMESIZE> name{};
  if (if_indextoname(index, name.data()) == nullptr)
    throw std::runtime_error("no network card has the relay's address or a default route");
  return name.data();
}

bool driver_sends_xdp_frames(unsigned interface_index) try {
  // From linux/netdev.h, which came with Linux 6.3.
  constexpr std::uint8_t kGetDevices = 1;
  constexpr int kIndex = 1;
  constexpr int kXdpFeatures = 3;
  constexpr std::uint8_t kTransmits = 4;

  std::uint16_t family = 0;
  dump<genlmsghdr>(GENL_ID_CTRL, CTRL_CMD_GETFAMILY, [&](const Row<genlmsghdr>& row) {
    if (!row.has(CTRL_ATTR_FAMILY_NAME) || !row.has(CTRL_ATTR_FAMILY_ID)) return true;
    if (std::strcmp(mnl_attr_get_str(row.attributes[CTRL_ATTR_FAMILY_NAME]), "netdev") == 0) {
      family = mnl_attr_get_u16(row.attributes[CTRL_ATTR_FAMILY_ID]);
    }
    return true;
  });
  bool sends = false;
  return family != 0 &&
         dump<genlmsghdr>(family, kGetDevices,
                          [&](const Row<genlmsghdr>& row) {
                            if (row.number(kIndex) == interface_index && row.has(kXdpFeatures)) {
                              sends = (mnl_attr_get_u64(row.attributes[kXdpFeatures]) & kTransmits) != 0;
                            }
                            return true;
                          }) &&
         sends;
} catch (const std::system_error&) {
  return false;
}

RouteWatcher::RouteWatcher(Interface interface, const Address& bind, Review review)
    : interface_(std::move(interface)),
      bind_(bind),
      review_(std::move(review)),
      announcements_(open_netlink(NETLINK_ROUTE, RTMGRP_LINK | RTMGRP_NEIGH | RTMGRP_IPV4_ROUTE |
                                                     RTMGRP_IPV6_ROUTE | RTMGRP_IPV4_RULE |
                                                     RTMGRP_IPV4_IFADDR | RTMGRP_IPV6_IFADDR)) {
  refresh();
  thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
}

RouteWatcher::~RouteWatcher() {
  thread_.request_stop();
  stopping_.ring();
}

void RouteWatcher::update(Routing& copy, std::uint64_t& version) {
  if (version == version_.load(std::memory_order_relaxed)) return;
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock) return;
  copy = routing_;
  version = version_;
}

void RouteWatcher::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "tw-routes");
  const int socket = mnl_socket_get_fd(announcements_.get());
  while (!stop.stop_requested()) {
    stopping_.wait(now() + kRestMax, socket);
    // What they say does not matter, nor whether some were lost: the tables are read whole.
    while (recv(socket, nullptr, 0, MSG_DONTWAIT) >= 0 || errno == ENOBUFS) {
    }
    refresh();
    if (!stop.stop_requested()) sleep_until(now() + kRestMin);
  }
}

void RouteWatcher::refresh() {
  const std::scoped_lock lock(mutex_);
  Routing routing;
  try {
    const Interface now = Interface::find(interface_.name, bind_);
    routing = {.hops = read_next_hops(interface_.index),
               .mac = now.mac,
               .ipv4 = only_address(now, true),
               .ipv6 = only_address(now, false),
               .sends_xdp_frames = driver_sends_xdp_frames(interface_.index)};
    if (!review_(now)) routing = {};
  } catch (const std::runtime_error&) {
    routing = {};  // The interface or its address is gone, so all sending is left to the kernel.
  }
  routing_ = std::move(routing);
  ++version_;
}

}  // namespace tw::net
