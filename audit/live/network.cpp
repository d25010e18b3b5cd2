#include "audit/live/network.h"

#include <fmt/format.h>
#include <unistd.h>

#include <fstream>
#include <iterator>
#include <sstream>

namespace audit {

constexpr Time kStall = 100ms;  // Most of a lease.

std::string site_name(uint32_t relay) {
  return fmt::format("site-{}", static_cast<char>('a' + relay));
}

std::string dotted(uint32_t ip) {
  return fmt::format("{}.{}.{}.{}", ip >> 24, ip >> 16 & 255, ip >> 8 & 255, ip & 255);
}

Network::Network(const Shape& shape, uint64_t seed) : shape_(shape) {
  Dice dice(seed);
  for (uint32_t a = 0; a < shape.sites; ++a) {
    for (uint32_t b = 0; b < a; ++b) {
      delays_[a][b] = delays_[b][a] = dice.between(shape.trunk_delay_max / 4, shape.trunk_delay_max);
    }
  }
  claim_prefix();
  carrier_ = std::jthread([this, dice](const std::stop_token& stop) { carry_trunks(stop, dice); });
}

// Binding the proxies claims the prefix, so several runs can share a machine.
void Network::claim_prefix() {
  constexpr uint32_t kFirstPrefix = 0x7fe0'0000;  // 127.224.0.0
  constexpr uint32_t kPrefixes = 4096;
  constexpr uint32_t kTriesMax = 16;
  for (uint32_t tries = 1;; ++tries) {
    prefix_ = kFirstPrefix + (getpid() + tries) % kPrefixes * 256;
    try {
      for (uint32_t relay = 0; relay < shape_.sites; ++relay) {
        for (uint32_t lane = 0; lane <= shape_.threads; ++lane) {
          proxies_.emplace_back(Endpoint{trunk_ip(relay), static_cast<uint16_t>(kRelayPort + lane)});
        }
      }
      return;
    } catch (const std::system_error&) {
      if (tries == kTriesMax) throw;
      proxies_.clear();
    }
  }
}

std::optional<uint32_t> Network::relay_at(uint32_t ip) const {
  const uint32_t relay = ip - relay_ip(0);
  return relay < shape_.sites ? std::optional(relay) : std::nullopt;
}

void Network::carry_trunks(const std::stop_token& stop, Dice dice) {
  std::vector<int> descriptors;
  for (const Socket& proxy : proxies_) descriptors.push_back(proxy.descriptor());
  std::multimap<Time, Datagram> in_flight;
  const uint32_t lanes = shape_.threads + 1;

  for (Time turn_began = now(); !stop.stop_requested();) {
    const Span turn = {std::exchange(turn_began, now()), turn_began};
    if (turn.ended - turn.began > kStall) stalls_.push_back(turn);
    wait_for_any(descriptors, std::min(now() + 10ms, in_flight.empty() ? kNever : in_flight.begin()->first));
    for (uint32_t index = 0; index < proxies_.size(); ++index) {
      const uint32_t to = index / lanes;
      while (auto datagram = proxies_[index].receive()) {
        const auto from = relay_at(datagram->peer.ip);
        if (!from || is_cut(*from, to) || dice.one_in(1000)) continue;
        datagram->peer = {relay_ip(to), static_cast<uint16_t>(kRelayPort + index % lanes)};
        const Time due = now() + delays_[*from][to] + dice.between(0ms, 1ms);
        if (dice.one_in(500)) in_flight.emplace(due + 20ms, *datagram);
        in_flight.emplace(due, std::move(*datagram));
      }
    }
    while (!in_flight.empty() && in_flight.begin()->first <= now()) {
      proxies_.front().send(in_flight.extract(in_flight.begin()).mapped());
    }
  }
}

std::vector<Span> Network::shut_down() {
  carrier_ = {};
  return stalls_;
}

std::map<uint64_t, uint64_t> Network::drops() const {
  constexpr size_t kAddressColumn = 1;
  constexpr size_t kInodeColumn = 9;
  std::map<uint64_t, uint64_t> drops;
  for (const char* path : {"/proc/net/udp", "/proc/net/udp6"}) {
    std::ifstream table(path);
    std::string line;
    std::getline(table, line);
    while (std::getline(table, line)) {
      std::istringstream words(line);
      const std::vector<std::string> row{std::istream_iterator<std::string>(words), {}};
      const std::string& address = row.at(kAddressColumn);
      const auto ip =
          static_cast<uint32_t>(std::stoul(address.substr(address.find(':') - 8, 8), nullptr, 16));
      if (relay_at(ntohl(ip))) drops[std::stoull(row.at(kInodeColumn))] = std::stoull(row.back());
    }
  }
  return drops;
}

}  // namespace audit
