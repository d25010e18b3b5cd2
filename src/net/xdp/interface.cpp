#include "net/xdp/interface.h"

#include <ifaddrs.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <netpacket/packet.h>

#include <memory>

#include "net/descriptor.h"
#include "net/socket_address.h"

namespace tw::net {
namespace {

bool covers(const Address& bind, const Address& address) {
  if (bind.ip == Address{}.ip) return !(address.ip[0] == 0xfe && (address.ip[1] & 0xc0) == 0x80);
  if (bind.ip == Address::from_v4({}, 0).ip) return address.is_v4();
  return bind.ip == address.ip;
}

}  // namespace

Interface Interface::find(const std::string& name, const Address& bind) {
  Interface found{.name = name, .index = if_nametoindex(name.c_str())};
  if (found.index == 0) throw std::runtime_error("there is no network interface named " + name);
  ifaddrs* list = nullptr;
  checked(getifaddrs(&list), "cannot list the network interfaces");
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> owner(list, freeifaddrs);

  bool ethernet = false;
  for (const ifaddrs* entry = list; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_name != name || entry->ifa_addr == nullptr) continue;
    const int family = entry->ifa_addr->sa_family;
    if (family == AF_PACKET) {
      const auto* const link = reinterpret_cast<const sockaddr_ll*>(entry->ifa_addr);
      ethernet = link->sll_hatype == ARPHRD_ETHER;
      std::memcpy(found.mac.data(), link->sll_addr, found.mac.size());
    } else if (family == AF_INET || family == AF_INET6) {
      SocketAddress raw{};
      std::memcpy(&raw, entry->ifa_addr, family == AF_INET ? sizeof raw.v4 : sizeof raw.v6);
      std::optional<Address>& slot = family == AF_INET ? found.ipv4 : found.ipv6;
      if (!slot && covers(bind, raw.address())) slot = raw.address();
    }
  }
  if (!ethernet) throw std::runtime_error(name + " is not an Ethernet interface");
  if (!found.ipv4 && !found.ipv6) throw std::runtime_error(name + " has no address for " + bind.to_string());
  return found;
}

}  // namespace tw::net
