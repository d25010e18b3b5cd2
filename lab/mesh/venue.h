#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/address.h"

namespace tw::lab {

/// Where a mesh runs. The defaults put everything on loopback. Addresses are IPv4.
struct Venue {
  struct Host {
    Address ip = Address::from_v4({127, 0, 0, 1}, 0);  ///< With port 0, free ones are found.
    int netns_fd = -1;          ///< The network namespace that the relay enters, if any.
    std::string xdp_interface;  ///< Empty for sockets.
    std::vector<int> cpus;      ///< One for each thread, or none.
    /// The kernel's threads that receive for it, by queue. Their time counts as the relay's.
    std::vector<pid_t> receive_threads;
  };

  /// How relays use their hosts' interfaces. But for AF_XDP they have only CAP_NET_RAW, as in a container.
  enum class Io : std::uint8_t { kXdp, kRawSends, kSockets };
  /// Of "xdp", "raw" and "sockets".
  static Io io_named(std::string_view name) {
    return name == "xdp" ? Io::kXdp : name == "raw" ? Io::kRawSends : Io::kSockets;
  }

  /// The ends of a veth pair. What bots send into the near one reaches a host as a card would deliver it.
  struct Card {
    std::string near;
    std::string far;
    std::string tap;  ///< A cheaper way in, for whole packets.
  };

  /// Holds `tidewater`, with the games in ../lib. Empty for the running program's own folder.
  std::filesystem::path programs;
  Address lab_ip = Address::from_v4({127, 0, 0, 1}, 0);
  /// A /16 that is local to the lab and that relays can reach. Each bot takes an address in it.
  Address bots_prefix = Address::from_v4({127, 64, 0, 0}, 0);
  std::vector<int> relays_cores;         ///< If any, relays keep to these, but no thread is pinned.
  std::vector<std::string> bots_ends{};  ///< Of the veth pairs to the hosts, if there are any.
  std::vector<Host> hosts;               ///< One for each relay, or none.
  /// Another release's `tidewater`, with its games in ../lib. Empty for the one among `programs`.
  std::filesystem::path other_relay{};
  std::optional<Card> card{};
  Io io = Io::kXdp;

  [[nodiscard]] Host host(std::size_t relay) const { return hosts.empty() ? Host{} : hosts.at(relay); }
  [[nodiscard]] std::filesystem::path programs_folder() const {
    return programs.empty() ? std::filesystem::read_symlink("/proc/self/exe").parent_path() : programs;
  }
  [[nodiscard]] std::filesystem::path relay_program() const {
    return other_relay.empty() ? std::filesystem::absolute(programs_folder()) / "tidewater"
                               : std::filesystem::canonical(other_relay);
  }
};

}  // namespace tw::lab
