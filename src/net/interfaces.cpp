#include "net/interfaces.h"

#include <net/if.h>

#include <algorithm>

#include "net/descriptor.h"
#include "net/socket_address.h"

namespace tw::net {

std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> list_interfaces() {
  ifaddrs* list = nullptr;
  checked(getifaddrs(&list), "cannot list the network interfaces");
  return {list, freeifaddrs};
}

std::optional<Address> ip_of(const ifaddrs& entry) {
  const int family = entry.ifa_addr != nullptr ? entry.ifa_addr->sa_family : AF_UNSPEC;
  if (family != AF_INET && family != AF_INET6) return std::nullopt;
  SocketAddress raw{};
  std::memcpy(&raw, entry.ifa_addr, family == AF_INET ? sizeof raw.v4 : sizeof raw.v6);
  return raw.address();
}

std::set<unsigned> interfaces_with(const Address& address) {
  const auto list = list_interfaces();
  std::set<unsigned> holders;
  for (const ifaddrs* entry = list.get(); entry != nullptr; entry = entry->ifa_next) {
    const std::optional<Address> its = ip_of(*entry);
    if (its && its->ip == address.ip && (entry->ifa_flags & IFF_LOOPBACK) == 0)
      holders.insert(if_nametoindex(entry->ifa_name));
  }
  return holders;
}

bool are_on_different_interfaces(const Address& first, const Address& second) {
  const std::set<unsigned> firsts = interfaces_with(first);
  const std::set<unsigned> seconds = interfaces_with(second);
  return !firsts.empty() && !seconds.empty() && std::ranges::find_first_of(firsts, seconds) == firsts.end();
}

Address bindable(const Address& address) {
  if (address.is_v4() || !address.is_wildcard()) return address;
  const Descriptor probe(socket(AF_INET6, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  return probe.get() < 0 && errno == EAFNOSUPPORT ? Address::from_v4({}, address.port) : address;
}

}  // namespace tw::net
