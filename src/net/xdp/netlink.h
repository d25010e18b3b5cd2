// Reading the kernel's tables.
#pragma once

#include <libmnl/libmnl.h>
#include <linux/genetlink.h>

#include <cstring>
#include <functional>
#include <memory>

#include "base/bytes.h"
#include "net/descriptor.h"
#include "net/xdp/next_hops.h"

namespace tw::net {

using Netlink = std::shared_ptr<mnl_socket>;

inline Netlink open_netlink(int protocol, unsigned groups) {
  mnl_socket* const opened = mnl_socket_open2(protocol, SOCK_CLOEXEC);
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
  [[nodiscard]] Address address(int type, int family) const {
    Address address = family == AF_INET ? Address::from_v4({}, 0) : Address{};
    const ByteSpan room = ByteSpan(address.ip).last(family == AF_INET ? 4 : 16);
    if (bytes(type).size() == room.size()) std::memcpy(room.data(), bytes(type).data(), room.size());
    return address;
  }
  [[nodiscard]] NextHops::Ip ip(int type, int family) const { return NextHops::ip_of(address(type, family)); }
};

/// False if `visit` was, for some row, or the table changed while it was being read.
template <class Header>
bool dump(std::uint16_t request, std::uint8_t subject, std::function<bool(const Row<Header>&)> visit) {
  constexpr std::size_t kDumpBufferBytes = 32 * 1024;
  const Netlink netlink =
      open_netlink(std::is_same_v<Header, genlmsghdr> ? NETLINK_GENERIC : NETLINK_ROUTE, 0);
  std::vector<char> buffer(kDumpBufferBytes);
  nlmsghdr* const message = mnl_nlmsg_put_header(buffer.data());
  message->nlmsg_type = request;
  message->nlmsg_flags = NLM_F_REQUEST | NLM_F_DUMP;
  // Each of these headers starts with its address family, or its command.
  *static_cast<std::uint8_t*>(mnl_nlmsg_put_extra_header(message, sizeof(Header))) = subject;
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

}  // namespace tw::net
