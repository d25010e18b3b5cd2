// The network of one run: a /24 of loopback, a proxy in front of every trunk, and the links that are cut.
#pragma once

#include <array>
#include <atomic>
#include <deque>
#include <map>
#include <string>
#include <thread>

#include "audit/live/basics.h"

namespace audit {

constexpr uint32_t kRelaysMax = 7;
constexpr uint32_t kAllPlayers = kRelaysMax;  // The players' end of a link.
constexpr uint16_t kRelayPort = 7000;
constexpr uint16_t kApiPort = 7080;

// A mesh has one relay a site, so one number names both.
struct Shape {
  uint32_t sites = 5;
  uint32_t seats = 3;
  uint32_t threads = 1;
  Time trunk_delay_max = 10ms;  // One way.
};

std::string site_name(uint32_t relay);
std::string dotted(uint32_t ip);

class Network {
 public:
  Network(const Shape& shape, uint64_t seed);

  uint32_t relay_ip(uint32_t relay) const { return prefix_ + 1 + relay; }
  uint32_t trunk_ip(uint32_t relay) const { return prefix_ + 101 + relay; }
  uint32_t players_ip() const { return prefix_ + 200; }
  std::optional<uint32_t> relay_at(uint32_t ip) const;

  // Cuts nest: a link works again when each has been mended.
  void cut(uint32_t from, uint32_t to) { ++cuts_[from][to]; }
  void mend(uint32_t from, uint32_t to) { --cuts_[from][to]; }
  bool is_cut(uint32_t from, uint32_t to) const { return cuts_[from][to] > 0; }

  // How many datagrams the kernel has dropped at each of the relays' open sockets, by inode.
  std::map<uint64_t, uint64_t> drops() const;

  // Stops carrying trunks. Returns the times at which the machine did not run the proxy, and so held them all
  // up.
  std::vector<Span> shut_down();

 private:
  void claim_prefix();
  void carry_trunks(const std::stop_token& stop, Dice dice);

  Shape shape_;
  uint32_t prefix_ = 0;
  std::deque<Socket> proxies_;  // By relay, then by port.
  std::array<std::array<Time, kRelaysMax>, kRelaysMax> delays_{};
  std::array<std::array<std::atomic<int>, kRelaysMax + 1>, kRelaysMax + 1> cuts_{};
  std::vector<Span> stalls_;
  std::jthread carrier_;
};

}  // namespace audit
