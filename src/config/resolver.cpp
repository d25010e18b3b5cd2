#include "config/resolver.h"

#include <netdb.h>

#include <algorithm>
#include <condition_variable>
#include <cstring>
#include <mutex>
#include <thread>

#include "net/socket_address.h"

namespace tw {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::size_t kThreadsMax = 16;
constexpr std::size_t kNamesPerPeriod = 100;
constexpr int kRetriesPerPeriod = 5;

/// IPv4 first, which every player can reach. Then the one in use, so that answers in a changing order move
/// nothing.
std::optional<Address> choose(std::vector<Address> addresses, const std::optional<Address>& in_use) {
  std::erase_if(addresses, [](const Address& address) { return address.is_wildcard(); });
  if (addresses.empty()) return std::nullopt;
  return std::ranges::min(addresses, {}, [&](const Address& address) {
    return std::tuple(!address.is_v4(), address != in_use, address.ip);
  });
}

Resolution look_up(const std::string& name, int family) {
  const addrinfo hints{.ai_family = family, .ai_socktype = SOCK_DGRAM};
  addrinfo* first = nullptr;
  if (const int error = getaddrinfo(name.c_str(), nullptr, &hints, &first); error != 0)
    return {.failure = gai_strerror(error),
            .ipv4_unknown = error != EAI_NONAME && error != EAI_NODATA && error != EAI_ADDRFAMILY};
  const std::unique_ptr<addrinfo, void (*)(addrinfo*)> list(first, freeaddrinfo);
  Resolution resolution;
  for (const addrinfo* entry = first; entry != nullptr; entry = entry->ai_next) {
    net::SocketAddress found{};
    std::memcpy(&found, entry->ai_addr, std::min<std::size_t>(entry->ai_addrlen, sizeof found));
    resolution.addresses.push_back(found.address());
  }
  return resolution;
}

}  // namespace

Resolution resolve_by_system(const std::string& name) {
  Resolution both = look_up(name, AF_UNSPEC);
  if (both.addresses.empty() || std::ranges::any_of(both.addresses, &Address::is_v4)) return both;
  // That succeeds if either family does, so it does not show that the name has no IPv4 address.
  Resolution ipv4 = look_up(name, AF_INET);
  ipv4.addresses.insert(ipv4.addresses.end(), both.addresses.begin(), both.addresses.end());
  return ipv4;
}

struct Resolver::Shared {
  struct Name {
    std::optional<Address> address;
    std::string failure;
    Clock::time_point due;
    bool being_asked = false;
    bool changed = false;
    bool needs_ipv4 = false;
  };

  void work() {
    std::unique_lock lock(mutex);
    while (!stopped) {
      const auto next = std::ranges::min_element(
          names, {}, [](const auto& entry) { return std::pair(entry.second.being_asked, entry.second.due); });
      if (next == names.end() || next->second.being_asked) {
        news.wait(lock);
      } else if (const Clock::time_point due = next->second.due; due > Clock::now()) {
        news.wait_until(lock, due);
      } else {
        next->second.being_asked = true;
        const std::string name = next->first;
        lock.unlock();
        const Resolution resolution = resolve(name);
        lock.lock();
        if (const auto found = names.find(name); found != names.end()) note(found->second, resolution);
        news.notify_all();
      }
    }
  }

  void note(Name& name, const Resolution& resolution) const {
    const bool is_of_no_use = name.needs_ipv4 && std::ranges::none_of(resolution.addresses, &Address::is_v4);
    const bool may_still_hold = resolution.ipv4_unknown && name.address && name.address->is_v4();
    const std::optional<Address> address =
        is_of_no_use || may_still_hold ? std::nullopt : choose(resolution.addresses, name.address);
    name.changed |= address ? address != name.address || !name.failure.empty() : name.failure.empty();
    if (address) {
      name.address = address;
      name.failure.clear();
    } else if (is_of_no_use && !resolution.addresses.empty() && !resolution.ipv4_unknown) {
      name.failure = "It has only IPv6 addresses, and a relay is bound to IPv4";
    } else {
      name.failure = resolution.failure.empty() ? "It has no address to send to" : resolution.failure;
    }
    const Duration round = period * static_cast<int>((names.size() + kNamesPerPeriod - 1) / kNamesPerPeriod);
    name.due = Clock::now() + (address && !resolution.ipv4_unknown ? round : round / kRetriesPerPeriod);
    name.being_asked = false;
  }

