#include "net/xdp/route_watcher.h"

#include <libmnl/libmnl.h>
#include <linux/fib_rules.h>
#include <linux/rtnetlink.h>
#include <pthread.h>

#include <algorithm>
#include <cstring>
#include <functional>

#include "base/bytes.h"
#include "net/clock.h"

namespace tw::net {
namespace {

/// However busy the tables are, they are read no more often.
constexpr Duration kRestMin = 20ms;
/// In case an announcement was lost, or the datagram that was to refresh a stale neighbour.
constexpr Duration kRestMax = 2s;
constexpr std::size_t kDumpBufferBytes = 32 * 1024;

using Netlink = std::shared_ptr<mnl_socket>;

Netlink open_netlink(unsigned groups) {
  mnl_socket* const opened = mnl_socket_open2(NETLINK_ROUTE, SOCK_CLOEXEC);
  checked(opened != nullptr ? 0 : -1, "cannot open a netlink socket");
  Netlink netlink(opened, mnl_socket_close);
  checked(mnl_socket_bind(opened, groups, MNL_SOCKET_AUTOPID), "cannot bind a netlink socket");
  return netlink;
}

/// One row of a kernel table: a fixed header, and attributes by type.
template <class Header>
struct Row {
  Header header;
  std::array<const nlattr*, 64> attributes{};

  explicit Row(const nlmsghdr* message) {
    std::memcpy(&header, mnl_nlmsg_get_payload(message), sizeof header);
    const auto keep = [](const nlattr* attribute, void* row) {
      auto& kept = static_cast<Row*>(row)->attributes;
      if (mnl_attr_get_type(attribute) < kept.size()) kept[mnl_attr_get_type(attribute)] = attribute;
      return MNL_CB_OK;
    };
    mnl_attr_parse(message, sizeof header, keep, this);
  }

  [[nodiscard]] bool has(int type) const { return attributes[type] != nullptr; }
  [[nodiscard]] ByteView bytes(int type) const {
    if (!has(type)) return {};
    return {static_cast<const std::uint8_t*>(mnl_attr_get_payload(attributes[type])),
            mnl_attr_get_payload_len(attributes[type])};
  }
  [[nodiscard]] std::uint32_t number(int type) const {
    return has(type) ? mnl_attr_get_u32(attributes[type]) : 0;
  }
  /// All zeros if it is absent.
  [[nodiscard]] NextHops::Ip ip(int type, int family) const {
    Address address = family == AF_INET ? Address::from_v4({}, 0) : Address{};
    const ByteSpan room = ByteSpan(address.ip).last(family == AF_INET ? 4 : 16);
    if (bytes(type).size() == room.size()) std::memcpy(room.data(), bytes(type).data(), room.size());
    return NextHops::ip_of(address);
  }
};

/// False if `visit` was, for some row, or the table changed while it was being read.
template <class Header>
bool dump(std::uint16_t request, std::uint8_t family, std::function<bool(const Row<Header>&)> visit) {
  const Netlink netlink = open_netlink(0);
  std::vector<char> buffer(kDumpBufferBytes);
  nlmsghdr* const message = mnl_nlmsg_put_header(buffer.data());
  message->nlmsg_type = request;
  message->nlmsg_flags = NLM_F_REQUEST | NLM_F_DUMP;
  // Each of these headers starts with its family.
  *static_cast<std::uint8_t*>(mnl_nlmsg_put_extra_header(message, sizeof(Header))) = family;
  if (mnl_socket_sendto(netlink.get(), message, message->nlmsg_len) < 0) return false;

  const auto each = [](const nlmsghdr* row, void* visitor) {
    return (*static_cast<decltype(visit)*>(visitor))(Row<Header>(row)) ? MNL_CB_OK : MNL_CB_ERROR;
  };
  int status = MNL_CB_OK;
  errno = 0;
  while (status == MNL_CB_OK) {
    const ssize_t size = mnl_socket_recvfrom(netlink.get(), buffer.data(), buffer.size());
    if (size < 0) return false;
    status = mnl_cb_run(buffer.data(), static_cast<std::size_t>(size), 0, 0, each, &visit);
  }
  return status == MNL_CB_STOP || errno == EOPNOTSUPP;  // A kernel may be built without the table.
}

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
    if (route.rtm_family != family) return true;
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

}  // namespace

NextHops read_next_hops(unsigned interface_index) try {
  std::vector<NextHops::Route> routes = read_routes(AF_INET, interface_index);
  std::ranges::copy(read_routes(AF_INET6, interface_index), std::back_inserter(routes));
  return {std::move(routes), read_neighbours(interface_index)};
} catch (const std::system_error&) {
  return {};
}

RouteWatcher::RouteWatcher(unsigned interface_index)
    : interface_index_(interface_index),
      announcements_(open_netlink(RTMGRP_LINK | RTMGRP_NEIGH | RTMGRP_IPV4_ROUTE | RTMGRP_IPV6_ROUTE |
                                  RTMGRP_IPV4_RULE)) {
  publish();
  thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
}

RouteWatcher::~RouteWatcher() {
  thread_.request_stop();
  stopping_.ring();
}

void RouteWatcher::update(NextHops& copy, std::uint64_t& version) {
  if (version == version_.load(std::memory_order_relaxed)) return;
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock) return;
  copy = hops_;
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
    publish();
    if (!stop.stop_requested()) sleep_until(now() + kRestMin);
  }
}

void RouteWatcher::publish() {
  NextHops hops = read_next_hops(interface_index_);
  const std::scoped_lock lock(mutex_);
  hops_ = std::move(hops);
  ++version_;
}

}  // namespace tw::net
