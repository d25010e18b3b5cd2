#include "net/interfaces.h"

#include <net/if.h>
#include <sched.h>

#include <algorithm>
#include <filesystem>
#include <fstream>

#include "net/descriptor.h"
#include "net/socket_address.h"

namespace tw::net {
namespace {

bool has_ordinary_receiver(const std::string& interface) {
  // There is no such file if /sys was mounted for another network namespace.
  const int threaded = std::ifstream("/sys/class/net/" + interface + "/threaded").get();
  if (threaded == '0') return false;
  const std::vector<pid_t> threads = polling_threads(interface + "-");
  if (threads.empty()) return threaded == '1';
  return std::ranges::any_of(threads, [](pid_t thread) { return sched_getscheduler(thread) == SCHED_OTHER; });
}

}  // namespace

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

std::vector<pid_t> polling_threads(const std::string& prefix) {
  std::vector<pid_t> threads;
  std::error_code unmounted;
  for (const auto& process : std::filesystem::directory_iterator("/proc", unmounted)) {
    std::string name;
    std::getline(std::ifstream(process.path() / "comm"), name);
    if (name.starts_with("napi/" + prefix)) threads.push_back(std::stoi(process.path().filename()));
  }
  std::ranges::sort(threads);  // They were started in the order of their queues.
  return threads;
}

bool receiving_can_starve() {
  const std::unique_ptr<struct if_nameindex, decltype(&if_freenameindex)> all(if_nameindex(),
                                                                              if_freenameindex);
  if (!all) return true;
  for (const auto* each = all.get(); each->if_name != nullptr; ++each) {
    if (has_ordinary_receiver(each->if_name)) return true;
  }
  return false;
}

Address bindable(const Address& address) {
  if (address.is_v4() || !address.is_wildcard()) return address;
  const Descriptor probe(socket(AF_INET6, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  return probe.get() < 0 && errno == EAFNOSUPPORT ? Address::from_v4({}, address.port) : address;
}

}  // namespace tw::net