  Resolve resolve;
  Duration period{};
  std::mutex mutex;
  std::condition_variable news;
  std::map<std::string, Name> names;
  bool stopped = false;
};

Resolver::Resolver(Resolve resolve, Duration period) : shared_(std::make_shared<Shared>()) {
  shared_->resolve = std::move(resolve);
  shared_->period = period;
}

Resolver::~Resolver() {
  const std::scoped_lock lock(shared_->mutex);
  shared_->stopped = true;
  shared_->news.notify_all();
}

void Resolver::follow(const MeshFile& file) {
  const std::scoped_lock lock(shared_->mutex);
  // Every relay must reach every trunk address.
  const bool trunks_need_ipv4 = std::ranges::any_of(
      file.relays, [](const RelayEntry& relay) { return relay.trunk_bind.value_or(relay.bind).is_v4(); });
  std::map<std::string, Shared::Name> names;
  for (const RelayEntry& relay : file.relays) {
    for (const auto& [name, needs_ipv4] :
         {std::pair(relay.address_name, relay.bind.is_v4()), std::pair(relay.trunk_name, trunks_need_ipv4)}) {
      if (name.empty()) continue;
      const auto [entry, is_first] = names.try_emplace(name, shared_->names[name]);
      entry->second.due = {};
      if (is_first || needs_ipv4) entry->second.needs_ipv4 = needs_ipv4;
    }
  }
  shared_->names = std::move(names);
  start_threads();
  shared_->news.notify_all();
}

void Resolver::start_threads() {
  try {
    // Detached, since a look-up cannot be interrupted and must not keep the relay from stopping.
    for (; threads_ < std::min(kThreadsMax, shared_->names.size()); ++threads_)
      std::thread([shared = shared_] { shared->work(); }).detach();
  } catch (const std::system_error&) {
    return;  // The process is at its limit. take_changes() tries again.
  }
}

void Resolver::await_first_answers(Duration patience) const {
  std::unique_lock lock(shared_->mutex);
  shared_->news.wait_for(lock, patience, [&] {
    return std::ranges::all_of(shared_->names, [](const auto& entry) {
      return entry.second.address || !entry.second.failure.empty();
    });
  });
}

std::vector<Resolver::Change> Resolver::take_changes() {
  const std::scoped_lock lock(shared_->mutex);
  start_threads();
  std::vector<Change> changes;
  for (auto& [name, state] : shared_->names) {
    if (std::exchange(state.changed, false)) changes.push_back({name, state.address, state.failure});
  }
  return changes;
}

std::vector<std::string> Resolver::failing() const {
  const std::scoped_lock lock(shared_->mutex);
  std::vector<std::string> names;
  for (const auto& [name, state] : shared_->names) {
    if (!state.failure.empty()) names.push_back(name);
  }
  return names;
}

Mesh Resolver::locate(const MeshFile& file, const Mesh& before) const {
  Mesh mesh = file.mesh();
  const std::scoped_lock lock(shared_->mutex);
  for (const RelayEntry& entry : file.relays) {
    Relay& relay = mesh.relays[mesh.index_of(*mesh.find(entry.id))];
    const Relay* const was = before.find(entry.id);
    const auto fill = [&](Address Relay::*field, const std::string& name) {
      if (name.empty()) return;
      const auto found = shared_->names.find(name);
      const std::optional<Address> known =
          found != shared_->names.end() ? found->second.address : std::nullopt;
      if (known) {
        (relay.*field).ip = known->ip;
      } else if (was != nullptr && was->is_private == relay.is_private) {
        (relay.*field).ip = (was->*field).ip;
      } else {
        (relay.*field).ip = Address::from_v4({}, 0).ip;
      }
    };
    fill(&Relay::address, entry.address_name);
    fill(&Relay::trunk_address, entry.trunk_name);
  }
  return mesh;
}

}  // namespace tw
