// The network of one run: a /24 of loopback or of namespaces, a proxy in front of every trunk, and the links
// that are cut.
#pragma once

#include <array>
#include <atomic>
#include <deque>
#include <map>
#include <string>
#include <thread>

#include "audit/live/basics.h"
#include "audit/live/hosts.h"
#include "audit/live/line.h"

namespace audit {

constexpr uint32_t kRelaysMax = 14;
constexpr uint32_t kAllPlayers = kRelaysMax;  // The players' end of a link.
constexpr uint16_t kRelayPort = 7000;
constexpr uint16_t kApiPort = 7080;
constexpr uint8_t kUp = 0x12;  // The first byte of a player's datagram, by docs/protocol.md.

// Relays are dealt to the sites in turn, so a site's first relay has the site's number.
struct Shape {
  uint32_t sites = 5;
  uint32_t seats = 3;
  uint32_t threads = 1;
  Time trunk_delay_max = 10ms;  // One way.
  bool xdp = false;
  bool throng = false;  // Every shard also gets as many datagrams as a busy one, all of them junk.
  uint32_t relays_per_site = 1;
  uint32_t entries = 0;       // Entry relays, which are numbered after the others.
  uint32_t step_us = 0;       // Of CPU, for each step of the game.
  bool narrow_lines = false;  // Among the faults.

  uint32_t relays() const { return sites * relays_per_site; }
  uint32_t processes() const { return relays() + entries; }
  uint32_t site_of(uint32_t relay) const { return relay % sites; }
  // These two leave out the entry relays.
  std::vector<uint32_t> relays_at(uint32_t site) const;
  std::vector<uint32_t> all_relays() const;
};

std::string site_name(uint32_t site);
std::string relay_name(uint32_t relay);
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

  Line& line(uint32_t relay) const { return lines_[relay]; }

  // While this names a relay, one player of each match that it leads hears from no other.
  void blinker(std::optional<uint32_t> relay) { blinkered_to_ = relay.value_or(kAllPlayers); }
  bool is_blinkered_to(std::optional<uint32_t> relay) const { return relay == blinkered_to_.load(); }

  // Moves the calling thread to where the relay is to run.
  void enter_host(uint32_t relay) const;

  struct Drops {
    uint32_t relay = Overflow::kAnyRelay;
    uint64_t count = 0;
  };
  // How many datagrams the kernel has dropped at each of the relays' open sockets, by inode, and at 0, on
  // veths.
  std::map<uint64_t, Drops> drops() const;

  // How many datagrams have left the relays in the buffers of packets that were arriving.
  uint64_t exchanges() const;

  // Stops carrying trunks. Returns the times at which the machine did not run the proxy, and so held them all
  // up, or did not run an ordinary thread, such as a player's.
  std::vector<Span> shut_down();

 private:
  void claim_prefix();
  void make_hosts();
  void bind_proxies();
  void add_socket_drops(std::map<uint64_t, Drops>& drops) const;
  void carry_trunks(const std::stop_token& stop, Dice dice);
  void throng(const std::stop_token& stop) const;

  Shape shape_;
  uint32_t prefix_ = 0;
  std::optional<Hosts> hosts_;
  std::atomic<uint32_t> blinkered_to_ = kAllPlayers;
  std::deque<Socket> proxies_;                                     // By relay, then by port.
  std::array<std::array<Time, kRelaysMax>, kRelaysMax> delays_{};  // By site.
  std::array<std::array<std::atomic<int>, kRelaysMax + 1>, kRelaysMax + 1> cuts_{};
  mutable std::array<Line, kRelaysMax> lines_;
  std::vector<Span> stalls_;
  std::vector<Span> players_stalls_;
  std::jthread carrier_;
  std::jthread bystander_;
  std::jthread throng_;
};

}  // namespace audit
