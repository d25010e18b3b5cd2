#include "net/xdp/interface.h"

#include <net/if.h>
#include <net/if_arp.h>
#include <netpacket/packet.h>
#include <sys/ioctl.h>

#include <cstring>

#include "net/descriptor.h"
#include "net/interfaces.h"

namespace tw::net {
namespace {

bool covers(const Address& bind, const Address& address) {
  const bool loopback = address.is_v4() ? address.ip[12] == 127 : address.ip[0] == 0;
  const bool link_local = address.ip[0] == 0xfe && (address.ip[1] & 0xc0) == 0x80;
  if (loopback || link_local) return false;
  return bind.is_wildcard() ? address.is_v4() || !bind.is_v4() : bind.ip == address.ip;
}

int mtu_of(const std::string& name) {
  const Descriptor any(checked(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "cannot open a socket"));
  ifreq request{};
  name.copy(request.ifr_name, sizeof request.ifr_name - 1);
  checked(ioctl(any.get(), SIOCGIFMTU, &request), "cannot read the MTU of " + name);
  return request.ifr_mtu;
}

}  // namespace

Interface Interface::find(const std::string& name, const Address& bind) {
  Interface found{.name = name, .index = if_nametoindex(name.c_str())};
  if (found.index == 0) throw std::runtime_error("there is no network interface named " + name);
  const auto list = list_interfaces();

  bool ethernet = false;
  std::vector<Address> floating;
  for (const ifaddrs* entry = list.get(); entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_addr == nullptr) continue;
    const std::string_view label = entry->ifa_name;
    const bool own = label.substr(0, label.find(':')) == name;
    const int family = entry->ifa_addr->sa_family;
    if (family == AF_PACKET && own) {
      const auto* const link = reinterpret_cast<const sockaddr_ll*>(entry->ifa_addr);
      ethernet = link->sll_hatype == ARPHRD_ETHER;
      std::memcpy(found.mac.data(), link->sll_addr, found.mac.size());
    } else if (const std::optional<Address> ip = ip_of(*entry); ip && covers(bind, *ip)) {
      if (own || (entry->ifa_flags & IFF_LOOPBACK) != 0) (own ? found.addresses : floating).push_back(*ip);
    }
  }
  found.own_addresses = found.addresses.size();
  found.addresses.insert(found.addresses.end(), floating.begin(), floating.end());
  if (!ethernet) throw std::runtime_error(name + " is not an Ethernet interface");
  if (found.addresses.empty()) throw std::runtime_error(name + " has no address for " + bind.to_string());
  found.mtu = mtu_of(name);
  return found;
}

}  // namespace tw::net
