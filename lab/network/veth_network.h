// Servers and players on one machine, with something like a network card between them.
#pragma once

#include <vector>

#include "base/address.h"
#include "base/time.h"
#include "lab/mesh/venue.h"
#include "lab/network/namespace.h"
#include "net/xdp/interface.h"

namespace tw::lab {

/// A namespace for the players, and one for each server, joined to it by a veth pair. Each end of a pair
/// receives on kernel threads of its own, so neither side ever does the other's work. Nothing outside these
/// namespaces is touched, and nothing outlives the process.
class VethNetwork {
 public:
  /// A server's port `kPort + 1 + n` is steered to its queue `n`, as a relay's shards need.
  static constexpr std::uint16_t kPort = 7000;

  /// Every server's interface has this address.
  static constexpr net::Mac kServersMac{2, 0, 0, 0, 0, 2};

  /// How players' packets reach a server's queues.
  enum class Delivery : std::uint8_t {
    kVeth,  ///< In socket buffers, which an XDP program pays to copy and free. They wait while a ring is
            ///< full.
    /// As bare frames, in the queue of their sender's core. A full ring drops them, and counts that.
    kCard,
  };

  struct Host {
    NetworkNamespace space;
    std::string interface;
    std::string players_interface;  ///< The other end.
    Address ipv4;                   ///< Both with kPort.
    Address ipv6;
  };

  /// Makes a host for each element, with that many queues. The calling thread is in the players'
  /// namespace until this is destroyed. Throws std::runtime_error.
  explicit VethNetwork(const std::vector<unsigned>& queues, Delivery delivery = Delivery::kVeth);
  VethNetwork(const VethNetwork&) = delete;
  VethNetwork& operator=(const VethNetwork&) = delete;
  ~VethNetwork();

  /// Ends the threads that receive for the players, which take a fifth of a core for each queue. A server
  /// then runs the players' end in its own sends. That is little only where an XDP program takes their
  /// packets.
  void stop_polling_for_players() const;

  [[nodiscard]] const std::vector<Host>& hosts() const { return hosts_; }
  [[nodiscard]] const NetworkNamespace& players() const { return players_; }

  /// For a mesh with a relay on each host, receiving by AF_XDP.
  [[nodiscard]] Venue venue() const;

  /// Addresses in the players' namespace, which every host can reach.
  static Address lab_ipv4() { return Address::from_v4({10, 76, 0, 1}, 0); }
  static Address lab_ipv6() { return {{0xfd, 0x76, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1}, 0}; }
  /// The first of 65,536 more.
  static Address bots_prefix() { return Address::from_v4({10, 78, 0, 0}, 0); }

  /// The kernel threads that receive for a host, by queue, and those that receive for the players.
  /// Throws std::runtime_error if they cannot be seen, as in a container.
  [[nodiscard]] std::vector<pid_t> receive_threads(std::size_t host) const;
  [[nodiscard]] std::vector<pid_t> players_receive_threads() const;

 private:
  void add_host(unsigned queues);
  void add_card();

  std::string stem_;  ///< Of the interfaces' names, by which their kernel threads are found.
  NetworkNamespace home_ = NetworkNamespace::current();
  NetworkNamespace players_ = NetworkNamespace::make();
  std::vector<Host> hosts_;
  std::vector<net::Descriptor> card_;  ///< They keep its program attached.
};

}  // namespace tw::lab
